#!/bin/sh
# Usage: generate.sh OLD_BIN_DIRECTORY NEW_BIN_DIRECTORY
# The old directory has zstd 1.5.4 and lz4 1.9.4, and the new one zstd 1.5.7 and lz4 1.10.0.
set -e
head -c 6000 ../../testdata/amd64.base >plain
head -c 3000 ../../delta.go >>plain
"$1/zstd" -3 -c plain >zstd1.5.4-3.frame
"$2/zstd" -3 -c plain >zstd1.5.7-3.frame
"$2/zstd" -5 -c plain >zstd1.5.7-5.frame
"$2/zstd" -19 -c plain >zstd1.5.7-19.frame
"$1/lz4" -1 -c plain >lz4-1.9.4-1.frame
"$1/lz4" -3 -c plain >lz4-1.9.4-3.frame
"$2/lz4" -2 -c plain >lz4-1.10-2.frame
rm plain
