"""Lets a packet have two classes: one in our queue, and one that the operator's firewall chose in a queue after it.

Both are named by the packet's priority. So the operator's waits in the firewall mark while our rules run, and the two
then change places. Our queue reads a packet's mark when its priority names none of our classes. A packet that already
has a mark keeps both of its values, and has our default class unless it belongs to a stream.

A packet has no room for three values. So a stream's packet loses a class if the firewall gives it both a mark and a
class, classes it after our rules, or names a queue whose handle is too long. Its address is then noted as *clashing*.

An IP packet with neither has not passed our rules, and `recall` has given it no class. Nothing could then free it
from a dead relay's last pace, and it goes in the class that has no limit.
"""

from functools import lru_cache

from airfare.model.marks import MARKS
from airfare.radio.linux import bpf
from airfare.radio.linux.datapath.bypass import HOLD_S
from airfare.radio.linux.datapath.htb import MAJOR
from airfare.radio.linux.datapath.queue import Landmarks
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.shaping.classes import CONTROL, OPEN, RESOLUTION, ROOT, UNCLASSED
from airfare.radio.linux.shaping.lanes import fleeting_set
from airfare.radio.linux.shaping.rules import HEADERS, HOOK_PRIORITY, NOT_OUR_CLASS, while_intact
from airfare.radio.linux.shaping.tickets import TICKETS, ticket_id, ticket_span

FLAG = MAJOR << 24  # in a mark that holds a class
CLASS_BITS = 24  # below that, which is enough for the queues with the handles 1: to ff:
_CLASS_MASK = 2**CLASS_BITS - 1
_FLAG_MASK = 2**32 - 2**CLASS_BITS
_IPV4, _IPV6 = 0x0800, 0x86DD
CLASHING = {version: f"clashing{version}" for version in HEADERS}  # the sets of those addresses
MAX_CLASHING = 4096

_SORTING = (
    (bpf.LOAD_WORD, 0, 0, bpf.MARK),
    (bpf.IF_EQUAL, 5, 0, 0),
    (bpf.AND, 0, 0, _FLAG_MASK),
    (bpf.IF_EQUAL, 0, 9, FLAG),
    (bpf.LOAD_WORD, 0, 0, bpf.MARK),  # The mark is ours.
    (bpf.AND, 0, 0, _CLASS_MASK),
    (bpf.RETURN_LOADED, 0, 0, 0),
    (bpf.LOAD_WORD, 0, 0, bpf.HAS_VLAN_TAG),  # It has no mark. A VLAN's packets never pass its parent's rules.
    (bpf.IF_EQUAL, 0, 4, 0),
    (bpf.LOAD_WORD, 0, 0, bpf.PROTOCOL),
    (bpf.IF_EQUAL, 1, 0, _IPV4),
    (bpf.IF_EQUAL, 0, 1, _IPV6),
    (bpf.RETURN, 0, 0, MAJOR << 16 | OPEN),
    (bpf.RETURN, 0, 0, MAJOR << 16 | UNCLASSED),
)
LANDMARKS = Landmarks(root=ROOT, control=CONTROL, default=UNCLASSED, arp=RESOLUTION, open=OPEN, sorting=_SORTING)


@lru_cache(maxsize=1)
def keeping_rules(detoured: tuple[str, ...]) -> Ruleset:
    """Takes the interfaces that have a queue of the operator's.

    They go in the classifier's table, since a packet that had passed only one of the two would seem to clash.
    """
    fits, any_class = (f"meta priority {ticket_span(range(1 << 16, 2**bits))}" for bits in (CLASS_BITS, 32))
    before = [f"{fits} {NOT_OUR_CLASS} meta mark 0 oifname {MESH} meta mark set {FLAG} goto exchange"]
    after = [f"meta mark & {_FLAG_MASK} == {FLAG} oifname {MESH} goto exchange"]
    last = [f"meta priority {ticket_span(TICKETS)} accept"]  # The lanes' table is being loaded.
    sets = {"overridden": fleeting_set("typeof numgen inc mod 2", 1000)}  # the flows whose class could not wait
    for version, header in HEADERS.items():
        flow = f"jhash {header} saddr . {header} daddr . th sport . th dport mod {2**32 - 1} seed 1"
        clash = f"{header} dscp {min(MARKS)}-{max(MARKS)} update @{CLASHING[version]} {{ {header} daddr }}"
        before.append(f"{any_class} {NOT_OUR_CLASS} oifname @detoured update @overridden {{ {flow} }}")
        after.append(f"oifname @detoured {flow} @overridden {clash}")
        last.append(f"{NOT_OUR_CLASS} meta mark & 0xffff0000 != {FLAG | MAJOR << 16} oifname {MESH} {clash}")
        sets[CLASHING[version]] = fleeting_set(f"type ipv{version}_addr", 1000 * HOLD_S, MAX_CLASHING)
    last.append(f"{NOT_OUR_CLASS} meta mark 0 oifname {MESH} meta mark set {FLAG | MAJOR << 16 | UNCLASSED}")
    chains = {
        "before_ours": Chain(before, f"postrouting priority {HOOK_PRIORITY - 1}"),
        "after_ours": Chain(after, f"postrouting priority {HOOK_PRIORITY + 20}"),
        "exchange": Chain([_exchanging(1 << place) for place in range(CLASS_BITS)]),
    }
    after_all = while_intact("after_all", last, "postrouting priority 1000")  # A later chain may replace our class.
    return Ruleset(chains, sets | {"detoured": NamedSet.of_interfaces(detoured)}) | after_all


def _exchanging(bit: int) -> str:
    """nftables has no variable to hold a value in, so the two are exchanged bit by bit, where they differ."""
    as_class = f'"{ticket_id(bit)}"'
    differ = f"meta mark & {bit} . meta priority & {as_class} {{ {bit} . none, 0 . {as_class} }}"
    return f"{differ} meta mark set meta mark ^ {bit} meta priority set meta priority ^ {as_class}"
