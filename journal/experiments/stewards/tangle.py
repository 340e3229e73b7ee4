"""Still meshes in which every link is a zone of its own, and a few streams with coarse ladders cross several."""

from random import Random


def make(seed):
    rng = Random(seed)
    relays = [f"r{n}" for n in range(rng.randint(4, 8))]
    links = [
        {"a": relays[max(n - rng.choice([1, 1, 2]), 0)], "b": b, "channel": n, "cost": 1, "mbps": [[0, round(rng.uniform(5, 14), 1)]]}
        for n, b in enumerate(relays[1:], 1)
    ]
    ladders, events = {}, []
    for n in range(rng.randint(3, 8)):
        steps = rng.randint(1, 3)
        rates = [500, *sorted(rng.sample(range(900, 8001, 100), steps))]
        qualities = sorted(rng.sample(range(30, 98), steps + 1))
        ladders[f"l{n}"] = [list(each) for each in zip(rates, qualities, strict=True)]
        a, b = rng.sample(relays, 2)
        start = {"t": n / 2, "do": "start", "stream": f"s{n}", "from": a, "to": b, "priority": 0, "weight": 1.0}
        events.append(start | {"ladder": rng.choice([f"l{n}", f"l{n}", "l0"])})
    return {
        "format": "airfare-scenario/1", "name": "tangle", "seed": seed, "duration_s": 55, "reroute_s": None,
        "control": {"hop_delay_ms": 150, "jitter_ms": 20, "loss": 0.01, "duplicate": 0.001},
        "relays": [{"id": name, "x_m": 0, "y_m": 0} for name in relays],
        "links": links, "hears": [], "ladders": ladders, "events": events,
    }
