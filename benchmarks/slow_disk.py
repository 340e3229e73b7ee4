"""The program of `benchmarks.fading`, with a disk that is slow while the file `slow-disk` lies beside its settings."""

import sqlite3
import sys
import time
from collections.abc import Mapping
from pathlib import Path

from airfare.daemon import database
from benchmarks.fading import run_relay

FLAG, SYNC_S = "slow-disk", 0.4


def main() -> None:
    flag, commit = Path(sys.argv[1]).with_name(FLAG), database.commit

    def commit_slowly(db: sqlite3.Connection, changes: Mapping[str, bytes | None]) -> None:
        if flag.exists():
            time.sleep(SYNC_S)
        commit(db, changes)

    vars(database)["commit"] = commit_slowly
    run_relay(*sys.argv[1:])


if __name__ == "__main__":
    main()
