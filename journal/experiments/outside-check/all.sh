#!/bin/bash
# The whole check, as root on 32 quiet cores, in about 20 minutes: all.sh CHECKOUT OLD_CHECKOUT FOLDER SEED
# CHECKOUT needs `make setup snmpd`. FILMS may name a folder with a DASH title `talk` of 200 s.
# Each part writes FOLDER/PART.log, which ends with its exit status.
here=$(dirname "$(realpath "$0")") old=$(realpath "$2") out=$3 seed=$4
cd "$1"; mkdir -p "$out"; export PYTHONPATH=$PWD/src:$PWD; python=$PWD/.venv/bin/python
part() { taskset -c "$2" "${@:3}" > "$out/$1.log" 2>&1; echo "exit $? at $(date +%T)" >> "$out/$1.log"; }
load() { part "$1" "$2" bash -c "$python $here/load.py $out/$1 --seed $seed ${*:3} && $python $here/check.py $out/$1"; }
disks=$(mktemp -d /dev/shm/airfare-check-XXXX) # A thousand relays would wait for each other's syncs on one disk.
outside() { part "$1" "$2" "$python" -m tests.outside --seed "$seed" --folder "$disks/$1" "${@:3}"; mv "$disks/$1" "$out"; }
played() { until [ -e "$disks/$1"/*/record.json ] || grep -q '^exit' "$out/$1.log"; do sleep 1; done; }

load gateway 0-3 --hubs 8 --village 2 --streams 3000 --rate 40 --ramp 120 --library 0.15 --calm 630 \
    --faults metrics:5,gateway_crash,gateway_empty,gateway_old,gateway_image,gateway_pause,gateway_cut,four_hubs,blackout &
part deb-test 4-5 env -u PYTHONPATH make deb-test ARCHES=amd64 &
outside 1000-relays 6-31 peak-of-1000-relays &
sleep 5; played 1000-relays

outside 600-relays 12-31 peak-of-600-relays &
part box 6-7 "$python" "$here/box.py" "$out/box" "$old" &
load upgrade 8-11 --old "$old" --hubs 4 --village 2 --streams 1000 --rate 15 --ramp 80 --library 0.5 --calm 30 \
    --faults upgrade:25,old_docs:2,gateway_empty,blackout &
sleep 5; played 600-relays

part upgrade-test 12-17 env -u PYTHONPATH make upgrade-test ARGS="--seed $seed --folder $out/upgrade-test" &
(part successors 18-20 "$python" "$here/successors.py" "$out/successors" "$seed"
 part install 18-20 "$here/install.sh" "$PWD" "$out/install") &
[ -z "${FILMS:-}" ] || part meeting 21 "$python" "$here/box.py" "$out/meeting" "$old" meeting &
load linux-gateway 22-24 --linux --hubs 7 --village 1 --streams 1000 --rate 15 --ramp 50 --history 8000 --warm 8 \
    --after 20 --faults gateway_crash,gateway_empty,gateway_old,gateway_image,gateway_cut,blackout &
part small-meshes 25-31 "$python" -m tests.outside --seed "$seed" --folder "$out/small-meshes" \
    upgrade-from-3.0.0 rolling-upgrade shifting-hearing lost-disks bad-air second-client &
wait; rmdir "$disks"
