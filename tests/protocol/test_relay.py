from airfare.model.stream import State
from airfare_lab.scenario import Pause, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import epoch_of, mesh, start


def test_a_long_step_just_after_starting_afresh_is_not_taken_for_another_pause():
    naps = Pause(5, "a"), Resume(7.5, "a"), Pause(7.51, "a"), Resume(10, "a")
    simulation, epochs = Simulation(mesh(["ab"], start(0, "ab"), *naps)), []
    for t in 4, 7.505, 14:
        simulation.run_until(t)
        epochs.append(epoch_of(simulation.hosts["a"]))
    assert epochs[0] != epochs[1] == epochs[2]
    assert simulation.grant("s").state is State.ACTIVE
