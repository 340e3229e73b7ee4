"""Plays a scenario on allocators alone, with mail that is only delayed. It knows no faults and no elections."""

import heapq
import itertools
import math
from collections import defaultdict
from functools import cache, partial
from itertools import pairwise

import networkx as nx

from airfare.model.ladder import MAX_LAYERS, layers_under, slopes
from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.facts import LinkFacts, PathFacts
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.encoding import link_of, tag_of
from airfare.protocol.wire import Obstacle, Standing, Terms, to_log_scale


def play(sc, route_of, policy):
    clock, lines = Clock(-1), []
    hop = (sc["control"]["hop_delay_ms"] + sc["control"]["jitter_ms"] / 2) / 1000

    def at(t, action, *args):
        Alarm(clock, partial(action, *args)).by(t)

    def log(ev, **fields):
        lines.append({"t": clock.now, "ev": ev, **fields})

    graphs, radios, degree = defaultdict(nx.Graph), defaultdict(set), defaultdict(int)
    for each in sc["links"] + sc["hears"]:
        graphs[each["channel"]].add_edge(each["a"], each["b"])
        for end in each["a"], each["b"]:
            radios[end].add(each["channel"])
            degree[end] += 1

    class Zone:
        def __init__(self, channel, relays):
            self.name = max(sorted(relays), key=lambda r: (len(radios[r]), degree[r]))
            self.hops = nx.shortest_path_length(graphs[channel], self.name)
            self.allocator, self.streams, self.hears = Allocator(clock, channel, policy, self), {}, defaultdict(set)

        def clearance(self, link, wanted):
            return wanted

        def is_current(self, link):
            return True

        def on_planned(self):
            pass

        def on_ruling(self, path, ruling):
            stream = self.streams[path]
            stream.sent[self].append(ruling.reserved)
            path.reserved, path.held = ruling.reserved, max(path.held, ruling.reserved)
            at(clock.now + path.delay_s, stream.obey, self, ruling, len(stream.sent[self]))
            if ruling.thin_to != stream.thin.get(self, MAX_LAYERS):
                stream.thin[self], contact = ruling.thin_to, path.links[0].guard
                kbps = None if ruling.thin_to == MAX_LAYERS else path.terms.kbps(ruling.thin_to)
                at(clock.now + hop * self.hops[contact], partial(log, "thin", stream=path.terms.name, relay=contact, kbps=kbps))

        def hear(self, a, b, does):
            for x, y in (a, b), (b, a):
                (self.hears[x].add if does else self.hears[x].discard)(tag_of(y))
                at(clock.now + 0.05 + hop * self.hops[x], self.allocator.set_hearing, tag_of(x), frozenset(self.hears[x]), clock.now - 0.05)

    zones = {(ch, r): z for ch, g in graphs.items() for part in nx.connected_components(g) for z in [Zone(ch, part)] for r in part}
    links, uses = {}, defaultdict(int)

    def read(zone, link, kbps):
        link.kbps = kbps
        if uses[link]:
            zone.allocator.set_link(link, clock.now - link.lag_s)

    class Stream:
        def __init__(self, number, event):
            self.number, self.ladder = number, tuple(map(tuple, sc["ladders"][event["ladder"]]))
            self.route = route_of(event["from"], event["to"])
            codes = tuple(to_log_scale(1000 * each) for each in slopes(self.ladder, 1))
            self.terms = Terms(event["from"], event["stream"], event["to"], None, event["priority"], clock.now, tuple(r for r, _ in self.ladder), codes, waited_s=0)
            self.top = self.choice = len(self.ladder)
            self.layers = self.promise = self.version = self.slowed_by = 0
            self.state, self.saved_at, self.rulings, self.seen, self.told, self.thin = "new", math.inf, {}, {}, {}, {}
            self.paths, self.sent = {}, defaultdict(list)
            for n, pair in enumerate(pairwise(self.route)):
                zone, link = links[pair]
                path = self.paths.setdefault(zone, PathFacts(self.terms, takes_rulings=True, is_whole=True, want=self.top, delay_s=hop * (n + zone.hops[pair[0]])))
                path.links += (link,)
                if len(path.links) == 1:
                    at(clock.now + hop * (2 * len(self.route) - 2 - n + zone.hops[pair[0]]), self.register, zone)

        def register(self, zone):
            path = self.paths[zone]
            zone.streams[path] = self
            path.allowed_elsewhere = min([z.allocator._zone.paths[p].ruling.allowed for z, p in self.paths.items() if p in z.allocator._zone.paths], default=MAX_LAYERS)
            for link in path.links:
                uses[link] += 1
                zone.allocator.set_link(link, clock.now - link.lag_s)
            zone.allocator.set_path(path)

        def end(self):
            self.state = "over"
            for zone, path in self.paths.items():
                at(clock.now + 0.15 + path.delay_s, self.leave, zone, path)

        def leave(self, zone, path):
            if zone.streams.pop(path, None):
                zone.allocator.remove_path(path)
                for link in path.links:
                    uses[link] -= 1
                    if not uses[link]:
                        zone.allocator.remove_link(link)

        def rate(self, state):
            self.version += 1
            log("rate", stream=self.terms.name, version=[1, self.version], state=state, kbps=self.terms.kbps(self.layers) * (state == "active"), path=self.route)

        def obey(self, zone=None, ruling=None, version=0):
            if self.state == "over":
                return
            if zone:
                self.rulings[zone], self.seen[zone] = ruling, version
            rulings, was = self.rulings.values(), self.layers
            obstacle = max([r.obstacle for r in rulings], default=0)
            if self.state == "new" and obstacle >= Obstacle.REFUSED and len(rulings) == len(self.paths):
                log("reply", event=self.number, result="refused")
                return self.end()
            self.choice = policy.choose(self.terms, sum(r.price for r in rulings), self.choice)
            want = max(min(self.choice, self.top), 1)
            reserved = min(r.reserved for r in rulings) if len(rulings) == len(self.paths) else 0
            self.layers = min(max(was, reserved), want, *[r.limit for r in rulings])
            if self.layers < was:
                self.slowed_by = clock.now + 0.15
                at(self.slowed_by, self.obey)
            self.promise = max(self.promise, self.layers) if clock.now < self.slowed_by else self.layers
            if self.state == "new" and self.layers and self.saved_at == math.inf:
                self.saved_at = clock.now + 2 * hop + 0.05
                at(self.saved_at, self.obey)
            if self.state == "new" and self.layers and not obstacle and clock.now >= self.saved_at:
                self.state = "admitted"
                self.rate("active")
                log("reply", event=self.number, result="ok")
            elif self.state == "admitted" and was != self.layers:
                self.rate("active" if self.layers else "preempted")
            for each in self.rulings:
                others = [r for z, r in self.rulings.items() if z is not each]
                lead = (
                    self.seen[each], self.promise, self.layers, want, min([r.allowed for r in others], default=MAX_LAYERS),
                    max([r.obstacle for r in others], default=Obstacle.NONE), sum(r.price for r in others),
                    Standing.SETTLED if self.state == "admitted" else Standing.APPLYING,
                )
                if lead != self.told.get(each) and len(rulings) == len(self.paths):
                    self.told[each] = lead
                    at(clock.now + self.paths[each].delay_s + 0.03, self.report, each, lead)

        def report(self, zone, lead):
            if (path := self.paths[zone]) in zone.streams:
                seen, promise, path.sending, path.want, path.allowed_elsewhere, path.obstacle_elsewhere, path.rent, path.standing = lead
                path.held = max(promise, *self.sent[zone][seen - 1 :])
                zone.allocator.set_path(path)

    streams = {}

    def request(number, event):
        stream = streams.get(event["stream"])
        if event["do"] == "start":
            log("request", event=number)
            streams[event["stream"]] = Stream(number, event)
        elif stream.state == "new":
            at(clock.now + 0.2, request, number, event)
        elif stream.state == "admitted":
            log("request", event=number)
            if event["do"] == "stop":
                stream.rate("stopped")
                stream.end()
            else:
                stream.top = layers_under(stream.ladder, event["kbps"])
                stream.obey()
            log("reply", event=number, result="ok")

    used = {pair for e in sc["events"] if e["do"] == "start" for pair in pairwise(route_of(e["from"], e["to"]))}
    for each in sc["links"]:
        zone = zones[each["channel"], each["a"]]
        zone.hear(each["a"], each["b"], True)
        for a, b, scale in (each["a"], each["b"], 1000), (each["b"], each["a"], 1000 * each.get("back", 1)):
            link = LinkFacts(link_of(tag_of(a), tag_of(b)), a, b, is_owned=True, lag_s=0.1 + hop * zone.hops[a])
            links[a, b] = zone, link
            for t, mbps in each["mbps"] if (a, b) in used else ():
                at(t + link.lag_s - 0.05 if t else -1, read, zone, link, mbps * scale)
    for each in sc["hears"]:
        for begin, end in each.get("spans", [[0, math.inf]]):
            at(begin, zones[each["channel"], each["a"]].hear, each["a"], each["b"], True)
            at(end, zones[each["channel"], each["a"]].hear, each["a"], each["b"], False)
    for number, event in enumerate(sc["events"]):
        if "stream" in event:
            at(event["t"], request, number, event)
    while clock.deadline() < sc["duration_s"]:
        clock.now = clock.deadline()
        clock.ring()
    clock.now = sc["duration_s"]
    log("end")
    return lines
