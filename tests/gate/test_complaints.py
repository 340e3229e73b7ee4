"""`airfare why` about households, and the metrics, alerts and dashboard, against a real gateway."""

import asyncio
import json
import math
import re
import signal
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from airfare.model.stream import Match, Result, State, Stream
from airfare.model.summary import Contact, Plain
from airfare_lab.packets.rooftop import AIRFARE
from tests.gate.test_fail_open import GATE, report
from tests.gate.test_listing import HEAD
from tests.gate.test_plans import HOSTILE, list_households
from tests.gate.test_shares import download
from tests.operator_tools import TOOLS, needs_tools
from tests.radio.linux.plain.chains import chain, household, start_relays
from tests.radio.linux.plain.test_mixed_mesh import block
from tests.radio.linux.roofs import LADDER, PATIENCE_S, at_the_top, start
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

PACKAGING = Path(__file__).parents[2] / "packaging"
MILL = f"Mühle {HOSTILE}"
TOO_LARGE = Stream("film", "10.64.8.2", ((90_000, 50),), 0, match=Match("tcp"))


@pytest.fixture
def begin(roofs):
    """Takes the number of a household beyond a - b - c, and starts a download to it."""
    roofs.wire("a", "b"), roofs.wire("b", "c", "mbps = 20")
    ends = {n: roofs.household("c", f"10.64.{n}.0/24") for n in (7, 8, 9)}
    roofs.route("abc", "10.64.0.0/20"), roofs.route("cba")
    quoted = MILL.replace('"', '""')
    list_households(roofs["a"], f'{HEAD}"{quoted}",10.64.7.0/24,5,\nHill Farm,10.64.8.0/24,,\nLow Farm,10.64.99.0/24,,')
    roofs["a"].configure(GATE)
    roofs.start()
    roofs["a"].start_gate()
    return lambda number: download(roofs, roofs["a"].namespace, *ends[number])


async def why(*arguments, status=0):
    process = await asyncio.create_subprocess_exec(AIRFARE, "why", *arguments, stdout=subprocess.PIPE)
    words = (await process.communicate())[0].decode()
    print(words)
    assert process.returncode == status
    return words


def test_why_gives_a_households_rate_its_bottleneck_and_its_last_refusal_or_stall(roofs, begin):
    async def story(client):
        begin(7), begin(8)
        await until(lambda: report(roofs)["managed"] == 2, "their classes", PATIENCE_S)
        await asyncio.sleep(8)
        mill, farm, unlisted, cut_off = await asyncio.gather(*map(why, ("muhle", "10.64.8.2", "10.64.9.2", "low")))
        assert mill.startswith(f"{MILL} (10.64.7.0/24) is being sent")
        assert "limited by its plan's ceiling of 5 Mbps; it has had no refusal or stall" in mill
        assert re.match(r"Hill Farm \S+ is being sent 1[2-5]\S* Mbps from a, and its bottleneck is the hop b > c", farm)
        assert unlisted.startswith("10.64.9.0/24 is being sent nothing from a, and ")
        assert "has no stream, because relay a has no route" in cut_off
        assert "2 households match" in await why("farm", status=1)
        assert "is not a stream of this relay, or an address" in await why("Château", status=1)

        asked_at = time.time()
        assert (await client.start(TOO_LARGE)).result is Result.REFUSED
        refusal = re.search(r"its last refusal was (\d+) s ago: the base layers do not all fit", await why("Hill Farm"))
        assert refusal and int(refusal[1]) <= math.ceil(time.time() - asked_at)
        async with at_the_top(client, "news", "10.64.8.2") as sender:
            assert "Its path is a > b > c" in await why("Hill Farm")
            roofs["c"].relay.send_signal(signal.SIGSTOP)
            await until(lambda: sender.grant.state is State.STALLED, "the stall", PATIENCE_S)
            roofs["c"].relay.send_signal(signal.SIGCONT)
            await until(lambda: sender.grant.state is State.ACTIVE, "the recovery", PATIENCE_S)
        assert re.search(r"its last stall was \d+ s ago, for \d+ s: .* the hop b > c", await why("Hill Farm"))
        assert json.loads(await why("10.64.8.0/24", "--json"))["setback"]["kind"] == "stall"
        assert "airfare_meter" not in roofs["a"].namespace.run("nft list tables")

    roofs.play("a", story)


@pytest.mark.parametrize(("plan", "mbps"), [("Farm,10.64.7.0/24,2,", 2), ("", 6)], ids=["by a ceiling", "in a lane"])
def test_why_does_not_count_the_part_of_a_flood_that_is_dropped(roofs, plan, mbps):
    roofs.wire("a", "b", "mbps = 6")
    internet, _ = roofs.household("a", "198.51.100.0/24")
    internet.run("tc qdisc add dev eth0 root tbf rate 12420kbit burst 30000 limit 10000000")
    end = household(roofs, "ab", 7)
    list_households(roofs["a"], HEAD + plan)
    roofs.start()

    async def story(client):
        flood = roofs.traffic(internet, *end)
        for _ in range(1250):  # With a second's packets in hand, the kernel floods on while this process is late.
            flood.send(0)
        flooding = asyncio.create_task(flood.play(((12_000, 0),), lambda: 12_000))
        await asyncio.sleep(3)
        assert (await client.why_household("10.64.7.2")).kbps == pytest.approx(1030 * mbps, rel=0.07)
        flooding.cancel()

    roofs.play("a", story)


