#!/bin/bash
# Runs benchmarks of internal/lab/sitefault side by side, each with several seeds, and prints a summary of every metric.
#   go test -c -o bin/sitefault.test ./internal/lab/sitefault
#   sudo [JOBS=N] scripts/measure-site.sh bin/sitefault.test bin/wisp SEED_COUNT [BENCHMARK...]
set -euo pipefail
test_binary=$1 wisp=$(realpath "$2") seed_count=$3
shift 3
if [ $# -eq 0 ]; then
	set -- FrequentBuilds Failure/{leader_paused,leader_off,holders_off,leader_and_holders_off,leader_partitioned_then_off} \
		UnreachableLeader/{idle,downloading} UplinkOutage Repair SupersededBuild/{independent,shared} \
		{SmallUpdateDuringALargeOne,FourTags}/{6,5000,40000,200000}_bytes
fi

for name; do
	for seed in $(seq "$seed_count"); do
		echo "-test.bench=^Benchmark${name/\//\$/^}\$ -link-seed=$seed"
	done
done | xargs -L 1 -P "${JOBS:-$(nproc)}" "$test_binary" -test.run='^$' -test.benchtime=1x -test.v -wisp="$wisp" | tee >(cat >&2) |
	awk '$4 == "ns/op" { for (field = 5; field < NF; field += 2) print $1 ":" $(field + 1), $field }' | sort -k1,1 -k2,2g |
	awk '{ values[$1, ++counts[$1]] = $2 }
		END { for (key in counts) print key, "runs", counts[key], "min", values[key, 1], "median", values[key, int(counts[key] / 2) + 1], "max", values[key, counts[key]] }' | sort
