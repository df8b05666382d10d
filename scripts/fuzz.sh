#!/bin/bash
# Runs fuzz targets with one worker each, and prints each target's result and execution count. See docs/internals/testing.md.
# Usage, from the repository root: fuzz.sh LOG_DIRECTORY [PACKAGE_DIRECTORY:TARGET]...
# The default is every target. FUZZ_TIME is the duration of each, and FUZZ_JOBS the number that run at once.
set -euo pipefail
export log_directory=${1:?usage: $0 LOG_DIRECTORY [PACKAGE_DIRECTORY:TARGET]...}
shift
mkdir -p "$log_directory"

list_targets() {
	grep -rEo --include='*_test.go' '^func Fuzz\w+' cmd internal | sed -E 's|/[^/]+:func |:|' | sort
}

run_target() {
	local log=$log_directory/${1//[\/:]/-}.log result=ok
	# Minimizing a new input takes up to a minute by default, during which the only worker does not fuzz.
	go test "./${1%:*}" -run '^$' -fuzz "^${1#*:}\$" -fuzztime "${FUZZ_TIME:-10m}" -fuzzminimizetime 10x -parallel 1 \
		&>"$log" || result=FAIL
	printf '%s\t%s\t%s\n' "$result" "$1" "$(grep -Eo 'execs: [0-9]+' "$log" | tail -1)"
	[[ $result == ok ]]
}
export -f run_target

# shellcheck disable=SC2016 # The inner shell expands the argument.
if (($#)); then printf '%s\n' "$@"; else list_targets; fi |
	xargs --max-args 1 --max-procs "${FUZZ_JOBS:-$(nproc)}" bash -c 'run_target "$0"'
