from msgspec.structs import replace

from airfare_lab.simulator import Simulation
from tests.protocol.meshes import chain, mesh, start, wait


def test_a_radios_brake_takes_the_least_valuable_layers_and_never_a_base():
    starts = start(0, "ac", "dear", "news", weight=1.5), start(0, "ac", "cheap", "news")
    simulation = Simulation(mesh(chain("abc"), *starts))
    wait(simulation, 15)
    home, middle = simulation.hosts["a"], simulation.hosts["b"]

    def rates_under(brake_kbps, seconds):
        survey = middle.relay._survey
        links = survey.links | {"c": replace(survey.links["c"], brake_kbps=brake_kbps)}
        middle.relay.survey(middle.clock, replace(survey, links=links))
        wait(simulation, seconds)
        granted = {line.stream: line.kbps for line in home.lines if hasattr(line, "state")}
        return granted["dear"], granted["cheap"]

    assert rates_under(None, 1) == (4000, 4000)
    assert rates_under(7000, 1) == (4000, 2000)
    assert rates_under(0, 1) == (500, 500)
    assert rates_under(None, 15) == (4000, 4000)
