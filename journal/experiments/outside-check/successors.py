"""200 of the library's senders go through a power cut that leaves a replica dead, two more crashes, and its return.

An operator caps and stops streams and successors meanwhile. It exits with 1 if a promise of docs/api.md was broken.
"""
import asyncio, json, random, sys, time
from collections import Counter, defaultdict
from contextlib import aclosing
from pathlib import Path

import aiohttp

from airfare.client import Client, send
from airfare.model.stream import Stream
from mesh import Mesh, isolate, valley

LADDER, REVISED, COUNT, now = ((500, 55), (1000, 70), (2000, 82)), ((400, 50), (900, 68), (1800, 80)), 200, time.monotonic
told, caps, stops, ladders, broken, asked = defaultdict(list), {}, {}, {}, defaultdict(list), Counter()


async def main(mesh, rng):
    async def ask(method, path, body=None):
        asked[method] += 1
        while True:
            try:
                async with http.request(method, mesh.url("gw") + path, json=body) as reply:
                    if reply.status != 503: return reply.status, await reply.json()
            except (aiohttp.ClientError, OSError): pass
            await asyncio.sleep(0.3)

    async def sender(name):
        stream = Stream(name, to=rng.choice(["v0r0", "v0r1", "v1r0", "v1r1"]), ladder=LADDER, asked_at=time.time())
        async with aclosing(send(client, stream, retry=True, new_name=True)) as grants:
            async for grant in grants: told[name].append((now(), grant))

    async def cap(name, kbps):
        status, answer = await ask("PUT", f"/v1/streams/{told[name][-1][1].stream}/cap", {"kbps": kbps})
        if status == 200: caps[name] = now(), min(kbps, caps.get(name, (0, kbps))[1])
        else: broken["a cap was not taken"].append((name, answer))

    async def stop(name):
        status, answer = await ask("DELETE", f"/v1/streams/{told[name][-1][1].stream}")
        if status == 200: stops[name] = now()
        else: broken["a stop was not taken"].append((name, answer))

    async def revise(name):
        asked["revise"] += 1
        if str((await client.revise(name, REVISED, 1)).result) == "ok": ladders[name] = now()
        else: broken["a revision that fits was refused"].append(name)

    live = lambda: [name for name in names if name not in stops]

    async def expect(what, limit_s, holds):
        began = now()
        while (left := [name for name in live() if not (told[name] and holds(name, told[name][-1][1]))]) and now() < began + limit_s + 30: await asyncio.sleep(0.1)
        print(f"{what}: {now() - began:.1f} s, {len(left)} left", flush=True)
        if now() > began + limit_s: broken[f"late: {what}"].append((round(now() - began, 1), [told[name][-1] for name in left[:2]]))

    def best(name): return max(k for k, _ in (REVISED if name in ladders else LADDER) if k <= caps.get(name, (0, 1e9))[1])
    async def operate(): await asyncio.gather(*(cap(name, 1000) for name in rng.sample(live(), 25))); await asyncio.gather(*map(stop, rng.sample(live(), 12)))
    active = lambda name, grant: str(grant.state) == "active"

    await mesh.start(*mesh.names); await asyncio.sleep(8)
    async with aiohttp.ClientSession() as http, Client(mesh.url("gw")) as client:
        names = [f"s{k}" for k in range(COUNT)]
        tasks = {name: asyncio.create_task(sender(name)) for name in names}
        await expect("all start", 15, active)
        await asyncio.gather(*map(revise, rng.sample(names, 40))); await operate()
        await mesh.kill(*mesh.names, power=True); await asyncio.sleep(2)
        await mesh.start(*(n for n in mesh.names if n != "h2"))
        await expect("successors run after the power cut", 45, active)
        print(sum("~" in told[name][-1][1].stream for name in live()), "successors")
        await operate()
        for victims in ["gw"], ["gw", "h0", "h1"]:
            await mesh.kill(*victims); await asyncio.sleep(2); await mesh.start(*victims)
            await expect(f"all are back after a crash of {victims}", 45, active)
            await operate()
        await mesh.start("h2")
        await expect("all run under their own names", 15, lambda name, grant: active(name, grant) and grant.stream == name)
        await expect("all have their best layers", 30, lambda name, grant: grant.kbps == best(name))
        await mesh.kill("gw"); await mesh.start("gw"); await asyncio.sleep(1)
        await expect("all have their best layers after one more crash", 30, lambda name, grant: grant.kbps == best(name))
        rows = {row["stream"]["name"]: row for row in (await ask("GET", "/v1/streams"))[1] if row["grant"]["state"] != "stopped"}
        if set(rows) != set(live()): broken["the listing differs"].append(set(rows) ^ set(live()))
        broken["a listed cap differs"] = [name for name in live() if name in rows and rows[name]["cap"] != caps.get(name, (0, None))[1]]
        broken["a sender ended or went on wrongly"] = [(name, task) for name, task in tasks.items() if task.done() != (name in stops) or task.done() and task.exception()]
        for task in tasks.values(): task.cancel()
        await asyncio.sleep(6)
        broken["a stream outlived its sender"] = [row["stream"]["name"] for row in (await ask("GET", "/v1/streams"))[1] if row["grant"]["state"] != "stopped"]
    for name, story in told.items():
        last = {}
        for t, grant in story:
            before = last.get(grant.stream, grant)
            if grant.version < before.version or (grant.version == before.version and grant.kbps not in (0, before.kbps)): broken["a version fell, or had two rates"].append((name, before, grant))
            last[grant.stream] = grant
            if not grant.kbps: continue
            layers = [k for k, _ in (REVISED if t > ladders.get(name, 1e99) + 0.2 else LADDER + REVISED * (name in ladders))]
            if grant.kbps not in layers or (grant.stream != name and grant.kbps != layers[0]): broken["a rate is off its ladder"].append((name, grant))
            if name in caps and t > caps[name][0] + 0.2 and grant.kbps > caps[name][1]: broken["a cap was exceeded"].append((name, grant))
            if t > stops.get(name, 1e99) + 0.2: broken["a stopped stream ran"].append((name, grant))
    broken["a relay logged a traceback"] = [n for n in mesh.names if "Traceback" in (mesh.folder / n / "log").read_text()]
    print(f"{COUNT} starts, {dict(asked)}, {sum(map(len, told.values()))} grants")
    for what, cases in broken.items():
        if cases: print(f"BROKEN {what}: {len(cases)}, such as {str(cases[0])[:600]}")
    return any(broken.values())


isolate()
(out := Path(sys.argv[1])).mkdir(parents=True, exist_ok=True)
mesh = Mesh(*valley(3, 2, 1000))
try: sys.exit(asyncio.run(main(mesh, random.Random(int(sys.argv[2])))))
finally: mesh.close(out)
