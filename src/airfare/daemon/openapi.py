"""Generates the API's OpenAPI document from the types that the handlers decode and encode."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from airfare import __version__
from airfare.model.status import Problem
from airfare.model.stream import Name, Reply
from airfare.serving import Handler

MEANINGS = {
    307: "Nothing has changed: send the request again to `Location`",
    400: "Bad input, which changed nothing",
    404: "No such stream",
    409: "Refused, with the cause; or the name belongs to a different stream",
    410: "The stream has been stopped",
    422: "The cap would be below the base layer",
    428: "Only for a request with `?number=`. Nothing has changed: ask again with the number in this answer",
    503: "Not saved, though it may yet be, or the relay is catching up: ask again",
}
PARAMETERS = {
    "source": "The address from which layered UDP comes, if that is not the machine that asks",
    "from": "The caller's own addresses, between commas, to show that no proxy stands between. In place of `source`",
    "asker": "A random whole number. A stop that gives one stops only a stream whose first start gave the same",
    "clock": "The Unix time at which this request is sent, by the clock that gave `asked_at`",
    "waited_s": "For a start that is repeated, the seconds since it was first sent",
    "number": "`new`, or the two parts of the number in the last answer, as in `3,41`",
    "redirect": "`true` in the URL of a redirect, so that any later number comes by a redirect too",
    "version": "The last version that the sender has applied, as in `3,41`",
    "receipt": "The last receipt that a grant of this stream had",
    "stamps": "`true` puts an `id` before each event and heartbeat: the seconds since the request arrived",
    "search": "An address of a household, or all or part of its name",
    "link": "The name of one of the gate's links",
    "since": "A Unix time. By default it is a day before `until`, or a week for the worst and the busiest",
    "until": "A Unix time, which is now by default",
    "count": "How many links and how many households to list, from 1 to 100. The default is 10",
    "one_disk": "`true` agrees that the booking is saved on one disk only",
    "partial": "`true` lists the streams that the relay is sure of, even while it waits for a neighbour",
}


@dataclass(frozen=True)
class Endpoint:
    method: str
    path: str
    handler: Handler
    answer: object
    failures: tuple[int, ...] = ()
    body: type | None = None
    query: tuple[str, ...] = ()
    media_type: str = "application/json"
    upgrades: bool = False  # it is a WebSocket, with `body` and `answer` as the types of its messages


def document(routes: Sequence[Endpoint]) -> dict[str, Any]:
    types = [Name, Problem, Reply, *(shape for route in routes for shape in (route.answer, route.body) if shape)]
    schemas, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    _simplify([schemas, components])
    schema_of = dict(zip(types, schemas, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schema_of)
    return {
        "openapi": "3.1.0",
        "info": {"title": "airfare relay", "version": __version__},
        "paths": paths,
        "components": {"schemas": components, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
        "security": [{}, {"token": []}],
    }


def _operation(route: Endpoint, schema_of: dict[object, Any]) -> dict[str, Any]:
    def content(shape: object, media_type: str = "application/json") -> dict[str, Any]:
        return {"content": {media_type: {"schema": schema_of[shape]}}}

    success, meaning = ("101", "A WebSocket, which carries these") if route.upgrades else ("200", "Done")
    responses = {success: {"description": meaning} | content(route.answer, route.media_type)}
    for status in route.failures:
        responses[str(status)] = {"description": MEANINGS[status]} | content(Problem if status == 400 else Reply)
    operation: dict[str, Any] = {
        "operationId": route.handler.__name__,
        "summary": route.handler.__doc__,
        "responses": responses,
    }
    parameters: list[dict[str, Any]] = [
        {"name": name, "in": "query", "description": PARAMETERS[name], "schema": {"type": "string"}}
        for name in route.query
    ]
    if "{name}" in route.path:
        parameters.insert(0, {"name": "name", "in": "path", "required": True, "schema": schema_of[Name]})
    if parameters:
        operation["parameters"] = parameters
    if route.body:
        key = "x-websocket-messages" if route.upgrades else "requestBody"
        operation[key] = {"required": True} | content(route.body)
    return operation


def _simplify(node: object) -> None:
    """Generators of clients cannot read `"items": false`. A tuple's `maxItems` already says the same.

    Nor can they read an enumeration of booleans.
    """
    if isinstance(node, dict):
        if node.get("items") is False:
            del node["items"]
        if node.get("enum") == [True] and node["enum"][0] is True:
            node["type"] = "boolean"
            del node["enum"]
        node = list(node.values())
    for inner in node if isinstance(node, list | tuple) else ():
        _simplify(inner)
