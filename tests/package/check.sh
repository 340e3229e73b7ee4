#!/bin/bash
# Runs as root inside the machine that run.sh boots, which has systemd, but no compiler and no network.
# It installs the packages as docs/install.md says, and gives the relay a neighbour in a network namespace.
set -euo pipefail
trap 'echo "package: FAILED at line $LINENO: $BASH_COMMAND"; journalctl -n 60 -u "airfare*" -u ridge | cat' ERR
set -o errtrace
export DEBIAN_FRONTEND=noninteractive NO_COLOR=1 SYSTEMD_PAGER=
API=http://127.0.0.1:7400

step() { echo "== [$SECONDS s] $*"; }
fails() { ! "$@"; }
says() { # PATTERN COMMAND...: whether or not the command succeeds
    local output
    output=$("${@:2}" 2>&1 || true)
    grep -qE -- "$1" <<< "$output"
}
soon() { # An emulated processor is slow, but the limit stays well under the five minutes that a lost disk may cost.
    local give_up=$((SECONDS + 120))
    until "$@"; do
        [ $SECONDS -lt $give_up ] || { "${@:3}"; return 1; }
        sleep 1
    done
}
install() { apt-get install -qq --no-install-recommends --allow-downgrades "$@" | grep -E "^(Setting up|To make)"; }
stream_is_shaped() {
    soon says '"cap":1000.*"state":"active","kbps":1000' curl -s $API/v1/streams/film
    soon says "class htb af:" tc class show dev mesh0
    soon says 5004 nft list table inet airfare
}

step "a machine with no compiler and no network: $(dpkg --print-architecture), Linux $(uname -r)"
fails command -v cc
[ -z "$(ip route)" ]
systemctl disable --quiet --now babeld

step "install"
install /mnt/this/airfare_*.deb
version=$(dpkg-query -Wf '${Version}' airfare)
says "^airfare $version$" airfare --version
fails systemctl is-active --quiet airfare
fails says 'airfare_(lab|map|video)|numpy' dpkg -L airfare

step "a neighbour on a wire"
ip netns add ridge
ip link add mesh0 type veth peer name mesh0 netns ridge
ip address add 10.0.0.1/24 dev mesh0
ip link set mesh0 up
ip -n ridge address add 10.0.0.2/24 dev mesh0
ip -n ridge address add 10.2.0.1/32 dev lo
ip -n ridge link set mesh0 up
ip -n ridge link set lo up
ip route add 10.2.0.0/24 via 10.0.0.2

step "keygen and setup, under a strict umask"
(umask 077 && airfare keygen && printf 'mill\nmesh0:mbps=20\ny\n' | airfare setup --enforce)
airfare setup --config /root/ridge/relay.toml --data-dir /root/ridge/data --key /etc/airfare/mesh.key \
    --name ridge --interface mesh0:mbps=20 --new
cp -a /usr/lib/airfare /root/ridge/airfare # so that the neighbour stays at this version
systemd-run --quiet --unit ridge --property NetworkNamespacePath=/run/netns/ridge \
    /root/ridge/airfare/bin/python -m airfare relay --config /root/ridge/relay.toml
systemctl is-enabled --quiet airfare
soon says '^ok$' curl -s $API/healthz
[ "$(stat -c %U "/proc/$(systemctl show -P MainPID airfare)")" = airfare ]
says "airfare_build_info\{version=\"$version\"\} 1" curl -s $API/metrics

step "a stream is admitted and shaped"
soon says "is active" airfare stream start film --to 10.2.0.1 --port 5004
airfare stream cap film 1000
systemd-run --quiet --unit sender --property Restart=always --property RestartSec=2 \
    curl -sN $API/v1/streams/film/grants
stream_is_shaped
says "no route" airfare stream start typo --to 10.3.0.1
fails says "the kernel refuses" journalctl -u airfare # An old kernel is stricter with a program that is not root's.

step "doctor"
airfare doctor
chmod 600 /etc/airfare/mesh.key
says "^fail +key" airfare doctor
chmod 640 /etc/airfare/mesh.key
systemctl reload airfare

step "the gate"
printf '[[gate.households]]\nprefix = "10.2.0.0/16"\nlength = 24\n' >> /etc/airfare/relay.toml
systemctl enable --quiet --now airfare-gate
soon says afh_up ip link
says 2147483647 cat /proc/sys/net/ipv4/ping_group_range

step "a household's plan, by a reload"
relay=$(systemctl show -P MainPID airfare)
printf 'name,prefixes,ceiling,weight\nRidge Farm,10.2.0.0/24,1,\n' > /etc/airfare/households.csv
printf '[households]\nfile = "households.csv"\n' >> /etc/airfare/relay.toml
systemctl reload airfare
classes_after_a_packet() { head -c 1000 /dev/zero > /dev/udp/10.2.0.1/9 && tc class show dev afh_down; }
soon says "ceil 1045Kbit" classes_after_a_packet
says "fq_codel .* parent afa:" tc qdisc show dev afh_down
says "^Ridge Farm .* is being sent" airfare why "ridge farm"
echo "Typo,10.2.1,," >> /etc/airfare/households.csv
fails systemctl reload airfare
soon says "line 3" curl -s $API/v1/settings
sed -i /Typo/d /etc/airfare/households.csv
systemctl reload airfare
[ "$(systemctl show -P MainPID airfare)" = "$relay" ]

step "the origin and the map"
install /mnt/this/airfare-{origin,map}_*.deb
[ "$(stat -c %a /etc/airfare/{origin,map}.env | uniq)" = 600 ]
mkdir /srv/airfare
systemctl enable --quiet --now airfare-origin airfare-map
soon says '<html' curl -s http://127.0.0.1:7480/
soon says '<html' curl -s http://127.0.0.1:7470/
soon says '"mill"' cat /var/lib/airfare-map/relays.json
says libvmaf "$(find /usr/lib/airfare -name 'ffmpeg-linux*')" -filters

step "upgrade"
chmod 644 /etc/airfare/{origin,map}.env # as release 1.0.0 left them
install /mnt/next/*.deb
[ -z "$(find /etc/airfare -name '*.env' -perm /004)" ]
next=$(dpkg-query -Wf '${Version}' airfare)
[ "$next" != "$version" ]
soon says "\"version\":\"$next\"" curl -s $API/v1/status
stream_is_shaped
soon says '<html' curl -s http://127.0.0.1:7480/

step "roll back"
install /mnt/this/*.deb
soon says "\"version\":\"$version\"" curl -s $API/v1/status
stream_is_shaped
[ -z "$(dpkg --verify airfare airfare-origin airfare-map)" ]

step "remove, and install again"
apt-get remove -qq airfare > /dev/null
for unit in airfare airfare-gate airfare-origin airfare-map; do fails systemctl is-active --quiet $unit; done
fails says "af:" tc qdisc show dev mesh0
fails says airfare nft list tables
[ ! -e /usr/lib/airfare ]
install /mnt/this/airfare_*.deb
stream_is_shaped
install /mnt/this/*.deb
for unit in airfare-origin airfare-map; do systemctl is-active --quiet $unit; done

step "purge"
rm /etc/airfare/households.csv # It is the operator's own, so a purge leaves it.
apt-get purge -qq airfare airfare-origin airfare-map > /dev/null
left=$(find /etc /usr /var/lib -name '*airfare*' -not -path '/var/lib/systemd/*')
echo "$left"
[ -z "$left" ]

step "package: passed"
