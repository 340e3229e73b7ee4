#!/bin/bash
# Makes the disk image of a small Debian 12 machine, with systemd and with no compiler, in build/machines/ARCH.
# The machine finishes its own installation under QEMU, so this works for a processor other than the host's.
#
#   tests/package/machine.sh arm64
set -euo pipefail

arch=$1
here=$(realpath "$(dirname "$0")")
machine=$here/../../build/machines/$arch
root=$machine/root
packages=systemd,systemd-sysv,dbus,udev,kmod,python3,iproute2,nftables,babeld,curl,adduser,linux-image-cloud-$arch

rm -rf "$machine"
mkdir -p "$root"
debootstrap --foreign --arch "$arch" --variant minbase --include "$packages" bookworm "$root" > "$machine/debootstrap.log"
dpkg-deb --fsys-tarfile "$root"/var/cache/apt/archives/linux-image-[0-9]*.deb |
    tar --extract --wildcards --to-stdout './boot/vmlinuz-*' > "$machine/kernel"

cat > "$root/first-boot" <<'END'
#!/bin/sh
export PATH=/usr/sbin:/usr/bin:/sbin:/bin INITRD=No
/debootstrap/debootstrap --second-stage && apt-get clean && echo "machine: installed"
mount -t proc proc /proc
sync
echo o > /proc/sysrq-trigger
sleep 60
END
chmod +x "$root/first-boot"

# At every later boot, systemd runs the script on the second disk and then powers off.
mkdir -p "$root/etc/systemd/system/multi-user.target.wants"
cat > "$root/etc/systemd/system/check.service" <<'END'
[Unit]
After=multi-user.target
SuccessAction=poweroff
FailureAction=poweroff

[Service]
ExecStartPre=mount -o ro LABEL=check /mnt
ExecStart=/mnt/check.sh
StandardOutput=tty
TTYPath=/dev/console
END
ln -s ../check.service "$root/etc/systemd/system/multi-user.target.wants/"

mke2fs -q -t ext4 -L root -d "$root" "$machine/unfinished.img" 3G
rm -r "$root"
"$here/boot.sh" "$arch" "$machine/unfinished.img" init=/first-boot > "$machine/first-boot.log"
grep -q "machine: installed" "$machine/first-boot.log"
mv "$machine/unfinished.img" "$machine/disk.img"
