import asyncio
import json
import re
import socket
import time
from itertools import pairwise
from urllib.parse import quote

import aiohttp
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from prometheus_client.parser import text_string_to_metric_families

from tests.daemon.rooftops import LADDER, airfare, chain

pytestmark = pytest.mark.realtime


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    with chain(tmp_path_factory.mktemp("mesh")) as rooftops:
        yield rooftops[0]
        assert "Traceback" not in rooftops[0].log


def next_grant(events):
    return next(json.loads(line[5:]) for line in events if line.startswith(b"data:"))


def test_a_stream_is_started_followed_capped_and_stopped(home):
    status, reply = home.start_stream("life")
    assert (status, reply["result"], reply["grant"]["path"]) == (200, "ok", ["a", "b", "c"])
    with home.open("GET", "/v1/streams/life/grants") as events:
        grants = [reply["grant"], next_grant(events)]
        while grants[-1]["kbps"] < 2000:
            grants.append(next_grant(events))
        assert home.call("PUT", "/v1/streams/life/cap", {"kbps": 1500})[1]["grant"]["kbps"] == 1000
        assert home.call("GET", "/v1/streams/life")[1]["cap"] == 1500
        assert home.call("DELETE", "/v1/streams/life")[1]["grant"]["state"] == "stopped"
        while grants[-1]["state"] != "stopped":
            grants.append(next_grant(events))
        assert events.read().strip() == b""
    assert all(early["version"] < late["version"] for early, late in pairwise(grants))


def test_a_listing_says_whether_a_stream_is_followed(home):
    def is_followed():
        return next(each["followed"] for each in home.call("GET", "/v1/streams")[1] if each["stream"]["name"] == "seen")

    home.start_stream("seen")
    assert not is_followed()
    with home.open("GET", "/v1/streams/seen/grants") as events:
        next_grant(events)
        assert is_followed()
    home.call("DELETE", "/v1/streams/seen")


def test_nginx_is_told_not_to_hold_grants_back(home):
    home.start_stream("proxied")
    with home.open("GET", "/v1/streams/proxied/grants") as events:
        assert events.getheader("X-Accel-Buffering") == "no"
    home.call("DELETE", "/v1/streams/proxied")


def test_many_streams_are_followed_on_one_websocket(home):
    async def story():
        async with aiohttp.ClientSession() as http, http.ws_connect(f"{home.url}/v1/grants") as websocket:
            names = {"1": "one", "2": "two", "3": "nobody"}
            await websocket.send_json({"follow": {id: {"stream": name} for id, name in names.items()}})
            told = {}
            while len(told) < len(names):
                bulletin = await websocket.receive_json()
                told |= bulletin.get("grants", {}) | bulletin.get("failed", {})
            assert (told["1"]["stream"], told["2"]["stream"], told["3"]) == ("one", "two", "unknown")
            assert told["1"]["version"] > started["version"]
            await websocket.send_str("nonsense")
            async for _ in websocket:
                pass
            assert websocket.close_code == aiohttp.WSCloseCode.INVALID_TEXT

    started = home.start_stream("one")[1]["grant"]
    home.start_stream("two")
    asyncio.run(story())


def test_a_web_page_cannot_open_a_websocket_to_loopback(home):
    assert home.call("GET", "/v1/grants", headers={"Origin": "http://evil.example", "Upgrade": "websocket"})[0] == 403


def test_every_request_may_be_repeated(home):
    for ask in (
        lambda: home.start_stream("twice"),
        lambda: home.call("PUT", "/v1/streams/twice/cap", {"kbps": 500}),
        lambda: home.call("DELETE", "/v1/streams/twice"),
    ):
        assert [ask()[0], ask()[0]] == [200, 200]


def test_a_name_cannot_be_taken_by_a_different_stream(home):
    home.start_stream("mine")
    status, reply = home.start_stream("mine", to="b")
    assert (status, reply["result"]) == (409, "conflict")


