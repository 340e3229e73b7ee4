from airfare.radio.linux.kernel import Route
from airfare.radio.linux.routing import FORGET_S, Routing


class Kernel:
    def __init__(self):
        self.asked = []

    def route(self, to):
        self.asked.append(str(to))
        return Route(0, None)


def test_a_change_of_routes_looks_up_only_the_destinations_that_are_still_in_use():
    routing = Routing("a", kernel := Kernel(), [])
    for household in range(3000):
        routing.next_hop(f"fd00::{household}")
    for now in (FORGET_S, 2 * FORGET_S):
        version = routing.version
        routing.forget(now)
        assert routing.version != version
        assert routing.next_hop("fd00::7") == "a"
    kernel.asked.clear()
    routing.refresh()
    assert kernel.asked == ["fd00::7"]
