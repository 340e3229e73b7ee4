"""The pace of an origin's bytes, and a live channel that is copied to a village."""

import asyncio
import itertools
import re
import signal
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from . import web
from .directed import chain, enter, link, mesh
from .network import use_small_packets
from .programs import film_origin, program, spare_port
from .stage import Run, Stage

RUNS: list[Run] = []
on = partial(enter, RUNS, watched=False)

AHEAD_S, MOST_SPEED, POLL_S = 0.25, 1.3, 0.05
KBPS = {"low": 340, "middle": 740, "high": 1500}
CHANNEL = """<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="dynamic" availabilityStartTime="2020-01-01T00:00:00Z">
<Period><SegmentTemplate timescale="1" initialization="init-$RepresentationID$.m4s"
    media="$RepresentationID$-$Number$.m4s"><SegmentTimeline><S t="0" d="2" r="{more}"/></SegmentTimeline>
  </SegmentTemplate><AdaptationSet mimeType="video/mp4" codecs="avc1.64001f">{renditions}</AdaptationSet>
</Period></MPD>"""


def _from(address: str) -> str:
    return f"X-Forwarded-For: {address}\r\n"


@on(mesh(link("ab"), link("bc", 3)))
async def greedy_viewer_through_a_fade(stage: Stage) -> None:
    """It fetches the best rendition without a rest, on a short path, while its grant falls and rises."""
    use_small_packets()
    received: list[tuple[float, int]] = []
    grants: list[tuple[float, float]] = []

    async def get(path: str) -> bytes:
        whole = b""
        async with web.opened(spare_port(stage), "GET", f"/film/{path}", headers=_from("10.0.0.1")) as (_, body):
            while data := await body.read(2**16):
                received.append((stage.now(), len(data)))
                whole += data
        return whole

    async def fetch() -> None:
        best = (await get("manifest.m3u8")).decode().split()[-1]  # Opened by itself, it would be the base layer.
        for path in best, *(f"high-{n}.ts" for n in range(60)):
            await get(path)

    async def poll() -> None:
        while True:
            _, listing = await web.fetch(stage.mesh.ports["a"], "GET", "/v1/streams")
            grants.append((stage.now(), sum(each["grant"]["kbps"] for each in listing)))
            await asyncio.sleep(POLL_S)

    async with film_origin(stage):
        work = stage.meanwhile(fetch()), stage.meanwhile(poll())
        for _ in range(2):
            await asyncio.sleep(20)
            async with stage.saboteur.faded("b", "c", 0.3):
                await asyncio.sleep(10)
        for task in work:
            task.cancel()

    stage.observe(len({kbps for _, kbps in grants if kbps}) > 1, "the grant never changed")
    lead_kbit, bytes_ = 0.0, iter(received)
    pending = next(bytes_)
    for n, ((since, before), (until, after)) in enumerate(itertools.pairwise(grants)):
        while pending[0] < until:
            lead_kbit, pending = lead_kbit + pending[1] / 125, next(bytes_, (float("inf"), 0))
        lead_kbit = max(0, lead_kbit - max(before, after) * (until - since))
        if lately := max(kbps for _, kbps in grants[max(0, n - 40) : n + 2]):
            stage.observe(
                lead_kbit <= AHEAD_S * lately, f"at {until:.2f} it was {lead_kbit:.0f} kbit ahead of {lately}"
            )
            kbps = sum(size for t, size in received if until - 1 <= t < until) / 125
            stage.observe(kbps <= MOST_SPEED * lately, f"at {until:.2f} it sent {kbps:.0f} kbps, granted {lately}")
        lead_kbit *= bool(lately)


def _segment(rendition: str, number: int) -> bytes:
    return f"{rendition} {number}".encode().ljust(KBPS[rendition] * 250)


def _publish(folder: Path, number: int) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for name in KBPS:
        (folder / f"init-{name}.m4s").write_bytes(name.encode())
        (folder / f"{name}-{number}.m4s").write_bytes(_segment(name, number))
    renditions = "".join(f'<Representation id="{name}" bandwidth="{kbps}000"/>' for name, kbps in KBPS.items())
    (folder / "draft").write_text(CHANNEL.format(more=number - 1, renditions=renditions))
    (folder / "draft").replace(folder / "manifest.mpd")


