"""Reads the rows of a CSV file of households, in our own format or as LibreQoS's `ShapedDevices.csv`."""

import csv
import io
import re
from collections.abc import Iterator
from itertools import chain, islice
from typing import NamedTuple

from airfare.model.text import tidy


class BadListing(Exception):
    def __init__(self, place: int | str, reason: object) -> None:
        super().__init__(f"{place_words(place)}: {reason}")


class Row(NamedTuple):
    """One household, or one device of a circuit. Rates are in Mbps, down and then up."""

    place: int | str  # a line's number, or words
    circuit: str | None  # In LibreQoS's files, rows with the same one are one household.
    name: str
    addresses: list[str]
    ceilings: tuple[float | None, ...]
    minimums: tuple[float | None, ...]
    weight: float | None = None
    link: str = ""
    link_ids: tuple[str, ...] = ()  # which count before the link's name


class _Format(NamedTuple):
    """The headings of a format's columns. Those after the first ceiling may be left out."""

    name: str
    prefixes: tuple[str, ...]
    weight: str
    circuit: str
    ceilings: tuple[str, str]
    minimums: tuple[str, str]
    link: str
    link_ids: tuple[str, ...] = ()
    comment: str = "#"  # the pattern with which one begins

    @property
    def required(self) -> list[str]:
        return list(filter(None, (self.circuit, self.name, *self.prefixes, self.ceilings[0], self.weight)))


_OURS = _Format(
    "name",
    ("prefixes",),
    "weight",
    "",
    ("ceiling", "upload ceiling"),
    ("minimum", "upload minimum"),
    "plain link",
    comment=r"#(?!\d|N/A|NAME\?|[A-Z/0]+!)",  # A name may be "#2 Mill Lane", or a spreadsheet's error such as "#REF!".
)
_LIBREQOS = _Format(
    "circuit name",
    ("ipv4", "ipv6"),
    "",
    "circuit id",
    ("download max", "upload max"),
    ("download min", "upload min"),
    "parent node",
    ("anchor node id", "parent node id", "id"),
)


def place_words(place: int | str) -> str:
    return f"line {place}" if isinstance(place, int) else place


def read_sheet(text: str) -> tuple[bool, Iterator[Row]]:
    """Returns whether it is LibreQoS's, and its rows. Both this and they raise BadListing."""
    lines = io.StringIO(text, newline="").readlines()
    comments = next((n for n, line in enumerate(lines) if not re.match(r'"?#|"?sep=.\W*$|[\s,;]*$', line)), None)
    if comments is None:
        raise BadListing(1, f"the file is empty. Its first line must be: {','.join(_OURS.required)}")
    delimiter = max(",;\t", key=lines[comments].count)  # A spreadsheet chooses it by its user's country.
    numbered = islice(enumerate(lines, 1), comments, None)
    form, headings = _headings(*next(_cells(numbered, delimiter, _LIBREQOS.comment), (comments + 1, [])))
    rows = _cells(numbered, delimiter, form.comment)
    return form is _LIBREQOS, (_row(form, headings, line, cells, delimiter) for line, cells in rows)


def _cells(lines: Iterator[tuple[int, str]], delimiter: str, comment: str) -> Iterator[tuple[int, list[str]]]:
    """Yields each row that is no comment and not blank, with the line on which it begins.

    A comment is not read as CSV, since a quotation mark in it would swallow the rows that follow.
    """
    for line, text in lines:
        if re.match(rf"\s*{comment}", text):
            continue
        rest = chain([text], (each for _, each in lines))  # A quoted cell may go on for several lines.
        try:
            rows = csv.reader(rest, delimiter=delimiter, skipinitialspace=True, strict=True)
            cells = list(map(str.strip, next(rows)))
        except csv.Error as error:
            raise BadListing(line, f"a quotation mark is missing or misplaced ({error})") from None
        if any(cells) and not re.match(comment, cells[0]):
            yield line, cells


def _headings(line: int, cells: list[str]) -> tuple[_Format, list[str]]:
    """`Ceiling (Mbps)`, `ceiling_mbps`, `CeilingMbps` and `ceiling` are the same heading."""
    words = (re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z]{2})(?=[A-Z])", " ", cell).lower()) for cell in cells)
    headings = [" ".join(each).removesuffix(" mbps") for each in words]
    form = _LIBREQOS if _LIBREQOS.circuit in headings and _OURS.prefixes[0] not in headings else _OURS
    for heading in *form.required, form.ceilings[1], *form.minimums, form.link, *form.link_ids:
        if headings.count(heading) > 1:
            raise BadListing(line, f'two columns are headed "{heading}"')
        if heading not in headings and heading in form.required:
            needed = ", ".join(form.required)
            raise BadListing(line, f'no column is headed "{heading}". The first row must have these headings: {needed}')
    uploads = {each for each in headings if "upload" in each} - {form.minimums[1]}
    if form is _OURS and uploads and form.ceilings[1] not in uploads:
        raise BadListing(line, f'the column for uploads must be headed "{form.ceilings[1]}"')
    return form, headings


def _row(form: _Format, headings: list[str], line: int, cells: list[str], delimiter: str) -> Row:
    row = dict(zip(headings, cells, strict=False))

    def number(heading: str) -> float | None:
        if not heading or not (cell := row.get(heading)):
            return None
        if re.fullmatch(r"[1-9]\d{0,2}" + ("," if delimiter == "," else "[.,]") + r"\d{3}", cell):
            advice = "Write it as in 1500, or 1.5"
            raise BadListing(line, f'the {heading} "{cell}" could be thousands or a fraction. {advice}')
        if not re.fullmatch(r"\+?(\d+\.?|\d*[.,]\d+)([eE][+-]?\d{1,2})?", cell):
            raise BadListing(line, f"the {heading} {cell[:40]!r} must be empty, or a number")
        return float(cell.replace(",", "."))

    quote = f'Quote any cell that has "{delimiter}"'
    if form is _OURS and len(cells) > len(headings):  # LibreQoS allows that, for commas in its last columns.
        raise BadListing(line, f"it has more cells than there are headings. {quote}")
    if form is _LIBREQOS and any(each in headings and each not in row for each in form.ceilings):
        raise BadListing(line, f"it ends before its rates, with {len(cells)} cells under {len(headings)} headings")
    if form is _LIBREQOS and _is_shifted(row):
        raise BadListing(line, f"its cells are not under their headings. {quote}")
    if not row.get(needed := form.circuit or form.name):
        raise BadListing(line, f"it has no {needed}")
    return Row(
        line,
        row[form.circuit] if form.circuit else None,
        tidy(row.get(form.name) or row[needed]),
        re.findall(r"[^\s,;]+", " ".join(row.get(heading, "") for heading in form.prefixes)),
        tuple(map(number, form.ceilings)),
        tuple(map(number, form.minimums)),
        number(form.weight),
        row.get(form.link, ""),
        tuple(filter(None, map(row.get, form.link_ids))),
    )


def _is_shifted(row: dict[str, str]) -> bool:
    """Whether an address in a row of LibreQoS's has moved to a later column, as after a comma in its name."""
    rates = " ".join(row.get(heading, "") for heading in _LIBREQOS.minimums)
    return bool(re.match(r"\d+\.", row.get("ipv6", "")) or re.search(r":|\.\d+\.", rates))
