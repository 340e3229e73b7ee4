"""What a reader of someone else's file has left out or guessed."""

from collections import defaultdict

EXAMPLES = 3  # named in each note


class Notes:
    """Gathers remarks of one kind into one line."""

    def __init__(self) -> None:
        self._subjects: defaultdict[str, dict[str, None]] = defaultdict(dict)

    def add(self, remark: str, subject: object = None) -> None:
        self._subjects[remark].update({} if subject is None else {str(subject): None})

    def lines(self) -> tuple[str, ...]:
        return tuple(_line(remark, list(subjects)) for remark, subjects in self._subjects.items())


def printable(name: str) -> str:
    """Spells out the characters that a terminal would obey or hide."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in name)


def _line(remark: str, subjects: list[str]) -> str:
    if not subjects:
        return f"{remark}."
    shown = map(printable, subjects[:EXAMPLES])
    return f"{remark}: {len(subjects):,} ({', '.join(shown)}{', ...' if len(subjects) > EXAMPLES else ''})."