def test_a_refusal_says_why(home):
    assert home.start_stream("lost", to="nowhere")[1]["cause"]["why"] == "unreachable"
    status, reply = home.start_stream("huge", ladder=[[30_000, 50]])
    assert (status, reply["result"], reply["cause"]["why"]) == (409, "refused", "full")
    assert reply["cause"]["group"]["links"]


@pytest.mark.parametrize("name", ["a/b", "{x} 100%", "..", "?#"])
def test_any_printable_name_will_do(home, name):
    assert home.start_stream(quote(name, safe=""))[1]["grant"]["stream"] == name
    assert home.call("DELETE", f"/v1/streams/{quote(name, safe='')}")[0] == 200


@pytest.mark.parametrize(
    ("change", "field"),
    [
        ({"to": ""}, "to"),
        ({"ladder": []}, "ladder"),
        ({"ladder": [[500, 55], [400, 60]]}, "ladder"),
        ({"ladder": [[500, "good"]]}, "ladder"),
        ({"priority": 2**40}, "priority"),
        ({"weight": 0}, "weight"),
        ({"asked_at": 1e30}, "asked_at"),
        ({"port": 0}, "port"),
        ({"port": 5004, "match": {"protocol": "udp"}}, "match"),
        ({"match": {"source": "10.0.0.1/8"}}, "match"),
        ({"match": {"source_port": 443}}, "match"),
        ({"colour": "red"}, "colour"),
    ],
)
def test_a_bad_start_names_the_field_and_changes_nothing(home, change, field):
    status, problem = home.start_stream("bad", **change)
    assert (status, problem["field"]) == (400, field)
    assert home.call("GET", "/v1/streams/bad")[0] == 404


@pytest.mark.parametrize("waited_s", ["-1", "1e30", "nan", "long", ""])
def test_a_start_with_a_bad_wait_names_the_field_and_changes_nothing(home, waited_s):
    status, problem = home.start_stream(f"bad?waited_s={waited_s}")
    assert (status, problem["field"]) == (400, "waited_s")
    assert home.call("GET", "/v1/streams/bad")[0] == 404


@pytest.mark.parametrize(("source", "port"), [("camera", 5004), ("10.0.0.0/8", 5004), ("::", 5004), ("10.0.0.1", None)])
def test_a_start_with_a_bad_source_names_the_field(home, source, port):
    status, problem = home.start_stream(f"bad?source={source}", port=port)
    assert (status, problem["field"]) == (400, "source")


@pytest.mark.parametrize(
    ("sender", "query", "status"),
    [("10.0.0.1", "?from=127.0.0.1", 400), ("10.0.0.1", "?source=10.0.0.1", 200), ("::1", "?from=127.0.0.1", 200)],
)
def test_a_layered_start_that_a_proxy_brings_from_another_machine_needs_a_source(home, sender, query, status):
    path, body = f"/v1/streams/proxied{len(query)}", {"to": "c", "ladder": [[500, 50]], "port": 5004}
    assert home.call("PUT", path + query, body, {"X-Forwarded-For": sender})[0] == status
    assert status == 400 or home.call("DELETE", path)[0] == 200


@pytest.mark.parametrize(
    ("query", "headers", "status"),
    [
        ("", {}, 400),
        ("", {"Authorization": "Bearer any"}, 400),
        ("?source=10.0.0.7", {"Authorization": "Bearer any"}, 200),
        ("?from=127.0.0.1", {"Authorization": "Bearer any"}, 200),
        ("?from=2001:db8::7,127.0.0.1", {}, 200),
        ("?from=192.0.2.7", {}, 400),
        ("?from=localhost", {}, 400),
        ("?from=", {}, 400),
    ],
)
def test_a_layered_start_that_may_have_come_through_a_proxy_must_name_its_sender(home, query, headers, status):
    path, body = f"/v1/streams/unnamed{len(query)}", {"to": "c", "ladder": [[500, 50]], "port": 5004}
    answer = home.call("PUT", path + query, body, headers)
    assert answer[0] == status
    assert "?source=" in answer[1]["error"] if status == 400 else home.call("DELETE", path)[0] == 200


