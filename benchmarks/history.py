"""What a gate's history costs with 3,000 households and 350 links, after a year.

    python -m benchmarks.history [FOLDER]

Every household is busy around the clock with random rates, and a third of the links are full, which compresses worse
than any real network. One hour is recorded by the gate's own code. Its blocks are then copied to fill the year.
"""

import asyncio
import random
import sqlite3
import sys
import tempfile
import time
from contextlib import closing
from ipaddress import ip_address
from pathlib import Path

from airfare.gate.learning import Question
from airfare.gate.records import SAMPLE_S, Records
from airfare.gate.tree import Hop, Tree
from airfare.history.reader import Reader
from airfare.history.recorder import Recorder
from airfare.history.settings import DAY, HOUR, MINUTE, SPANS, HistorySettings
from airfare.history.sums import Subject
from airfare.model.history import Kind
from airfare.model.households import ListedHousehold
from tests.gate.fluid import CURVES, Counters

HOUSEHOLDS, SECTORS, TOWERS, PROBES_PER_S = 3000, 300, 50, 1100
NOW = 20_000 * DAY


def record_an_hour(path: Path) -> float:
    """Returns the processor time of the recording and the writing."""
    counters, draw = Counters(), random.Random(1)
    tree = Tree(CURVES, counters)
    for number in range(HOUSEHOLDS):
        address, sector = ip_address("10.64.0.1") + 4 * number, number % SECTORS
        kbps = 25_000 if sector % 3 == 0 else 100_000
        way = [Hop(f"tower {sector % TOWERS}", (1e6, 1e6)), Hop(f"sector {sector}", (kbps, kbps))]
        tree.place(ListedHousehold(f"household {number}", (f"{address}/32",), 50_000), address, way)
    households, spent_s, began_s = list(tree.households.values()), 0.0, time.process_time()
    with closing(Recorder(path, HistorySettings())) as recorder:
        records = Records(tree, recorder)
        for now in range(0, HOUR + 1, round(SAMPLE_S)):
            own_s = time.thread_time()
            for household in households:
                words = counters.households.setdefault(household.number, [0] * 6)
                for place, most_kbps in (0, 7000), (2, 7000), (3, 400), (5, 400):
                    words[place] += round(draw.random() * most_kbps * 125 * SAMPLE_S)
            tree.step(now, SAMPLE_S)
            asked = draw.choices(households, k=round(PROBES_PER_S * SAMPLE_S))
            probes = [(Question(each.witness, each.link, now), draw.random()) for each in asked]
            spent_s += time.thread_time() - own_s
            for question, luck in probes:
                records.note_question(question)
                if luck > 0.01:
                    records.note_answer(question, now, now + luck / 20)
            records.sample(now, NOW + now)
    return time.process_time() - began_s - spent_s


def fill_a_year(path: Path) -> None:
    with closing(sqlite3.connect(path)) as db, db:
        for span_s in SPANS:
            period, seconds = db.execute("SELECT id, seconds FROM periods WHERE span = ?", (span_s,)).fetchone()
            for start in range(NOW - round(HistorySettings().kept_s(span_s)), NOW, span_s):
                copy = db.execute("INSERT INTO periods VALUES (NULL, ?, ?, ?)", (span_s, start, seconds)).lastrowid
                db.execute("INSERT INTO blocks SELECT ?, number, data FROM blocks WHERE period = ?", (copy, period))


async def time_queries(path: Path) -> None:
    reader, subject = Reader(), Subject(Kind.HOUSEHOLD, "10.64.0.1/32")
    queries = {
        "a household's day, by the minute": lambda: reader.series(path, subject, MINUTE, NOW - DAY, NOW),
        "its 60 days, by the hour": lambda: reader.series(path, subject, HOUR, NOW - 60 * DAY, NOW),
        "the worst 10 of a week": lambda: reader.worst(path, NOW - 7 * DAY, NOW, 10),
        "the worst 10 of a year": lambda: reader.worst(path, NOW - 365 * DAY, NOW, 10),
        "the worst 100 of a year": lambda: reader.worst(path, NOW - 365 * DAY, NOW, 100),
    }
    for name, query in queries.items():
        began_at, longest_s, asking = time.monotonic(), 0.0, asyncio.create_task(query())
        while not asking.done():
            turn_at = time.monotonic()
            await asyncio.sleep(0.001)
            longest_s = max(longest_s, time.monotonic() - turn_at)
        asking.result()
        print(f"{name}: {time.monotonic() - began_at:.2f} s, in turns of at most {1000 * longest_s:.0f} ms")


def main() -> None:
    with tempfile.TemporaryDirectory(dir=sys.argv[1] if sys.argv[1:] else None) as folder:
        path = Path(folder, "history.db")
        print(f"recording takes {record_an_hour(path) / HOUR:.2%} of a core")
        fill_a_year(path)
        print(f"the file has {path.stat().st_size / 1e6:.0f} MB")
        asyncio.run(time_queries(path))


if __name__ == "__main__":
    main()
