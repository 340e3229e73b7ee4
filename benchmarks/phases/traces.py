"""What a probed relay writes: a file of JSON lines for each of its lives. Times are the scenario's."""

import gzip
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import msgspec


class Sample(msgspec.Struct, array_like=True, tag=True):
    """The totals are those of one life of the relay."""

    t: float
    cpu_s: float
    queued_s: float  # ready to run, but with no core
    sending_s: float  # a part of `cpu_s`
    disk_s: float  # with a write that was not yet synced
    sent_bytes: int
    turn_gap_s: float
    is_thrifty: bool


class Stage(msgspec.Struct, array_like=True, tag=True):
    """A stream has reached a stage at its home."""

    t: float
    stream: str
    name: str


class Traces:
    def __init__(self, folders: Iterable[Path]) -> None:
        self.lives: dict[str, list[list[Sample]]] = defaultdict(list)  # by relay
        self.stages: dict[str, list[Stage]] = defaultdict(list)  # by stream, in order
        self.machines: dict[str, Path] = {}  # by relay
        decoder = msgspec.json.Decoder(Sample | Stage)
        for folder in folders:
            for path in folder.glob("*.trace.gz"):
                relay = path.name.rsplit(".", 3)[0]
                lines = decoder.decode_lines(gzip.decompress(path.read_bytes()))
                self.machines[relay] = folder
                self.lives[relay].append([line for line in lines if isinstance(line, Sample)])
                for line in lines:
                    if isinstance(line, Stage):
                        self.stages[line.stream].append(line)
        for stages in self.stages.values():
            stages.sort(key=lambda stage: stage.t)