def test_a_source_that_is_written_as_ipv6_is_the_ipv4_address_of_its_packets(home):
    assert home.start_stream("mapped?source=::ffff:10.0.0.1", port=5004)[0] == 200
    assert home.call("GET", "/v1/streams/mapped")[1]["stream"]["source"] == "10.0.0.1"
    assert home.call("DELETE", "/v1/streams/mapped")[0] == 200


def test_a_layered_stream_keeps_its_sender_and_another_source_is_another_stream(home):
    assert home.start_stream("camera?source=10.0.0.1", port=5004)[0] == 200
    assert home.start_stream("camera?source=10.0.0.1", port=5004)[0] == 200
    assert home.start_stream("camera?source=10.0.0.2", port=5004)[1]["result"] == "conflict"
    stream = home.call("GET", "/v1/streams/camera")[1]["stream"]
    assert (stream["source"], stream["asked_from"]) == ("10.0.0.1", "127.0.0.1")
    assert home.call("DELETE", "/v1/streams/camera")[0] == 200


def test_a_start_is_ranked_by_its_age_if_its_senders_clock_is_wrong(home):
    assert home.start_stream("dated?clock=nan")[1]["field"] == "clock"
    before = time.time()
    assert home.start_stream("dated?clock=1000", asked_at=970)[0] == 200
    stream = home.call("GET", "/v1/streams/dated")[1]["stream"]
    assert stream["asked_at"] == 970 and before - 31 < stream["ranked_at"] < time.time() - 29
    assert home.call("DELETE", "/v1/streams/dated")[0] == 200


@pytest.mark.parametrize("waited_s", ["7", "0.5", "1e9"])
def test_a_start_is_admitted_however_long_it_has_waited(home, waited_s):
    assert home.start_stream(f"late{waited_s}?waited_s={waited_s}")[1]["grant"]["stream"] == f"late{waited_s}"
    assert home.call("DELETE", f"/v1/streams/late{waited_s}")[0] == 200


@pytest.mark.parametrize(
    ("path", "body", "status", "field"),
    [
        ("capped/cap", {"kbps": 100}, 422, "kbps"),
        ("capped/cap", {"kbps": -1}, 400, "kbps"),
        ("capped/cap", {}, 400, "kbps"),
        ("capped/cap", b"{", 400, "body"),
        ("capped/cap", b" " * 20_000, 413, "body"),
        ("x" * 65 + "/cap", {"kbps": 500}, 400, "name"),
    ],
    ids=["below-base", "negative", "missing", "not-json", "too-long", "long-name"],
)
def test_a_bad_cap_names_the_field_and_changes_nothing(home, path, body, status, field):
    home.start_stream("capped")
    got, problem = home.call("PUT", f"/v1/streams/{path}", body)
    assert (got, problem["field"]) == (status, field)
    assert home.live_streams()["capped"] is None


def test_a_web_page_cannot_reach_loopback_under_its_own_name(home):
    assert home.call("GET", "/v1/streams", headers={"Host": "evil.example"})[0] == 403


def test_the_openapi_document_is_whole(home):
    document = home.call("GET", "/openapi.json")[1]
    assert '"items": false' not in json.dumps(document), "generators of clients cannot read that"
    assert {"put", "get", "delete"} == document["paths"]["/v1/streams/{name}"].keys()
    assert set(re.findall(r'"#/components/schemas/(\w+)"', json.dumps(document))) == {
        *document["components"]["schemas"]
    }


def test_prometheus_can_read_the_metrics(home):
    home.start_stream("counted")
    families = {family.name: family for family in text_string_to_metric_families(home.call("GET", "/metrics")[1])}
    assert families["airfare_syncs"].samples[0].value > 0
    assert families["airfare_link_capacity_kbps"].samples[0][1:3] == ({"to": "b"}, 40_000)


