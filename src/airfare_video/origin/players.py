"""What the origin knows of stock players, by their user agents. journal/serving-any-player.md has the measurements.

A wrong guess here can cost a player bitrate, but never a right picture.
"""

from airfare_video.manifests.title import HEADROOM, PAYLOAD, suffix_of
from airfare_video.origin.asking import Ask

FFMPEG = "Lavf", "mpv"
POOR_ADAPTERS = "VLC", "GStreamer", *FFMPEG
"""Those that keep to a rendition which their path cannot carry, and that can decode any that they are given."""
ONE_REQUEST_AT_A_TIME = "VLC", "Lavf", "GStreamer"
"""Those that lose two round trips on each segment. Others lose one, and are given half as much again to spare."""
NEAR_S, NEAR_HEADROOM, LONG_BUFFERS = 0.075, 1.17, ("VLC", "mpv")
"""Within this round trip these players need less headroom. With larger segments, others would freeze in a fade."""
FAR_S, TELEVISIONS = 0.15, ("TV", "CrKey")
"""Beyond this round trip players in Chromium adapt poorly too. Those on televisions have not been tried."""
CAUTIOUS_HEADROOM = 1.55
"""For browsers on HLS. hls.js steps up only to a rendition of at most 70% of the throughput that it sees."""
USUAL_SEGMENT_S, LONGEST_WAIT_S = 2.0, 1.2


def is_one_of(ask: Ask, *user_agents: str) -> bool:
    return any(name in ask.request.headers.get("User-Agent", "") for name in user_agents)


def is_browser(ask: Ask) -> bool:
    return is_one_of(ask, "Mozilla")


def is_playbin(ask: Ask) -> bool:
    """GStreamer's `playbin`. `playbin3` has the same user agent, but sends this header only with its first request."""
    return is_one_of(ask, "GStreamer") and "icy-metadata" in ask.request.headers


def adapts_poorly(ask: Ask) -> bool:
    is_far = ask.round_trip_s > FAR_S and is_one_of(ask, "Chrome/") and not is_one_of(ask, *TELEVISIONS)
    return is_far or is_one_of(ask, *POOR_ADAPTERS)


def prefers_hls(ask: Ask) -> bool:
    """In DASH, GStreamer loses its place in a live timeline, and ffmpeg ignores where a redirect has led it."""
    return is_one_of(ask, "GStreamer", *FFMPEG)


def wants_endless_files(ask: Ask) -> bool:
    """ffmpeg spends six round trips on each live segment, so on a long path it gets each track as one answer."""
    return ask.round_trip_s > NEAR_S and is_one_of(ask, *FFMPEG)


def headroom(ask: Ask, is_steered: bool) -> float:
    """How much faster than its rendition this player must be fed."""
    if not is_steered:
        is_cautious = suffix_of(ask.ref) == ".m3u8" and is_browser(ask)
        return CAUTIOUS_HEADROOM if is_cautious and not ask.household.is_shaped else HEADROOM
    if ask.round_trip_s <= NEAR_S and is_one_of(ask, *LONG_BUFFERS) and not ask.household.is_shaped:
        return NEAR_HEADROOM
    wait_s = min(LONGEST_WAIT_S, ask.round_trip_s * (2 if is_one_of(ask, *ONE_REQUEST_AT_A_TIME) else 1.5))
    return max(HEADROOM, round(USUAL_SEGMENT_S / (USUAL_SEGMENT_S - wait_s) / PAYLOAD, 1))
