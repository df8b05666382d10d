#!/bin/sh
# Rebuilds the test executables. Afterwards, rewrite the golden streams with `go test -run Golden -update`.
set -eu
cd "$(dirname "$0")"
set -- -O2 -g "-ffile-prefix-map=$PWD=." -Wl,-z,max-page-size=4096 program.cc
x86_64-linux-gnu-g++ "$@" -fno-pie -no-pie -o amd64.base
x86_64-linux-gnu-g++ "$@" -fno-pie -no-pie -DEDITED -o amd64.target
aarch64-linux-gnu-g++ "$@" -o arm64.base
aarch64-linux-gnu-g++ "$@" -DEDITED -o arm64.target
chmod -x ./*.base ./*.target
