#!/bin/bash
# Pushes new random files to the registry of the environment, pulls and compares them, and prints the seconds of both.
# Usage: measure-transfers.sh WISP MEGABYTES
set -euo pipefail
: "${2:?usage: $0 WISP MEGABYTES}"
wisp=$(realpath "$1") reference=transfer-$EPOCHSECONDS:latest
cd "$(mktemp -d)"
trap 'chattr -R -f -i . || true; rm -rf "$PWD"' EXIT
export XDG_CACHE_HOME=$PWD/cache
mkdir image
head -c "${2}MB" /dev/urandom | split -b 1MB - image/

TIMEFORMAT='push %1R'
time "$wisp" push rootfs:image "$reference" &>push.log || { cat push.log && exit 1; }
TIMEFORMAT='pull %1R'
time "$wisp" pull "$reference" --data-dir store &>pull.log || { cat pull.log && exit 1; }

"$wisp" export "$reference" copy --data-dir store >/dev/null
diff --recursive --brief image copy
