"""Routers as real meshes set them up. journal/thirteen-real-setups.md has the sources and the results.

As root, from the top of the repository, with babeld, bird, and FRR's zebra and ospfd on the PATH:

    PYTHONPATH=. python journal/experiments/real-setups/setups.py [NAME...]

`g` is the gateway, and the household is at `c`. The way by `l` carries 20 Mbps, and that by `r` carries 3.
"""

import contextlib
import sys
import tempfile
from itertools import pairwise
from pathlib import Path

from trial import Case, Mesh, run

SERVER, SERVER6 = "9.9.9.9", "2620:fe::9"  # in a namespace of the trial's own, like every address here
NUMBERS = {"g": 1, "l": 2, "r": 3, "c": 4}
DIAMOND = ("g", "l", 20), ("l", "c", 20), ("g", "r", 3), ("r", "c", 3)
SETUPS = {}


def setup(settle_s):
    return lambda build: SETUPS.setdefault(build.__name__, (build, settle_s))


def diamond(mesh, address=None, listed=True):
    for a, b, mbps in DIAMOND:
        mesh.link(a, b, mbps, listed)
    for name, number in NUMBERS.items() if address else ():
        for interface in mesh[name].interfaces:
            mesh.sh(name, f"ip address add {address.format(number)} dev {interface}")


def uplink(mesh, name="g", table="main", protocol="static"):
    internet = mesh.host(name, "wan", "192.0.2.2/24", "192.0.2.1/24")
    mesh.sh(internet, f"ip a add {SERVER} dev lo; ip route replace default via 192.0.2.2 src {SERVER}")
    mesh.sh(name, f"ip route add default via 192.0.2.1 table {table} proto {protocol}")
    return internet


def uplink6(mesh):
    internet = mesh.host("g", "wan", "2001:db8::2/64", "2001:db8::1/64")
    mesh.sh(internet, f"ip a add {SERVER6} dev lo nodad; ip route replace default via 2001:db8::2 src {SERVER6}")
    mesh.sh("g", "ip route add default via 2001:db8::1")
    return internet


def route(mesh, path, prefix, gateway, table="main"):
    for here, there in pairwise(path):
        mesh.sh(here, f"ip r replace {prefix} via {gateway.format(NUMBERS[there])} dev to-{there} onlink table {table}")


def usual_cases(mesh, internet, household, address, pool, length, server=SERVER):
    mesh.gate("g", pool, length)
    mesh.cases += [
        Case("from the gateway", "g", mesh["g"].namespace, household, address),
        Case("upload", "c", household, internet, server, address),
        Case("upload from the router", "c", mesh["c"].namespace, internet, server),
        Case("download", "g", internet, household, address, is_download=True),
    ]


def masquerade(mesh, name, packets):
    chain = f"chain out {{ type nat hook postrouting priority 100; {packets} masquerade; }}"
    mesh[name].namespace.feed("nft -f -", [f"table ip nat {{ {chain}; }}"])


SLOW_R = {"g": "interface to-r rxcost 500", "c": "interface to-r rxcost 500", "l": "", "r": "default rxcost 500"}


@setup(12)
def aredn(mesh):
    """Tables by incoming interface, a /8 on every mesh interface, and a queue of the firmware's own."""
    diamond(mesh, "10.0.0.{}/8")
    internet, household = uplink(mesh), mesh.host("c", "lan", "10.64.4.1/29", "10.64.4.2/29")
    mesh.sh("c", "ip route add 10.64.4.0/29 dev lan table 29 proto static")
    mesh.sh("g", "ip route add default via 192.0.2.1 table 29 proto static")
    for name in NUMBERS:
        for interface in mesh[name].interfaces:
            mesh.sh(name, f"tc qdisc add dev {interface} root tbf rate 100mbit burst 32k latency 20ms")
            for pref, action in (20010, "lookup 30"), (20020, "lookup 29"), (20099, "unreachable"):
                mesh.sh(name, f"ip rule add pref {pref} iif {interface} {action}")
        mesh.sh(name, "ip rule add pref 30210 lookup 30; ip rule add pref 30220 lookup 29")
        tables = "export-table 30\nimport-table 29\nimport-table 255\nredistribute local ip 10.0.0.0/24\n"
        mesh.babeld(name, f"{SLOW_R[name]}\n{tables}redistribute proto 4")
    mesh.sh("c", "ip rule add pref 20000 to 10.64.4.0/29 lookup 29")
    usual_cases(mesh, internet, household, "10.64.4.2", "10.64.0.0/16", 29)


