import pytest

from airfare_lab import bench
from airfare_lab.generate import generate


@pytest.mark.slow
def test_the_demo_keeps_its_promises_and_makes_a_row_of_each_table():
    run = bench.measure(generate("demo", duration_s=30), cores=1)
    header, _, row = bench.results_table([run]).splitlines()
    cells = {name.strip(): cell.strip() for name, cell in zip(header.split("|"), row.split("|"), strict=True)}
    assert (cells["preset"], cells["relays"], cells["promises"]) == ("demo", "24", "kept")
    assert float(cells["picture"]) > 0.85
    assert len(bench.scale_table([run]).splitlines()) == 3
