"""Tables that read well in a terminal and paste into a README."""

from collections.abc import Iterable, Sequence

from airfare_lab.audit.figures import Figures

DECIMALS = {"picture": 3, "served": 3, "overfull": 3, "calm_share": 3, "control_kbps": 1, "control_kbps_max": 0}


def cells(figures: Figures, names: Iterable[str]) -> list[str]:
    values = ((getattr(figures, name), DECIMALS.get(name, 2)) for name in names)
    return ["" if value is None else f"{value:.{decimals}f}" for value, decimals in values]


def promises(broken: Iterable[str]) -> str:
    return f"**broken**: {names}" if (names := ", ".join(broken)) else "kept"


def table(header: Sequence[str], rows: Sequence[Sequence[str]]) -> str:
    widths = [max(3, *map(len, column)) for column in zip(header, *rows, strict=True)]
    lines = [header, ["-" * width for width in widths], *rows]
    return "\n".join(f"| {' | '.join(map(str.ljust, line, widths))} |" for line in lines)