@setup(1)
def ninux(mesh):
    """olsrd's tables, blackholes for the aggregates, and public sources sent to a border router by two /1 routes."""
    diamond(mesh, "172.16.0.{}/16")
    internet, household = uplink(mesh), mesh.host("c", "lan", "176.62.53.1/29", "176.62.53.2/29")
    mesh.sh("c", "ip route add 176.62.53.0/29 dev lan table 110")
    for name in NUMBERS:
        mesh.sh(
            name,
            """ip rule add lookup 110 pref 3; ip rule add lookup 114 pref 5
            for net in 10.0.0.0/8 172.16.0.0/12 176.62.53.0/24; do
              ip rule add to $net lookup 111 pref 4; ip route add blackhole $net table 114
            done
            ip rule add from 176.62.53.0/24 lookup 113 pref 6; ip rule add lookup 254 pref 7
            ip rule add lookup 112 pref 8""",
        )
    gateway = "172.16.0.{}"
    for path in "glc", "rc":
        route(mesh, path, "176.62.53.0/29", gateway, 111)
    for path in "gl", "gr", "glc", "clg", "rg", "cr":
        route(mesh, path, gateway.format(NUMBERS[path[-1]]), gateway, 111)
    for half in "0.0.0.0/1", "128.0.0.0/1":
        route(mesh, "crg", half, gateway, 113)
    route(mesh, "clg", "default", gateway, 112)
    usual_cases(mesh, internet, household, "176.62.53.2", "176.62.53.0/24", 29)


def marking(mesh, name, packets):
    chain = f"chain in {{ type filter hook prerouting priority mangle; {packets} meta mark set 1; }}"
    mesh[name].namespace.feed("nft -f -", [f"table inet mangle {{ {chain}; }}"])
    mesh.sh(name, "ip rule add fwmark 1 lookup 42")


@setup(1)
def luebeck(mesh):
    """What comes from clients or the mesh is marked for table 42. The routers' own default route goes another way."""
    diamond(mesh, "10.130.0.{}/32")
    internet, household = uplink(mesh), mesh.host("c", "lan", "10.130.4.1/24", "10.130.4.2/24")
    gateway = "10.130.0.{}"
    for name in NUMBERS:
        marking(mesh, name, 'iifname != "wan"')
    for table in "main", 42:
        route(mesh, "glc", "10.130.4.0/24", gateway, table)
        route(mesh, "glc", "10.130.0.4", gateway, table)
    mesh.sh("c", "ip route add 10.130.4.0/24 dev lan table 42")
    route(mesh, "clg", "default", gateway)
    for half in "0.0.0.0/1", "128.0.0.0/1":
        route(mesh, "crg", half, gateway, 42)
        mesh.sh("g", f"ip route add {half} via 192.0.2.1 table 42")
    masquerade(mesh, "g", 'oifname "wan"')
    usual_cases(mesh, internet, household, "10.130.4.2", "10.130.0.0/20", 24)


@setup(1)
def rheinland(mesh):
    """The mesh is only in table 42, which marks and the backbone's tunnel select. Main has the host's uplink."""
    diamond(mesh, "172.16.0.{}/32")
    internet, household = uplink(mesh, table="42"), mesh.host("c", "lan", "172.16.4.1/24", "172.16.4.2/24")
    mesh.host("g", "hoster", "198.51.100.2/24", "198.51.100.1/24")
    marking(mesh, "g", 'iifname "to-*"')
    mesh.sh("g", "ip route add default via 198.51.100.1; ip rule add iif wan lookup 42")
    route(mesh, "gl", "172.16.4.0/24", "172.16.0.{}", 42), route(mesh, "lc", "172.16.4.0/24", "172.16.0.{}")
    route(mesh, "clg", "default", "172.16.0.{}")
    usual_cases(mesh, internet, household, "172.16.4.2", "172.16.0.0/16", 24)