def test_the_commands_work_a_stream(home):
    def run(*arguments):
        done = airfare(*arguments, "--relay", home.url)
        return done.returncode, done.stdout + done.stderr

    assert "active" in run("stream", "start", "shell", "--to", "c", "--ladder", "500:50,900:60,90000:99")[1]
    assert "shell is active" in run("why", "shell")[1]
    assert run("stream", "cap", "shell", 500) == (0, "shell is active at 500 kbps, on a > b > c\n")
    assert run("stream", "cap", "shell", "nan")[0] == 2
    assert re.search(r"shell +active +500 +500", run("stream", "list")[1])
    assert run("stream", "stop", "shell") == (0, "shell is stopped\n")
    assert "shell is stopped" in run("stream", "watch", "shell")[1]
    assert run("stream", "start", "shell", "--to", "c", "--ladder", "500:50,900:60,90000:99")[0] == 1
    assert run("stream", "stop", "nobody") == (1, "nobody is not a stream of this relay\n")


def test_watching_an_unknown_stream_exits_with_1_as_that_is_the_relays_answer(home):
    done = airfare("stream", "watch", "typo", "--relay", home.url)
    assert (done.returncode, done.stdout) == (1, "typo is not a stream of this relay\n")
    assert airfare("stream", "watch", "x" * 65, "--relay", home.url).returncode == 2


numbers = st.integers() | st.floats() | st.sampled_from([0, 1e-300, 1e-6, 1e7, 1e308, 2**63, 2**64])
values = st.recursive(st.none() | st.booleans() | numbers | st.text(max_size=70), st.lists, max_leaves=8)
ladders = st.lists(st.tuples(numbers, numbers), max_size=3).map(sorted)
changes = st.dictionaries(
    st.sampled_from(["to", "ladder", "priority", "weight", "asked_at", "port"]), values, max_size=2
)
starts = st.builds(lambda ladder, change: {"to": "c", "ladder": ladder} | change, ladders | st.just(LADDER), changes)
bodies = starts | st.fixed_dictionaries({"kbps": values}) | st.binary() | st.just(b"[" * 10_000)
names = st.sampled_from(["f1", "f2"]) | st.binary(min_size=1, max_size=70).map(lambda name: quote(name, safe=""))
routes = st.sampled_from([("PUT", ""), ("PUT", ""), ("PUT", "/cap"), ("DELETE", ""), ("GET", "/why"), ("POST", "")])


@settings(max_examples=500, deadline=None, database=None)
@given(routes, names, bodies)
def test_no_request_breaks_the_relay(home, route, name, body):
    status, answer = home.call(route[0], f"/v1/streams/{name}{route[1]}", body)
    assert status < 500
    assert status != 400 or answer["field"] is not None
    if status == 200 and name not in ("f1", "f2"):
        home.call("DELETE", f"/v1/streams/{name}")


@settings(max_examples=200, deadline=None, database=None)
@given(st.sampled_from([b"", b"PUT /v1/streams/x HTTP/1.1\r\nHost: localhost\r\n"]), st.binary(max_size=2000))
def test_no_bytes_break_the_relay(home, opening, noise):
    with socket.create_connection(("127.0.0.1", home.port)) as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
        tcp.sendall(opening + noise)
        udp.sendto(noise, ("127.0.0.1", home.port))
    assert home.call("GET", "/healthz")[0] == 200


@pytest.mark.parametrize(
    "target", ["http://[", "http://a:b/", "http://localhost:99999/", "//[", "*", "/%ff%00", "/\udcff"]
)
@pytest.mark.parametrize("header", ["Host: localhost", "Host: [:\udcff", "Host: localhost\r\nContent-Encoding: gzip"])
def test_no_odd_target_or_header_breaks_the_relay(home, target, header):
    for path in (target, "/v1/streams/odd"):
        with socket.create_connection(("127.0.0.1", home.port), timeout=5) as tcp:
            tcp.sendall(
                f"PUT {path} HTTP/1.1\r\n{header}\r\nContent-Length: 2\r\n\r\n{{}}".encode(errors="surrogateescape")
            )
            assert tcp.recv(10)[-1:] in (b"4", b"")
    assert home.call("GET", "/healthz")[0] == 200