async def _note_requests(asked: list[str], port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
    """Passes a village's connection on to the town."""

    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with closing(sink), suppress(*web.BROKEN):
            while data := await source.read(2**16):
                asked.extend(re.findall(r"^GET (\S+) HTTP", data.decode("latin-1"), re.MULTILINE))
                sink.write(data)

    with closing(writer), suppress(*web.BROKEN, asyncio.CancelledError):
        from_town, to_town = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy(reader, to_town), copy(from_town, writer))


@on(mesh(*chain("abcd", 30)))
async def live_channel_in_a_village(stage: Stage) -> None:
    """Five households watch it. Then the village's origin is frozen, as by a power cut, and then it is killed."""
    town, village, tap = (spare_port(stage) + n for n in range(3))
    folder, ports = stage.mesh.folder / "television", stage.mesh.ports
    asked: list[str] = []
    newest = 0

    async def broadcast() -> None:
        nonlocal newest
        for newest in itertools.count(1):
            _publish(folder / "news", newest)
            await asyncio.sleep(2 * (newest > 3))

    async def ask_the_town(path: str = "/news/manifest.mpd", headers: str = "") -> int:
        async with web.opened(town, "GET", path, headers=_from("10.4.0.99") + headers) as (status, _):
            return status

    async def watch(address: str) -> None:
        for number in range(newest, newest + 12):
            while newest < number:
                await asyncio.sleep(0.1)
            for path in "manifest.mpd", f"high-{number}.m4s":
                async with web.opened(village, "GET", f"/news/{path}", headers=_from(address)) as (status, reader):
                    body = await reader.read()
            right = body in [_segment(name, number) for name in KBPS]
            stage.observe(status == 200 and right, f"{address} got {status} and {body[:60]!r} for segment {number}")

    async def seconds_until(redirects: bool) -> float:
        began = stage.now()
        while (await ask_the_town() == 307) != redirects and stage.now() < began + 20:
            await asyncio.sleep(0.2)
        return stage.now() - began

    stage.meanwhile(broadcast())
    _publish(folder / "film", 1)
    (folder / "film/manifest.mpd").write_text((folder / "film/manifest.mpd").read_text().replace("dynamic", "static"))
    places = "--subnet=10.4.0.0/16=d", "--subnet=127.0.0.0/8=c", "--trust-proxy=127.0.0.1"
    in_town = folder, f"--relay=http://127.0.0.1:{ports['a']}", f"--village=10.4.0.0/16=http://127.0.0.1:{village}"
    in_village = f"http://127.0.0.1:{tap}", f"--relay=http://127.0.0.1:{ports['c']}", "--in-village"
    with closing(await asyncio.start_server(partial(_note_requests, asked, town), "127.0.0.1", tap)):
        async with (
            program(stage, "origin", *in_town, *places),
            program(stage, "origin", *in_village, *places, port=village) as process,
        ):
            stage.observe(await seconds_until(True) < 20, "the town never sent a viewer to the village")
            others = [await ask_the_town("/film/manifest.mpd"), await ask_the_town(headers="Authorization: a\r\n")]
            stage.observe(others == [200, 200], f"a film, and a request with credentials, got {others}")
            await asyncio.gather(*(watch(f"10.4.0.{n}") for n in range(1, 6)))
            fetched = Counter(found[0] for path in asked if (found := re.findall(r"/([a-z]+)-(\d+)\.m4s", path)))
            renditions = Counter(number for _, number in fetched)
            stage.observe(len(renditions) >= 12, f"the village fetched only {fetched}")
            kept = max(fetched.values()) == 1 and max(renditions.values()) <= 2
            stage.observe(kept, f"the village fetched {fetched}")
            for _ in range(3):
                await asyncio.sleep(stage.rng.uniform(0, 3))
                process.send_signal(signal.SIGSTOP)
                stage.in_time(await seconds_until(False), 5, "noticing a village's power cut")
                process.send_signal(signal.SIGCONT)
                stage.observe(await seconds_until(True) < 20, "the town never took the village back")
            process.kill()
            stage.in_time(await seconds_until(False), 0.5, "noticing a village's crash")