@setup(14)
def nyc(mesh):
    """BIRD's OSPF, point-to-multipoint on one bridge whose ports are isolated. Equal costs give ECMP."""
    diamond(mesh, listed=False)
    mesh.link("e", "g", 20, listed=False)
    internet, household = uplink(mesh, "e"), mesh.host("c", "lan", "10.96.4.1/26", "10.96.4.2/26")
    for name, number in (NUMBERS | {"e": 5}).items():
        mesh.sh(
            name,
            f"""ip link add mesh up type bridge mcast_snooping 0; ip address add 10.69.0.{number}/16 dev mesh
            for port in $(ip -br link | grep -o '^to-.'); do
              ip link set $port master mesh; bridge link set dev $port isolated on
            done""",
        )
        mesh.list(name, "mesh", 3 if name == "r" else 20)
        neighbours = {"e": [1], "g": [2, 3, 5], "c": [2, 3]}.get(name, [1, 4])
        default = "protocol static { ipv4; route 0.0.0.0/0 via 192.0.2.1; }" * (name == "e")
        mesh.bird(
            name,
            f"""router id 10.69.0.{number}; protocol device {{}} {default}
            protocol kernel {{ ipv4 {{ export where source != RTS_STATIC; }}; }}
            protocol ospf {{ ipv4 {{ export where source = RTS_STATIC; }}; area 0 {{
              interface "lan" {{ stub; }};
              interface "mesh" {{ type ptmp; cost 10; hello 1; poll 1; wait 2; retransmit 2;
                neighbors {{ {"".join(f"10.69.0.{each}; " for each in neighbours)} }}; }};
            }}; }}""",
        )
    mesh.gate("e", "10.96.0.0/16", 26)
    mesh.cases += [
        Case("from the gateway", "e", mesh["e"].namespace, household, "10.96.4.2"),
        Case("the same, naming its source", "e", mesh["e"].namespace, household, "10.96.4.2", "10.69.0.5"),
        Case("upload", "c", household, internet, SERVER, "10.96.4.2"),
        Case("download", "e", internet, household, "10.96.4.2", is_download=True),
    ]


@setup(16)
def guifi(mesh):
    """FRR's OSPF on a /30 for each link, with nexthop objects, and two equal links between one pair."""
    links = ("g", "l", ""), ("g", "l", "2"), ("l", "c", "")
    for number, (a, b, suffix) in enumerate(links):
        mesh.link(a, b, 20, suffix=suffix)
        mesh.sh(a, f"ip address add 172.25.0.{4 * number + 1}/30 dev to-{b}{suffix}")
        mesh.sh(b, f"ip address add 172.25.0.{4 * number + 2}/30 dev to-{a}{suffix}")
    internet, household = uplink(mesh), mesh.host("c", "lan", "10.138.4.1/27", "10.138.4.2/27")
    common = "-u", "root", "-g", "root", "-f", "{config}", "-z", "{folder}/zserv", "--vty_socket", "{folder}", "-P", "0"
    for name in "glc":
        each = "interface {}\n ip ospf network point-to-point\n ip ospf hello-interval 1\n ip ospf area 0\n"
        ospf = "".join(map(each.format, mesh[name].interfaces))
        ospf += f"router ospf\n ospf router-id 0.0.0.{NUMBERS[name]}\n"
        ospf += " default-information originate\n" if name == "g" else " redistribute connected\n"
        mesh.daemon(name, "zebra", "", *common, "-i", "{folder}/zebra.pid")
        mesh.sh(name, "sleep 1")
        mesh.daemon(name, "ospfd", ospf, *common, "-i", "{folder}/ospfd.pid")
    usual_cases(mesh, internet, household, "10.138.4.2", "10.138.0.0/16", 27)


@setup(10)
def libremesh(mesh):
    """One layer 2 cloud with a /16 and an anycast gateway on every node. babeld runs beside it, on another device."""
    mesh.link("g", "l", 20), mesh.link("l", "c", 20)
    household = mesh.namespace()
    mesh["c"].namespace.join("ap", household, "eth0")
    for name in "glc":
        number = NUMBERS[name]
        mesh.sh(name, f"ip link add br-lan up type bridge; ip address add 10.13.0.{10 + number}/16 dev br-lan")
        for each in mesh[name].interfaces:  # VXLAN stands in for batman-adv, which shares the radio likewise.
            mesh.sh(
                name,
                f"""ip address add 10.13.0.{10 + number}/32 dev {each}
                ip link add bat-{each} type vxlan id {1 + ("c" in name + each)} group ff02::15c dev {each} dstport 22999
                ip link set bat-{each} master br-lan up
                nft 'table netdev anygw {{ chain {each} {{ type filter hook ingress device bat-{each} priority 0
                  ether saddr aa:aa:aa:0d:fe:aa drop; ether daddr aa:aa:aa:0d:fe:aa drop; }}; }}'""",
            )
        mesh.sh(name, "ip link add link br-lan name anygw address aa:aa:aa:0d:fe:aa up type macvlan")
        mesh.sh(name, "ip address add 10.13.0.1/16 dev anygw metric 10")
        for each in "br-lan", "anygw":
            mesh[name].namespace.set(f"ipv4/conf/{each}/arp_ignore", 1)
        mesh.babeld(name, "redistribute ip 0.0.0.0/0 eq 0 proto 4")
    mesh.sh("c", "ip link set ap master br-lan")
    mesh.sh(household, "ip link set eth0 mtu 1400; ip a add 10.13.4.2/16 dev eth0; ip r add default via 10.13.0.1")
    usual_cases(mesh, uplink(mesh), household, "10.13.4.2", "10.13.0.0/16", 32)


