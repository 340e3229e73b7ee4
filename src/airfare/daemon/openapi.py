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
    400: "Bad input, which changed nothing",
    404: "No such stream",
    409: "Refused, with the cause; or the name belongs to a different stream",
    410: "The stream has been stopped",
    422: "The cap is below the base layer",
    428: "Only for a request with `?number=`. Nothing has changed: ask again with the number in this answer",
    503: "Not saved, though it may yet be, or the relay is catching up: ask again",
}


@dataclass(frozen=True)
class Endpoint:
    method: str
    path: str
    handler: Handler
    answer: object
    failures: tuple[int, ...] = ()
    body: type | None = None
    media_type: str = "application/json"
    upgrades: bool = False  # it is a WebSocket, with `body` and `answer` as the types of its messages


def document(routes: Sequence[Endpoint]) -> dict[str, Any]:
    types = [Name, Problem, Reply, *(shape for route in routes for shape in (route.answer, route.body) if shape)]
    schemas, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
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
    if "{name}" in route.path:
        operation["parameters"] = [{"name": "name", "in": "path", "required": True, "schema": schema_of[Name]}]
    if route.body:
        key = "x-websocket-messages" if route.upgrades else "requestBody"
        operation[key] = {"required": True} | content(route.body)
    return operation
