#!/bin/bash
# Builds this version's packages and those of a made-up next version, and runs check.sh on them in a Debian 12 machine
# under QEMU. The first run makes that machine, which takes about ten minutes. Each run starts from a fresh copy of it.
#
#   tests/package/run.sh arm64
set -euo pipefail

arch=$1
cd "$(dirname "$0")/../.."
machine=build/machines/$arch
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

[ -e "$machine/disk.img" ] || tests/package/machine.sh "$arch"
packaging/debian/build.sh "$arch" "$work/disk/this"
.venv/bin/python -m tests.releases.next_version "$work/next"
"$work/next/packaging/debian/build.sh" "$arch" "$work/disk/next"
cp tests/package/check.sh "$work/disk"
mke2fs -q -t ext4 -L check -d "$work/disk" "$work/check.img" 500M > /dev/null

tests/package/boot.sh "$arch" "$machine/disk.img" "systemd.show_status=no systemd.getty_auto=no" -snapshot \
    -drive "file=$work/check.img,format=raw,if=virtio" | tee "$machine/check.log"
grep -q "package: passed" "$machine/check.log"
