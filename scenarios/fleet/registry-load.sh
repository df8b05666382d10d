#!/bin/bash
# Usage: registry-load.sh EMPTY_DIRECTORY
# Loads three registry nodes of 4 cores each over loopback. Requires 32 cores, and wisp and wisp-lab on PATH.
# The nodes get 8,192 file descriptors, so that one process can exceed their connection limit.
set -eu
cd "$1"
trap 'kill $(jobs -p)' EXIT
mkdir rootfs
head -c 90000000 /dev/urandom | split -a 6 -b 500 - rootfs/ # 180,000 files
wisp registry init --output-dir cluster --node n0=127.0.0.1:7443 --node n1=127.0.0.1:7543 --node n2=127.0.0.1:7643 > /dev/null
for index in 0 1 2; do
	prlimit --nofile=8192 taskset -c $((4 * index))-$((4 * index + 3)) wisp registry serve --config cluster/n$index/config.toml --data-dir n$index 2> n$index.log &
	pids[index]=$!
done
flags=(--registry 'https://127.0.0.1:7443,https://127.0.0.1:7543,https://127.0.0.1:7643' --ca-file cluster/ca.pem --token-file cluster/admin-token)
wisp push rootfs:rootfs lab/app:load "${flags[@]}" > push.log 2>&1

run_load() {
	echo "$1: $(taskset -c 12-31 wisp-lab load lab/app:load "${flags[@]}" "${@:2}" 2>&1)"
	for pid in "${pids[@]}"; do
		echo -n " $(awk '/VmHWM/ {printf "peak RSS %d MiB", $2 / 1024}' "/proc/$pid/status"), CPU $(ps -o times= "$pid" | xargs) s;"
	done
	echo
}

# sum_metric PATTERN prints the sum of the matching series of the first two nodes.
sum_metric() {
	curl -s --noproxy '*' --cacert cluster/ca.pem -u "admin:$(cat cluster/admin-token)" 'https://127.0.0.1:{7443,7543}/metrics' |
		awk "/$1/"' {sum += $NF} END {print sum + 0}'
}

# run_downloads is run_load for 1,250 sites. It also prints how many tag reads were within each limit at the server.
run_downloads() {
	local -A initial_counts
	local limits=(0.01 0.025 0.05 .Inf)
	for limit in "${limits[@]}"; do
		initial_counts[$limit]=$(count_tag_reads "$limit")
	done
	run_load "$1" --clients 1250 --content-bytes 30000000 "${@:2}"
	echo -n ' tag reads within 10, 25 and 50 ms, and in total:'
	for limit in "${limits[@]}"; do
		echo -n " $(($(count_tag_reads "$limit") - ${initial_counts[$limit]}))"
	done
	echo
}

count_tag_reads() { sum_metric "_bucket.*resolve\".*le=\"$1\""; }

run_load manifests --clients 2400
kill -KILL "${pids[2]}"
unset 'pids[2]'
wisp tag get lab/app:load "${flags[@]}" > /dev/null # Waits for the election, if that node was the leader.
run_downloads 'one node down, unlimited clients'
run_downloads 'one node down, paced clients' --client-mbps 3.5
run_load overload --clients 19000
echo "$(sum_metric '_count.*code="(429|503)"') requests were refused"