@setup(14)
def berlin(mesh):
    """BIRD's Babel with source-specific IPv6: the only default route is `from` the mesh's public prefix."""
    diamond(mesh)
    internet, household = uplink6(mesh), mesh.host("c", "lan", "2001:bf7:0:401::1/64", "2001:bf7:0:401::2/64")
    for name, number in NUMBERS.items():
        mesh.sh(name, f"ip address add 2001:bf7:0:{number}00::1/128 dev lo")
        default = "route ::/0 from 2001:bf7::/32 via 2001:db8::1;" * (name == "g")
        mesh.bird(
            name,
            f"""router id 0.0.0.{number}; ipv6 sadr table six; protocol device {{}}
            protocol static {{ ipv6 sadr; route 2001:bf7:0:{number}00::/56 from ::/0 unreachable; {default} }}
            protocol kernel {{ ipv6 sadr {{ export all; }}; }}
            protocol babel {{ ipv6 sadr {{ export all; }};
              interface "to-r" {{ hello interval 1 s; rxcost 500; }};
              interface "to-*" {{ hello interval 1 s; rxcost {500 if name == "r" else 96}; }}; }}""",
        )
    usual_cases(mesh, internet, household, "2001:bf7:0:401::2", "2001:bf7::/48", 64, SERVER6)


@setup(12)
def sudomesh(mesh):
    """babeld fills a table of its own, a private LAN is behind NAT, and the next radio is a router with no relay."""
    mesh.link("g", "l", 20), mesh.link("l", "r", 20), mesh.link("r", "c", 20), mesh.link("l", "d", 20)
    mesh.without_relay.add("r")
    internet = uplink(mesh)
    beyond = mesh.host("c", "lan", "100.64.4.1/26", "100.64.4.2/26")
    private = mesh.host("d", "lan", "172.30.0.1/24", "172.30.0.2/24")
    masquerade(mesh, "d", "ip saddr 172.30.0.0/24")
    for name, number in (NUMBERS | {"d": 5}).items():
        mesh.sh(name, "ip rule add pref 100 lookup main suppress_prefixlength 0; ip rule add pref 200 lookup 20")
        for interface in mesh[name].interfaces:
            mesh.sh(name, f"ip address add 100.64.0.{number}/32 dev {interface}")
        announced = "redistribute local ip 100.64.0.0/24\nredistribute ip 100.64.0.0/10\nredistribute proto 4"
        mesh.babeld(name, f"export-table 20\nimport-table 254\nimport-table 255\n{announced}")
    mesh.gate("g", "100.64.0.0/16", 26)
    mesh.gate("d", "172.30.0.0/24", 24, 'uploads_to = "100.64.0.1"')
    mesh.cases += [
        Case("past the extender", "g", mesh["g"].namespace, beyond, "100.64.4.2"),
        Case("upload through NAT", "d", private, internet, SERVER, "172.30.0.2"),
        Case("download past the extender", "g", internet, beyond, "100.64.4.2", is_download=True),
        Case("gated upload through NAT", "d", private, internet, SERVER, is_download=True),
    ]


@setup(12)
def gluon(mesh):
    """IPv6 only, over VXLAN. Clients roam within one /64, by host routes, and every node has one next-node address."""
    diamond(mesh, listed=False)
    internet = uplink6(mesh)
    for number, (a, b, mbps) in enumerate(DIAMOND):
        for here, there in (a, b), (b, a):
            mesh.sh(
                here, f"ip link add vx-{there} up type vxlan id {number} group ff02::15c dev to-{there} dstport 4789"
            )
            mesh.list(here, f"vx-{there}", mbps * 0.95)
    for name, number in NUMBERS.items():
        household = mesh.host(name, "client", "2a06:8187:0:2::1/64", f"2a06:8187:0:2::{number}0/64")
        mesh.sh(name, f"ip address add 2a06:8187:0:1::{number}/128 dev lo")
        mesh.sh(name, f"ip route add 2a06:8187:0:2::{number}0/128 dev client proto static")
        slow = SLOW_R[name].replace("to-", "vx-")
        mesh.babeld(name, f"{slow}\nredistribute local ip 2a06:8187:0:1::/64\nredistribute proto 4")
    mesh.sh("g", "ip -6 route replace default via 2001:db8::1 proto static")
    usual_cases(mesh, internet, household, "2a06:8187:0:2::40", "2a06:8187:0:2::/64", 128, SERVER6)


