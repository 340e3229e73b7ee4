"""Households behind one box, whose relay, gate, disks and radio's telemetry fail in turn: box.py FOLDER OLD_CHECKOUT [FAULT...]

    servers - internet (20 ms) - gateway - tower ~ north (answers pings), south (answers none, read by SNMP), east

The box begins with the old checkout's relay and gate, and is upgraded under load. Real TCP and UDP cross it throughout,
and eight clients change streams and bookings. Only what they send and get is judged. It exits with 1 on a breach.
"""
import asyncio, itertools, json, os, random, re, shutil, signal, socket, struct, subprocess, sys, tempfile, time
from collections import Counter, defaultdict
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import aiohttp

from airfare_lab.harness.namespace import Namespace
from tests.telemetry.agent import Agent, airmax

OUT, OLD, now = Path(sys.argv[1]), Path(sys.argv[2]), time.time
SERVER, MEETING, API = "198.51.100.2", "198.51.100.7", "http://127.0.0.1:7400"
SECTORS, DRY, FADED, STATED = dict(north=1, south=2, east=3), 20, 9, 18
HOMES = {f"{name[0]}{k}": f"10.64.{n}.{k}" for name, n in SECTORS.items() for k in range(2, 8)}
PLANS = dict(e2="1.5,,", e3=",3,", e5=",,1")  # ceiling, weight, upload ceiling
DOWNLOADS = "n2", "n3", "s2", "s3", "e2", "e3", "e4"
SETTINGS = 'name = "gw"\nkey_file = "mesh.key"\ndata_dir = "data"\n{own}\n[radio]\nkind = "linux"\n[[radio.interfaces]]\nname = "mesh"\nmbps = 200\n{links}\n[households]\nfile = "homes.csv"\n[gate]\n{radios}'
got, calls, broken, counts = defaultdict(Counter), defaultdict(dict), defaultdict(list), Counter()


def expect(holds, what, *details):
    counts["checks"] += 1
    if not holds: broken[what].append((box.phase, *details)); print("   BROKEN", what, *details, flush=True)


