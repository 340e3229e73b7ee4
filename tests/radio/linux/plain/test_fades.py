"""What a relay believes of its neighbours' news of faded links, and what it passes on."""

from airfare.model.gate import Fade
from airfare.model.households import Households
from airfare.model.tree import StatedLink, StatedTree
from airfare.radio.discovery import BEACON_S, MAX_FADES, Self
from airfare.radio.linux.plain.fades import FarFades
from airfare.radio.linux.plain.stated import StatedTails

SECTORS = [StatedLink(f"s{number}", mbps=20, parent="hill") for number in range(3 * MAX_FADES)]
STATED = StatedTails(Households(tree=StatedTree([StatedLink("hill", mbps=100), StatedLink("vale"), *SECTORS])))


def says(name, now, own):
    return Self(name, None, b"", (), None, False, None, *FarFades().page(now, own))


def test_only_a_relay_on_the_way_to_a_link_is_believed_and_only_while_it_says_so():
    heard, faded = FarFades(), {"s1": Fade(5000), "hill": Fade(9000)}
    heard.hear(0, STATED, [says("vale", 0, faded)])
    assert not heard.known
    heard.hear(1, STATED, [says("hill", 1, faded)])
    assert heard.known == {"s1": Fade(5000)}
    heard.hear(2, STATED, [says("hill", 2, {})])
    assert not heard.known


def test_more_fades_than_a_beacon_holds_are_all_known():
    heard, faded = FarFades(), {each.name: Fade(5000, 2000) for each in SECTORS}
    for now in (BEACON_S * number for number in range(30)):
        heard.hear(now, STATED, [page := says("hill", now, faded)])
        assert len(page.fades) <= MAX_FADES and (now < 6 * BEACON_S or heard.known == faded)