@setup(1)
def stuttgart(mesh):
    """The mesh's default route is in a table that only `iif` rules select, with `unreachable` after it."""
    diamond(mesh, "10.190.0.{}/32")
    internet, household = uplink(mesh, table="43"), mesh.host("c", "lan", "10.190.4.1/24", "10.190.4.2/24")
    gateway = "10.190.0.{}"
    for name in NUMBERS:
        mesh.sh(name, "ip rule add pref 7000 lookup 42; ip route add unreachable default table 44")
        for interface in *mesh[name].interfaces, "lan":
            mesh.sh(name, f"ip rule add pref 10000 iif {interface} lookup 43")
            mesh.sh(name, f"ip rule add pref 10010 iif {interface} lookup 44")
    mesh.sh("c", "ip route add 10.190.4.0/24 dev lan table 42")
    route(mesh, "glc", "10.190.4.0/24", gateway, 42), route(mesh, "clg", "10.190.0.1", gateway, 42)
    route(mesh, "crg", "default", gateway, 43)
    usual_cases(mesh, internet, household, "10.190.4.2", "10.190.0.0/16", 24)
    mesh.gate("c", "10.190.4.0/24", 24, 'uploads_to = "10.190.0.1"')
    mesh.cases.append(Case("gated upload", "c", household, internet, SERVER, is_download=True))


@setup(1)
def toronto(mesh):
    """Households' traffic crosses the mesh inside a tunnel to the exit. Its table has throw routes for the mesh."""
    diamond(mesh, "192.168.0.{}/32")
    internet, household = uplink(mesh), mesh.host("c", "lan", "172.16.4.1/24", "172.16.4.2/24")
    route(mesh, "glc", "192.168.0.4", "192.168.0.{}"), route(mesh, "clg", "192.168.0.1", "192.168.0.{}")
    for name, here, there in ("g", 1, 4), ("c", 4, 1):
        mesh.sh(
            name,
            f"""ip link add exit up mtu 1450 type vxlan id 9 remote 192.168.0.{there} dstport 22999
            ip address add 10.1.0.{here}/24 dev exit""",
        )
    mesh.sh("g", "ip route add 172.16.4.0/24 via 10.1.0.4")
    mesh.sh("c", "ip rule add iif lan lookup 11; ip r add default via 10.1.0.1 table 11")
    mesh.sh("c", "ip route add throw 192.168.0.0/16 table 11")
    usual_cases(mesh, internet, household, "172.16.4.2", "172.16.0.0/16", 24)
    mesh.cases[2] = Case("thrown to the mesh", "c", household, mesh["g"].namespace, "192.168.0.1", "172.16.4.2")


@setup(1)
def mwan3(mesh):
    """A gateway with two uplinks. Marks choose between them, and two more select `blackhole` and `unreachable`."""
    diamond(mesh, "10.0.0.{}/32")
    internet, household = uplink(mesh), mesh.host("c", "lan", "10.0.4.1/24", "10.0.4.2/24")
    mesh.host("g", "wan2", "198.51.100.2/24", "198.51.100.1/24")
    route(mesh, "glc", "10.0.4.0/24", "10.0.0.{}"), route(mesh, "glc", "10.0.0.4", "10.0.0.{}")
    route(mesh, "clg", "default", "10.0.0.{}")
    mesh.sh(
        "g",
        """ip route add default via 192.0.2.1 table 1; ip route add default via 198.51.100.1 table 2
        ip rule add pref 2001 fwmark 0x100/0x3f00 lookup 1; ip rule add pref 2002 fwmark 0x200/0x3f00 lookup 2
        ip rule add pref 2061 fwmark 0x3d00/0x3f00 blackhole; ip rule add pref 2062 fwmark 0x3e00/0x3f00 unreachable
        nft 'table ip mwan3 { chain in { type filter hook prerouting priority mangle
          meta mark set 0x100; ip daddr 10.0.0.0/8 meta mark set 0x3f00; }; }'""",
    )
    usual_cases(mesh, internet, household, "10.0.4.2", "10.0.0.0/16", 24)


if __name__ == "__main__":
    for name in sys.argv[1:] or SETUPS:
        build, settle_s = SETUPS[name]
        print(name, flush=True)
        with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
            build(mesh := Mesh(stack, Path(folder)))
            run(mesh, settle_s)