class Box:
    def __init__(self, stack):
        self.stack, self.procs, self.tasks, self.phase, self.is_old, self.real = stack, {}, [], "", True, {}
        self.streams, self.bookings, self.unsure, self.grant = {}, {}, Counter(), None
        self.second = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm", prefix="airfare-box-")))
        self.ns = ns = {name: stack.enter_context(closing(Namespace())) for name in ("server", "net", "gw", "tower", *SECTORS)}
        for each in ns.values(): each.set("ipv4/ip_forward", 1); each.set("ipv4/conf/all/rp_filter", 0); each.set("ipv4/conf/default/rp_filter", 0)
        def wire(a, a_dev, a_ip, b, b_dev, b_ip):
            ns[a].join(a_dev, ns[b], b_dev); ns[a].run(f"ip addr add {a_ip}/24 dev {a_dev}"); ns[b].run(f"ip addr add {b_ip}/24 dev {b_dev}")
        wire("server", "eth0", SERVER, "net", "servers", "198.51.100.1"); wire("net", "isp", "192.0.2.1", "gw", "uplink", "192.0.2.2"); wire("gw", "mesh", "10.99.0.1", "tower", "up0", "10.99.0.2")
        ns["server"].run(f"ip addr add {MEETING}/24 dev eth0", "ip route add default via 198.51.100.1", "ip link set eth0 gso_max_segs 2")
        ns["net"].run("ip route add 10.0.0.0/8 via 192.0.2.2", "ip tuntap add slow mode tun", "ip link set slow up txqueuelen 5000", "ip route add default dev slow table 9", "ip rule add iif isp table 9")
        ns["net"].spawn([sys.executable, "-m", "benchmarks.sectors.traffic", "cubic", "delay@slow@0.02"], OUT / "delay.log")
        ns["gw"].run("ip route add default via 192.0.2.1", "ip route add 10.64.0.0/16 via 10.99.0.2"); ns["gw"].set("ipv4/ping_group_range", "0 2147483647")
        ns["tower"].run("ip route add default via 10.99.0.1")
        for name, n in SECTORS.items():
            wire("tower", name, f"10.99.{n}.1", name, "radio", f"10.99.{n}.2")
            ns["tower"].run(f"ip route add 10.64.{n}.0/24 via 10.99.{n}.2")
            ns[name].run(f"ip route add default via 10.99.{n}.1", f"ip route add local 10.64.{n}.0/24 dev lo", "tc qdisc add dev radio root tbf rate 8mbit burst 6k limit 200k", "ip link set radio gso_max_segs 2")
        ns["south"].feed("nft -f -", ["add table mute", "add chain mute asked { type filter hook input priority 0; }", "add rule mute asked ip protocol icmp drop"])
        self.agent = Agent(OUT, "10.99.0.2", 161); self.agent_settings = (OUT / "snmpd.conf").read_text()
        (OUT / "mesh.key").write_text(os.urandom(32).hex()); (OUT / "mesh.key").chmod(0o600)
        (OUT / "data").mkdir(); (OUT / "data/new").touch()
        self.homes = "name,prefixes,ceiling,weight,upload ceiling\n" + "".join(f"home {name},{ip},{PLANS.get(name, ',,')}\n" for name, ip in HOMES.items())
        (OUT / "homes.csv").write_text(self.homes); self.configure()
        for name in SECTORS: self.radio(name, DRY)

    def configure(self):
        links = "".join(f'[[radio.plain_links]]\nname = "{name}"\nprefixes = ["10.64.{n}.0/24"]\nmbps = {STATED}\n' for name, n in SECTORS.items())
        tower = '[[radio.plain_links]]\nname = "tower"\nprefixes = ["10.64.0.0/16"]\nmbps = 100\n'
        radios = f'[[gate.radios]]\nlink = "south"\nkind = "airmax"\nurl = "{self.agent.url}"\ncredentials_file = "community"\n'
        (OUT / "relay.toml").write_text(SETTINGS.format(own="", links=links, radios="") if self.is_old else SETTINGS.format(own=f'second_data_dir = "{self.second}"', links=tower + links, radios=radios))

    def radio(self, name, mbps, tells=True):
        self.real[name] = mbps
        self.ns["tower"].run(f"tc qdisc replace dev {name} root tbf rate {mbps}mbit burst 6k limit 300k")
        if name == "south" and tells: self.agent.say(airmax(*((HOMES[f"s{k}"], int(970 * mbps)) for k in range(2, 8)), airtime=950))

    def airfare(self, *words):
        source = ["env", f"PYTHONPATH={OLD}/src"] if self.is_old else []
        return [*source, sys.executable, "-m", "airfare", *words]

    def start(self, *names):
        for name in names:
            if name == "snmpd":
                (OUT / "snmpd.conf").write_text(self.agent_settings)  # It writes over that file.
                self.procs[name] = self.ns["tower"].spawn(self.agent.command, OUT / "agent.log")
            else: self.procs[name] = self.ns["gw"].spawn(["setpriv", "--bounding-set=-all,+net_admin,+net_raw,+bpf", *self.airfare(name, "--config", OUT / "relay.toml")], OUT / f"{name}.log")

    async def end(self, *names, how=signal.SIGKILL):
        for name in names: self.procs[name].send_signal(how); counts["faults"] += 1
        for name in names:
            while self.procs[name].poll() is None: await asyncio.sleep(0.02)
            del self.procs[name]

    async def command(self, *words):
        with self.ns["gw"].entered(): process = subprocess.Popen(self.airfare(*words), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        return (await asyncio.to_thread(process.communicate))[0]

    def socket(self, where, kind=socket.SOCK_STREAM, bind=None):
        with self.ns[next((name for name in SECTORS if where in HOMES and name[0] == where[0]), where)].entered(): made = socket.socket(type=kind)
        made.setblocking(False)
        if bind: made.bind(bind)
        return made

    def meanwhile(self, work): self.tasks.append(asyncio.create_task(work))

    async def transfer(self, home, server=SERVER, is_upload=False, kbps=0):
        loop, listener, near = asyncio.get_running_loop(), self.socket("server", bind=(server, 0)), self.socket(home, bind=(HOMES[home], 0))
        listener.listen(); await loop.sock_connect(near, listener.getsockname())
        far, _ = await loop.sock_accept(listener)
        source, sink = (near, far) if is_upload else (far, near)
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        async def pour(began=now()):
            for k in itertools.count():
                await loop.sock_sendall(source, bytes(kbps * 125 // 10 or 65536))
                await asyncio.sleep(max(0, began + k / 10 - now()) if kbps else 0.002)
        self.meanwhile(pour())
        while data := await loop.sock_recv(sink, 2**18):
            got[home][int(4 * now())] += len(data); await asyncio.sleep(0.01)

    async def datagrams(self, name, home, port, size, per_second):
        loop, mouth, ear = asyncio.get_running_loop(), self.socket("server", socket.SOCK_DGRAM, (SERVER, port)), self.socket(home, socket.SOCK_DGRAM, (HOMES[home], port))
        ear.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
        def hear():
            data, [(_, _, stamp)], *_ = ear.recvmsg(2000, 64)
            (sent,), (seconds, nanoseconds) = struct.unpack_from("d", data), struct.unpack("qq", stamp)
            calls[name][sent] = seconds + nanoseconds / 1e9 - sent
        loop.add_reader(ear, hear); began = now()
        for k in itertools.count():
            await asyncio.sleep(max(0, began + k / per_second - now()))
            calls[name][sent := now()] = None
            mouth.sendto(struct.pack("d", sent).ljust(size), ear.getsockname())

    async def ask(self, method, path, body=None):
        counts["requests"] += 1
        while True:
            with suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(12), self.http.request(method, API + path, json=body) as reply:
                    text = await reply.text()
                    if reply.status != 503: return reply.status, json.loads(text) if text[:1] in ("{", "[") else text
            await asyncio.sleep(0.2)

    async def sender(self, k):
        """`streams` has what is confirmed: a ladder and a cap, or None once it is stopped."""
        rng, mine = random.Random(k), []
        for n in itertools.count():
            await asyncio.sleep(rng.uniform(0, 0.8))
            verb = "start" if len(mine) < 3 else rng.choice(["cap", "cap", "stop", "cap" if self.is_old else "revise"])
            name, ladder, cap = f"s{k}-{n}" if verb == "start" else mine[0] if verb == "stop" else rng.choice(mine), [[rng.randint(2, 5), 50], [rng.randint(6, 12), 60]], rng.choice([None, 5, 8, 20])
            self.unsure[name] += 1
            if verb == "start": status, answer = await self.ask("PUT", f"/v1/streams/{name}", dict(to=HOMES["n7"], ladder=ladder, new_name=rng.random() < 0.5)); mine.append(name); self.streams[name] = ladder, None
            elif verb == "cap": status, answer = await self.ask("PUT", f"/v1/streams/{name}/cap", dict(kbps=cap)); self.streams[name] = self.streams[name][0], cap
            elif verb == "stop": status, answer = await self.ask("DELETE", f"/v1/streams/{name}"); mine.remove(name); self.streams[name] = None
            else:
                status, answer = await self.ask("PUT", f"/v1/streams/{name}/terms", dict(ladder=ladder, weight=1))
                if status == 200: self.streams[name] = ladder, self.streams[name][1]
            if verb == "start" and status != 200: mine.remove(name); self.streams[name] = None
            expect(status == 200, f"a {verb} that fits is taken", name, status, str(answer)[:300])
            self.unsure[name] += 1

    async def booker(self):
        for n in itertools.count():
            await asyncio.sleep(1)
            name, since = f"b{n % 11}", now() + 86400 * (1 + n % 11)
            self.unsure[name] += 1
            if self.bookings.get(name): status, answer = await self.ask("DELETE", f"/v1/bookings/{name}"); self.bookings[name] = None
            else: status, answer = await self.ask("PUT", f"/v1/bookings/{name}", dict(sources=["203.0.113.9/32"], kbps=50 + n % 20, viewers=1, since=since, until=since + 60)); self.bookings[name] = 50 + n % 20
            expect(status == 200 or (status == 404 and not self.bookings[name]), "a booking or its end is taken", status, answer)
            self.unsure[name] += 1

    async def follow(self):
        version = [0, 0]
        while True:
            with suppress(aiohttp.ClientError, OSError):
                async with self.http.get(f"{API}/v1/streams/film/grants", timeout=aiohttp.ClientTimeout(sock_read=1.05)) as reply:
                    expect(reply.status != 404, "a confirmed stream is known")
                    async for line in reply.content:
                        if line.startswith(b"data:"):
                            self.grant = json.loads(line[5:]); expect(self.grant["version"] > version, "versions rise", version, self.grant); version = self.grant["version"]
            self.grant = None; await asyncio.sleep(0.2)

    async def check_what_is_saved(self):
        before = self.unsure.copy()
        try:
            async with asyncio.timeout(10): rows, booked = (await self.ask("GET", "/v1/streams"))[1], {} if self.is_old else (await self.ask("GET", "/v1/bookings"))[1]
        except TimeoutError: return expect(False, "the listings are answered")
        listed = {row["stream"]["name"]: (row["stream"]["ladder"], row["cap"]) for row in rows if row["grant"]["state"] != "stopped"}
        listed |= {name: each["meeting"]["kbps"] for name, each in booked.items()}
        for name, terms in (self.streams | self.bookings).items():
            if before[name] == self.unsure[name] and before[name] % 2 == 0 and listed.get(name) != terms: expect(False, "what was confirmed is listed", name, terms, listed.get(name))

    async def watch(self, after_s, for_s):
        await asyncio.sleep(after_s); a = int(4 * now()) + 1
        await asyncio.sleep(for_s + 0.7); b = a + int(4 * for_s)
        mbps = {home: sum(got[home][k] for k in range(a, b)) * 8e-6 / for_s for home in sorted(got)}
        mbps |= {name: sum(rate for home, rate in mbps.items() if home[0] == name[0] and home != "e5") + 1.0 * (name == "north") for name in SECTORS}
        delays = {}
        for name, packets in calls.items():
            some = [delay for sent, delay in packets.items() if a <= 4 * sent < b]; arrived = sorted(filter(None, some))
            delays[name] = round(1 - len(arrived) / len(some), 3), round(arrived[int(0.95 * len(arrived))], 3) if arrived else 9
        print(f"{time.strftime('%T')} {self.phase}:", *(f"{k}={v:.1f}" for k, v in mbps.items()), "loss, p95:", delays, flush=True)
        for name, process in self.procs.items(): expect(process.poll() is None, "no program ends by itself", name)
        return mbps, delays

    async def shaped(self, after_s=15, blind=()):
        mbps, delays = await self.watch(after_s, 6)
        expect(1 < mbps["e2"] < 1.6 and 0.8 < mbps["e5"] < 1.2, "plans hold in both directions", mbps["e2"], mbps["e5"])
        expect(2 < mbps["e3"] / max(mbps["e4"], 0.01) < 4.5, "weights hold", mbps["e3"], mbps["e4"])
        expect(mbps["e6"] > 0.9 * 6, "a booked viewer has its rate", mbps["e6"])
        expect(mbps["n4"] > 0.9 * 0.8, "a light household has what it wants", mbps["n4"])
        for name in SECTORS: expect(mbps[name] > 0.7 * min(STATED, self.real[name]), "a sector is used", name, mbps[name])
        for name, (loss, p95) in delays.items(): expect(name in blind or (loss < 0.01 and p95 < 0.1), "calls and streams neither wait nor lose packets", name, loss, p95)
        expect(self.grant and self.grant["state"] == "active", "a stream that fits is active", self.grant)
        await self.check_what_is_saved()

    async def open(self):
        mbps, _ = await self.watch(5, 5)
        for name in SECTORS: expect(mbps[name] > 0.9 * 0.95 * self.real[name], "a sector has 90% of its unshaped speed 5 s after a failure", name, mbps[name])
        expect(min(mbps[home] for home in DOWNLOADS) > 0.3, "no download is starved", mbps)

    async def metric(self, name):
        return [float(value) for value in re.findall(rf"^{name} (\S+)", (await self.ask("GET", "/metrics"))[1], re.M)]

    async def bounce(self, *names, how=signal.SIGKILL, between=lambda: None):
        await self.end(*names, how=how); between(); await self.open()
        if names == ("gate",): expect(await self.metric("airfare_gate_up") == [0], "a dead gate is reported")
        self.start(*names); await self.shaped()

    async def hang(self, name):
        self.procs[name].send_signal(signal.SIGSTOP); counts["faults"] += 1; await self.open()
        self.procs[name].send_signal(signal.SIGCONT); await self.shaped()

    async def gate_killed(self): await self.bounce("gate")
    async def gate_hangs(self): await self.hang("gate")
    async def relay_killed(self): await self.bounce("relay")
    async def relay_hangs(self): await self.hang("relay")

    async def radio_silent(self):
        """Its fade ends meanwhile, so a figure that is kept holds the sector down."""
        await self.end("snmpd"); self.radio("south", DRY); await self.shaped(10)
        expect(await self.metric("airfare_unread_radios") == [1], "an unread radio is reported")
        self.radio("south", FADED); self.start("snmpd"); await self.shaped(10)

    async def radio_hangs_in_a_fade(self):
        self.procs["snmpd"].send_signal(signal.SIGSTOP); counts["faults"] += 1; await self.shaped(10, blind=["south call"])
        self.procs["snmpd"].send_signal(signal.SIGCONT); await self.shaped(10)

    async def radio_talks_nonsense(self):
        self.agent.say(airmax((HOMES["s2"], 0), (HOMES["n2"], 2**31 - 1), (HOMES["s3"], -5), airtime=99999)); counts["faults"] += 1
        await self.shaped(10, blind=["south call"]); self.radio("south", FADED); await self.shaped(8)

    async def firewall_flushed(self): self.ns["gw"].run("nft flush ruleset"); counts["faults"] += 1; await self.shaped(0)

    async def bad_file(self):
        (OUT / "homes.csv").write_text(self.homes[:150] + "\nTypo,10.64.1,,\n")
        self.procs["relay"].send_signal(signal.SIGHUP)
        await self.shaped(2); await self.bounce("relay", "gate", how=signal.SIGTERM)
        (OUT / "homes.csv").write_text(self.homes)
        self.procs["relay"].send_signal(signal.SIGHUP)
        await asyncio.sleep(2)

    async def history(self):
        await asyncio.sleep(62 - now() % 60)
        for home, way in ("n2", "down"), ("s2", "down"), ("e2", "down"), ("e5", "up"):
            status, series = await self.ask("GET", f"/v1/history/household?search=home%20{home}")
            pairs = [(round(p[way].get("kbps", 0)), round(sum(got[home][k] for k in range(4 * p["at"], 4 * p["at"] + 240)) / 7500), p["seconds"]) for p in series["periods"]] if status == 200 else []
            print("   history of", home, "(recorded, received, seconds):", pairs)
            whole = [(a, b) for a, b, seconds in pairs if seconds > 59]
            expect(whole and all(abs(a - b) < 0.12 * b for a, b in whole), "the history has what was received", home, whole or series)
        for words in ("why", "home s2"), ("links",), ("worst", "--days", "1"): print(await self.command(*words))

    async def disk(self, folder, files=()):
        def harm():
            for file in folder.iterdir(): file.unlink()
            for file, content in dict(files).items(): file.write_bytes(content)
        await self.bounce("relay", "gate", between=harm)

    async def first_disk_empty(self): await self.disk(OUT / "data")
    async def second_disk_empty(self): await self.disk(self.second)

    async def first_disk_old(self, folder=OUT / "data"):
        for name in "relay", "gate": self.procs[name].send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.01); files = {file: file.read_bytes() for file in folder.iterdir()}
        for name in "relay", "gate": self.procs[name].send_signal(signal.SIGCONT)
        await asyncio.sleep(5); await self.disk(folder, files)

    async def second_disk_old(self): await self.first_disk_old(self.second)

    async def meeting(self):
        """ffmpeg watches a title that is booked at the origin, on a sector that streams have filled. It needs FILMS."""
        booked_at = now()
        await self.ask("DELETE", "/v1/bookings/council"); self.bookings["council"] = None
        print(await self.command("booking", "add", "talk", "--title", "talk", "--mbps", "3", "--viewers", "1", "--at", "now", "--hours", "0.028"))
        for k in itertools.count():
            if (await self.ask("PUT", f"/v1/streams/fill{k}", dict(to=HOMES["e6"], ladder=[[400, 50]], match=dict(protocol="udp", destination_port=8000 + k))))[0] != 200: break
            self.meanwhile(self.datagrams(f"fill{k}", "e6", 8000 + k, 1200, 40))
        print(f"   {k} streams of 400 kbps filled the sector.")
        self.ns["east"].run(f"ip route replace default via 10.99.3.1 src {HOMES['e7']}")
        self.procs["origin"] = self.ns["gw"].spawn(self.airfare("origin", os.environ["FILMS"], "--host", "10.99.0.1"), OUT / "origin.log")
        await asyncio.sleep(6)
        player = self.ns["east"].spawn(["env", "-u", "http_proxy", "ffmpeg", "-nostdin", "-loglevel", "warning", "-progress", OUT / "progress", "-re", "-i", "http://10.99.0.1:7480/talk/manifest.auto.m3u8", "-c", "copy", "-f", "mpegts", "-y", "/dev/null"], OUT / "player.log")
        def progress():
            text = (OUT / "progress").read_text() if (OUT / "progress").exists() else ""
            return [int((re.findall(rf"{key}=(\d+)", text) or [0])[-1]) for key in ("out_time_us", "total_size")]
        async def watch(what, seconds=15):
            before = progress(); await asyncio.sleep(seconds); played, size = (b - a for a, b in zip(before, progress()))
            print(f"   {now() - booked_at:.0f} s, {what}: it played {played / 1e6:.1f} s of {seconds} at {8000 * size / max(played, 1):.0f} kbps.", "It has ended." * (player.poll() is not None), flush=True)
            expect(played > 0.85e6 * seconds, "a booked viewer plays", what)
        await watch("at first", 20); await watch("steady")
        await self.end("relay"); await watch("with the relay dead", 10); self.start("relay"); await watch("after its restart"); await watch("later")
        await watch("around the booking's end", 25); await watch("after its end")
        print([(row["stream"]["name"], row["grant"]["state"], row["grant"]["kbps"]) for row in (await self.ask("GET", "/v1/streams"))[1] if row["stream"]["to"] == HOMES["e7"]])
        player.kill(); await self.end("origin")

    async def play(self, faults):
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True, socket_factory=lambda _: self.socket("gw")))
        self.start("snmpd")
        for work in *map(self.transfer, DOWNLOADS), self.transfer("e6", MEETING), self.transfer("e5", is_upload=True), self.transfer("n4", kbps=800): self.meanwhile(work)
        for call in ("north call", "n2", 7001, 200, 50), ("south call", "s2", 7002, 200, 50), ("film", "n5", 7003, 1250, 100): self.meanwhile(self.datagrams(*call))
        self.phase = "unshaped"; await self.watch(4, 5)
        self.phase = "the old version"; self.start("relay", "gate")
        film = dict(to=HOMES["n5"], ladder=[[1100, 50]], match=dict(protocol="udp", destination_port=7003))
        while (answer := await self.ask("PUT", "/v1/streams/film", film))[0] != 200: print("   ", str(answer)[:200]); await asyncio.sleep(2)
        self.streams["film"] = film["ladder"], None
        for work in self.follow(), *map(self.sender, range(8)): self.meanwhile(work)
        await self.watch(20, 5); await self.check_what_is_saved()
        self.phase = "upgrade"; await self.end("gate", "relay", how=signal.SIGTERM)
        self.is_old = False; self.configure(); self.start("relay", "gate"); await self.ask("GET", "/v1/streams")
        print(await self.command("booking", "add", "council", "--source", MEETING, "--mbps", "6", "--viewers", "1", "--at", "now", "--hours", "2"))
        self.bookings["council"] = 6000; self.meanwhile(self.booker())
        await self.shaped(20)
        expect({name for name in (row["stream"]["name"] for row in (await self.ask("GET", "/v1/streams"))[1] if row["grant"]["state"] != "stopped")} <= {"film", *self.unsure}, "the old gate's streams are stopped")
        self.phase = "fade"; self.radio("north", FADED); self.radio("south", FADED); await self.shaped(6)
        for self.phase in faults: await getattr(self, self.phase)()
        if "meeting" in faults: return
        self.phase = "dry again"; self.radio("north", DRY); self.radio("south", DRY); await self.shaped(10)
        for task in self.tasks: expect(not task.done(), "no client or connection ends", task)
        for name in "relay", "gate": expect("Traceback" not in (OUT / f"{name}.log").read_text(), "no traceback is logged", name)


FAULTS = "firewall_flushed radio_silent radio_hangs_in_a_fade radio_talks_nonsense gate_killed gate_hangs relay_killed relay_hangs bad_file history first_disk_empty second_disk_empty first_disk_old second_disk_old"
OUT.mkdir(parents=True)
signal.signal(signal.SIGTERM, signal.default_int_handler)
with ExitStack() as stack:
    box = Box(stack)
    asyncio.new_event_loop().run_until_complete(box.play(sys.argv[3:] or FAULTS.split()))
    (OUT / "record.json").write_text(json.dumps(dict(got=got, calls=calls)))
print(dict(counts), *(f"BROKEN {what}: {len(cases)}, in {sorted({case[0] for case in cases})}" for what, cases in broken.items()), sep="\n", flush=True)
os._exit(bool(broken))
