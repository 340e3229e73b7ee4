"""The list of models. Each is a module of this package with a function `cases(quick)`."""

from importlib import import_module
from typing import Any

from verify.explorer import Model

MODELS = ("flow", "path", "reservations", "budget", "read", "ledger")


def cases_of(model: str, quick: bool) -> list[Model[Any]]:
    """Quick cases take a few seconds in all. Full ones come largest first, so that the cores finish together."""
    return list(import_module(f"verify.{model}").cases(quick))
