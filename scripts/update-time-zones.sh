#!/usr/bin/env bash
# Replaces the time zone database that nodes embed with that of Debian's current tzdata package, and prints its release.
set -euo pipefail
archive=$(realpath "$(dirname "$0")/../internal/registry/window/zoneinfo.zip")
directory=$(mktemp --directory)
trap 'rm -r "$directory"' EXIT
cd "$directory"

apt-get download -qq tzdata
dpkg-deb --extract tzdata_*.deb package
zic -b slim -d zones package/usr/share/zoneinfo/tzdata.zi
cd zones
python3 -m zipfile --create "$archive" ./*
head --lines 1 ../package/usr/share/zoneinfo/tzdata.zi
