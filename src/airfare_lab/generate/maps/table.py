"""A CSV file with a row for each link, as a spreadsheet saves it."""

import csv
import io
import re
from collections.abc import Iterator
from pathlib import Path

from airfare.model.notes import Notes
from airfare_lab.files import BadFile, read_bytes
from airfare_lab.generate.maps.parts import WIRED, Edge, Node, Parts, number

SUFFIXES = (".csv", ".tsv", ".txt")
COLUMNS = ("from", "to", "mbps", "type", "channel", "cost", "from_lat", "from_lon", "to_lat", "to_lon")
SYNONYMS = {"source": "from", "target": "to", "capacity_mbps": "mbps", "speed_mbps": "mbps"}
UNSHARED = WIRED | {"dish", "60ghz"}
RADIOS = {"radio", "wireless", "wifi", "wi-fi"}
LARGEST = 1e9
_THOUSANDS = re.compile(r"[1-9]\d{0,2}([.,])\d{3}")


def read_table(path: Path, parts: Parts) -> None:
    """Raises BadFile."""
    try:
        text = read_bytes(path).decode("utf-8-sig")
    except UnicodeDecodeError:
        raise BadFile(f'{path}: it is not UTF-8 text. In the spreadsheet, save it as "CSV UTF-8".') from None
    delimiter = max(",;\t", key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for row in _rows(reader, parts.notes):
            parts.edges.append(_edge(row, delimiter, parts.notes))
            parts.nodes += [_node(row, end, parts) for end in ("from", "to")]
    except (ValueError, csv.Error) as error:
        raise BadFile(f"{path}, line {max(reader.line_num, 1)}: {error}") from None
    spellings: dict[str, str] = {}
    for node in parts.nodes:
        if (first := spellings.setdefault(node.id.casefold(), node.id)) != node.id:
            parts.notes.add("Took names that differ only in case for different roofs", f"{first} and {node.id}")


def _rows(reader: Iterator[list[str]], notes: Notes) -> Iterator[dict[str, str]]:
    """Yields the cells of each row by their column's name. Every known column is there, if only as an empty cell."""
    filled = filter(any, ([cell.strip() for cell in cells] for cells in reader))
    names = [re.sub(r"\W+", "_", cell.lower()).strip("_") for cell in next(filled, [])]
    names = [SYNONYMS.get(name, name) for name in names]
    if not {"from", "to"} <= set(names):
        raise ValueError("the first row must name the columns, and have `from` and `to`, as in: from,to,mbps")
    for name in filter(None, names):
        if name not in COLUMNS:
            notes.add(f"Ignored columns other than {', '.join(COLUMNS)}", name)
        elif names.count(name) > 1:
            raise ValueError(f"two columns give `{name}`")
    for cells in filled:
        if any(cells[len(names) :]):
            raise ValueError("it has more cells than the first row. Put a cell that has a comma in quotation marks")
        yield dict.fromkeys(COLUMNS, "") | dict(zip(names, cells, strict=False))


def _edge(row: dict[str, str], delimiter: str, notes: Notes) -> Edge:
    if not (row["from"] and row["to"]):
        raise ValueError("a link needs both `from` and `to`")
    mbps, channel, cost = (_amount(column, row[column], delimiter) for column in ("mbps", "channel", "cost"))
    kind = row["type"].lower().replace(" ", "")
    if kind and kind not in UNSHARED | RADIOS:
        notes.add("Took unknown types of link for radios", row["type"])
    wired = kind in UNSHARED if kind else None
    return Edge(row["from"], row["to"], wired, float(mbps != 0), cost, mbps, round(channel) if channel else None)


def _amount(column: str, cell: str, delimiter: str) -> float | None:
    if not cell:
        return None
    if (grouped := _THOUSANDS.fullmatch(cell)) and (grouped[1] == "," or delimiter != ","):
        raise ValueError(f"`{column}` is {cell!r}, which may be thousands or a fraction. Write it as 1000 or as 1.0")
    amount = number(cell.replace(",", "."))
    if amount is None or not 0 <= amount <= LARGEST:
        raise ValueError(f"`{column}` is {cell!r}, but must be a number from 0 to {LARGEST:.0f}, with no unit")
    return amount


def _node(row: dict[str, str], end: str, parts: Parts) -> Node:
    location = {axis: cell.replace(",", ".") for axis in ("lat", "lon") if (cell := row[f"{end}_{axis}"])}
    return Node(row[end], parts.degrees(row[end], location), gateway=False, clients=0)