def test_why_does_not_say_that_a_household_gets_what_a_later_hop_drops(roofs):
    roofs.wire("a", "b", "mbps = 6")
    end = household(roofs, "ab", 7)
    block(roofs["b"].namespace, "forward", "drop")
    roofs.start()

    async def story(client):
        traffic = roofs.traffic(roofs["a"].namespace, *end)
        sending = asyncio.create_task(traffic.play(((2000, 0),), lambda: 2000))
        assert re.match(r"\S+ is being sent \S+ [kM]bps from a, ", await why("10.64.7.2"))
        assert not traffic.arrivals()
        sending.cancel()

    roofs.play("a", story)


def test_why_says_where_the_guarantee_ends_and_the_summary_marks_the_gap_and_the_tail(roofs):
    chain(roofs, "AbCd")
    end = household(roofs, "abcd", 7)
    roofs["a"].configure(GATE)
    start_relays(roofs, "AbCd")
    roofs["a"].start_gate()

    async def story(client):
        await start(client, Stream("film", end[1], LADDER, time.time(), match=Match("tcp")))
        download(roofs, roofs["a"].namespace, *end)
        await until(lambda: '"tail":"via' in roofs.get("a", "/v1/streams"), "its stream", PATIENCE_S)
        assert "a > c, with no relay and no guarantee from a to c or beyond c (via" in await why("10.64.7.2")
        links = json.loads(roofs.get("c", "/v1/summary"))["links"]
        assert {link[-1] for link in links} == {Plain.GAP, Plain.TAIL}
        assert Contact.SILENT not in {link[2] for link in links}

    roofs.play("a", story)


def prometheus(path, **query):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:9090/api/v1/{path}?{urllib.parse.urlencode(query)}", timeout=10) as answer:
        return json.load(answer)["data"]


@needs_tools
def test_in_a_real_prometheus_every_panel_has_data_every_alert_has_its_metrics_and_faults_raise_alerts(roofs, begin):
    gateway, dashboard = roofs["a"], json.loads((PACKAGING / "dashboard.json").read_text())
    job = {"job_name": "airfare", "static_configs": [{"targets": ["127.0.0.1:7400"]}]}
    often = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config = {"global": often, "rule_files": [str(PACKAGING / "alerts.yml")], "scrape_configs": [job]}
    (path := roofs.folder / "prometheus.yml").write_text(json.dumps(config))
    subprocess.run([TOOLS / "promtool", "check", "config", path], check=True)
    options = f"--config.file={path}", f"--storage.tsdb.path={roofs.folder}/db", "--web.listen-address=127.0.0.1:9090"
    gateway.namespace.spawn([TOOLS / "prometheus", *options], roofs.folder / "prometheus.log")

    def series(query):
        for variable, value in {"relay": ".*", "household": ".*", "__rate_interval": "1m", "__range": "1h"}.items():
            query = query.replace(f"${variable}", value)
        return prometheus("query", query=query, time=time.time() + 60 * (":1m]" in query))["result"]

    def raised():
        return {alert["labels"]["alertname"] for alert in prometheus("alerts")["alerts"]}

    async def story(client):
        await start(client, Stream("show", "10.64.7.2", LADDER, time.time(), match=Match("tcp")))
        begin(7), await client.start(TOO_LARGE)
        await until(lambda: "airfare_household_delivered_kbps{" in roofs.get("a", "/metrics"), "a rate", PATIENCE_S)
        await asyncio.sleep(20)
        metrics = roofs.get("a", "/metrics")
        queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
        variables = [
            re.match(r"label_values\((.*), (\w+)\)", each["query"]) for each in dashboard["templating"]["list"]
        ]
        assert not [query for query in queries if not series(query)]
        assert all(found[2] in series(found[1])[0]["metric"] for found in variables[1:])
        assert [each["metric"]["name"] for each in series("airfare_household_delivered_kbps")] == [MILL]
        rules = " ".join(rule["query"] for rule in prometheus("rules")["groups"][0]["rules"])
        assert set(re.findall(r"\b(?:airfare|process)_\w+", rules)) <= set(re.findall(r"# TYPE (\w+)", metrics))
        assert not raised()

        gateway.gate.kill()
        list_households(gateway, "name\n")
        await until(lambda: raised() == {"GateDown", "FileRefused"}, "the alerts", PATIENCE_S)

    roofs.play("a", story)
