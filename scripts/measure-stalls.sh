#!/bin/bash
# Repeats four commands against the registry of the environment, each in its own loop, while the operator injects faults.
# Usage: measure-stalls.sh WISP SECONDS
# Prints one line for each call: its start as a Unix time, the command, its duration in milliseconds and its exit code.
set -euo pipefail
: "${2:?usage: $0 WISP SECONDS}"
wisp=$(realpath "$1") end_time=$((EPOCHSECONDS + $2))
cd "$(mktemp -d)"
trap 'chattr -R -f -i . || true; rm -rf "$PWD"' EXIT
export XDG_CACHE_HOME=$PWD/cache
mkdir image

get_tag() { "$wisp" tag get stalls:first; }
set_tag() { "$wisp" tag set stalls:latest stalls:copy; }
push_image() { head -c 1000000 /dev/urandom >image/data && "$wisp" push rootfs:image stalls:latest; }
pull_image() { "$wisp" pull stalls:latest --data-dir store; }

repeat_command() {
  while ((EPOCHSECONDS < end_time)); do
    local start_time=$EPOCHREALTIME exit_code=0
    "$1" >/dev/null 2>"$1.log" || { exit_code=$? && cat "$1.log" >&2; }
    echo "$start_time $1 $(((${EPOCHREALTIME/./} - ${start_time/./}) / 1000)) $exit_code"
    sleep 0.2
  done
}

push_image >/dev/null
"$wisp" tag set stalls:latest stalls:first >/dev/null
for command in get_tag set_tag push_image pull_image; do
  repeat_command "$command" &
done
wait
