"""A title is a folder with one video's DASH manifest, its segments and, if it was measured, its ladder."""

import math
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import msgspec

from airfare.model.ladder import Kbps, Ladder, check_ladder
from airfare.video.errors import VideoError

MANIFEST = "manifest.mpd"
LADDER = "ladder.json"

PAYLOAD = 0.96
"""The share of a grant that is left for media after the headers of TCP and IP."""
HEADROOM = 1.25
"""A layer's rate over its media's. Players use only 90% of the throughput that they see, and must fill a buffer."""


@dataclass(frozen=True)
class Manifest:
    media_kbps: tuple[int, ...]  # of each rendition together with the audio, rising
    has_audio: bool


@dataclass(frozen=True)
class Title:
    manifest: Manifest
    ladder: Ladder

    def max_bitrate(self, grant_kbps: Kbps) -> int:
        """What a player should fetch. Never under the lowest rendition: dash.js takes that for no limit at all."""
        rates = self.manifest.media_kbps
        return max((kbps for kbps in rates if layer_kbps(kbps) <= grant_kbps), default=rates[0])


def layer_kbps(media_kbps: int) -> int:
    return 50 * math.ceil(media_kbps * HEADROOM / 50)


def read_title(manifest_path: Path) -> Title:
    manifest = read_manifest(manifest_path)
    ladder_path = manifest_path.with_name(LADDER)
    if not ladder_path.exists():
        rates = sorted({layer_kbps(kbps) for kbps in manifest.media_kbps})
        return Title(manifest, tuple((kbps, typical_quality(kbps)) for kbps in rates))
    try:
        ladder: Ladder = msgspec.json.decode(ladder_path.read_bytes(), type=Ladder)
        check_ladder(ladder)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise VideoError(f"{ladder_path}: {error}") from None
    if ladder[0][0] * PAYLOAD < manifest.media_kbps[0]:
        raise VideoError(
            f"{ladder_path}: the base layer cannot carry the lowest rendition's {manifest.media_kbps[0]} kbps"
        )
    return Title(manifest, ladder)


def write_ladder(folder: Path, ladder: Ladder) -> None:
    (folder / LADDER).write_bytes(msgspec.json.encode(ladder) + b"\n")


def typical_quality(kbps: Kbps) -> float:
    """Stands in for VMAF where nobody has measured it, as on a live channel: 56 at 0.5 Mbps, 95 at 8."""
    return 100 * kbps / (kbps + 400)


def read_manifest(path: Path) -> Manifest:
    bandwidths: dict[str, set[int]] = {"video": set(), "audio": set()}
    try:
        for adaptation in ElementTree.parse(path).iterfind(".//{*}AdaptationSet"):
            for representation in adaptation.iterfind("{*}Representation"):
                attributes = adaptation.attrib | representation.attrib
                kind = attributes.get("contentType") or attributes.get("mimeType", "").partition("/")[0]
                if kind in bandwidths:
                    bandwidths[kind].add(int(attributes.get("bandwidth", "0")))
    except (OSError, ValueError, ElementTree.ParseError) as error:
        raise VideoError(f"{path}: {error}") from None
    if min(bandwidths["video"], default=0) <= 0:
        raise VideoError(f"{path}: a manifest needs video renditions, each with its bandwidth")
    audio = max(bandwidths["audio"], default=0)
    rates = {(video + audio) // 1000 + 1 for video in bandwidths["video"]}
    return Manifest(tuple(sorted(rates)), has_audio=audio > 0)
