"""What a booking needs of each link, and when it is refused."""

from airfare.daemon import rooms
from airfare.daemon.rooms import free_kbps, most_booked_kbps, rooms_for, streams_kbps
from airfare.model.bookings import Booking, Meeting
from airfare.model.households import Households, ListedHousehold
from airfare.model.tree import StatedLink, StatedTree

TREE = StatedTree(
    [
        StatedLink("tower", mbps=100),
        StatedLink("north", mbps=20, parent="tower", channel="36"),
        StatedLink("south", mbps=20, parent="tower", channel="36"),
        StatedLink("far farm", mbps=5, parent="north", station=True),
        StatedLink("camp", ("10.65.0.0/16",), mbps=50),
    ]
)
LINKS = ["north"] * 3 + ["far farm"] + ["south"] * 2
HOUSEHOLDS = Households([ListedHousehold("", (f"10.64.{n}.0/24",), link=link) for n, link in enumerate(LINKS)], TREE)


def booking(viewers, kbps=1000, since=0, until=10, pools=()):
    meeting = Meeting(("198.51.100.0/24",), kbps, viewers, since, until)
    return Booking(meeting, rooms_for(meeting, HOUSEHOLDS, pools))


def objection(new, others, tree, bases_kbps):
    return rooms.objection(new, free_kbps(new.meeting, others, tree), streams_kbps(tree, bases_kbps))


def test_each_link_has_room_for_the_dearest_viewers_that_could_be_behind_it():
    assert booking(3, pools=["10.65.0.0/16"]).rooms_kbps == {
        "link tower": 3000,
        "link north": 6000,
        "link far farm": 1000,
        "link south": 2000,
        "channel 36": 6000,
        "link camp": 3000,
    }


def test_a_refusal_names_the_link_or_channel_that_is_shortest_of_room():
    assert objection(booking(6), [], TREE, {}) is None
    words = "the channel 36 needs 18 Mbps for it, and has 17 Mbps free. That is about 1.9 Mbps for each viewer"
    assert objection(booking(6, 2000), [], TREE, {}) == words
    assert objection(booking(1), [], TREE, {"far farm": 3500}).startswith("the link north needs 4 Mbps")


def test_bookings_add_up_only_while_they_are_on_together():
    early, late = booking(6, until=10), booking(6, since=10, until=20)
    assert most_booked_kbps([early, late], 0)["channel 36"] == 9000
    assert objection(late, [early], TREE, {}) is None
    assert "has 8 Mbps free" in objection(booking(6, since=5, until=6), [early, late], TREE, {})
