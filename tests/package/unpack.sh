#!/bin/bash
# Builds the packages of release 3.0.0, with that release's own script and pinned libraries, and those of this version.
# Unpacks each version's `airfare` in build/upgrade/VERSION, for tests/outside/old_packages.py.
set -euo pipefail

cd "$(dirname "$0")/../.."
arch=$(dpkg --print-architecture)
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

unpack() { # SOURCE
    local debs folder
    debs=$(mktemp -d -p "$work")
    "$1/packaging/debian/build.sh" "$arch" "$debs"
    folder=build/upgrade/$(dpkg-deb --field "$debs"/airfare_*.deb Version)
    rm -rf "$folder"
    mkdir -p "$folder"
    dpkg-deb --extract "$debs"/airfare_*.deb "$folder"
}

if [ ! -e build/upgrade/3.0.0 ]; then
    git archive --prefix old/ 017e4e53 | tar --extract --directory "$work"
    ln -s "$PWD/.venv" "$work/old/.venv"
    unpack "$work/old"
fi
unpack .
