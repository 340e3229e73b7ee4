"""Times the ledger's own work at a home with many streams. Usage: python scale.py STREAMS"""

import sys
import time

from airfare.model.stream import Cap, Start, Stream
from airfare.protocol.ledger.ledger import Ledger
from airfare_lab.scenario import Control
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, link, mesh, wait

streams, spent = int(sys.argv[1]), [0.0]


def timed(method):
    def wrapper(*arguments, **options):
        began = time.process_time()
        result = method(*arguments, **options)
        spent[0] += time.process_time() - began
        return result

    return wrapper


Ledger.advance = timed(Ledger.advance)
links = [link(f"h{name}", 900, channel=n + 1) for n, name in enumerate("xyzvw")]
simulation = Simulation(mesh(links, duration_s=10_000, control=Control(2, 1)))
simulation.run_until(1)
for first in range(0, streams, 100):
    ask(simulation, "h", *(Start(Stream(f"s{n}", "xyzvw"[n % 5], ((1, 50.0),), 1)) for n in range(first, first + 100)))
wait(simulation, 20)
spent[0] = 0.0
for n in range(100):
    ask(simulation, "h", Cap(f"s{n}", 2))
size = sum(len(value) for key, value in simulation.hosts["x"].disk.saved.items() if key.startswith("copy/h/"))
print(f"{streams} streams: {10 * spent[0]:.2f} ms of ledger steps for a cap, {size / streams:.0f} bytes a row")
