#!/bin/bash
# Usage: site-load.sh EMPTY_DIRECTORY SITE_COUNT...
# Measures two registry nodes of three while site leaders download over emulated uplinks, and prints one line for
# each SITE_COUNT. Requires root, iproute2, and wisp and wisp-lab on PATH.
#
# Each node has NODE_CORES cores to itself. Their busy time includes the kernel's transmission, timers and receive
# processing. The clients, the emulated links and the gateways run on the other cores, except the tag reader's.
set -euo pipefail
if [ $$ != 1 ]; then # All processes, mounts and interfaces end with these namespaces.
	exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
fi
cd "$1"
node_cores=${NODE_CORES:-4} warmup_seconds=${WARMUP_SECONDS:-20} measured_seconds=${MEASURED_SECONDS:-15}
reader_core=$((2 * node_cores)) last_core=$(($(nproc) - 1))
shard_count=$((last_core - reader_core))
taskset -cp $((reader_core + 1))-$last_core $$ > /dev/null

mount -t tmpfs tmpfs /run
ip link add switch up type bridge
ip address add 192.0.2.100/24 dev switch
wisp registry init --output-dir cluster --node n1=192.0.2.1:7443 --node n2=192.0.2.2:7443 --node n3=192.0.2.3:7443 > /dev/null
for index in 1 2 3; do
	masks[index]=$(printf %x $(((2 ** node_cores - 1) << (index - 1) % 2 * node_cores)))
	ip netns add n$index
	ip link add port$index up master switch type veth peer name lan0 netns n$index
	ip -n n$index -batch - <<< "address add 192.0.2.$index/24 dev lan0"$'\nlink set lan0 up\nlink set lo up'
	GOMAXPROCS=$node_cores ip netns exec n$index nice -n -10 wisp-lab fleet gateway 192.0.2.$index:7460 2> gateway$index.log &
	ip netns exec n$index taskset "${masks[index]}" wisp registry serve --config cluster/n$index/config.toml --data-dir n$index 2> n$index.log &
	pids[index]=$!
done

flags=(--registry 'https://192.0.2.1:7443,https://192.0.2.2:7443' --ca-file cluster/ca.pem --token-file cluster/admin-token)
content_bytes=$(((warmup_seconds + measured_seconds) * 1000000))
mkdir rootfs
head -c $content_bytes /dev/urandom | split -b 4000000 - rootfs/
wisp push rootfs:rootfs lab/app:load "${flags[@]}" > push.log 2>&1
load=(wisp-lab load lab/app:load "${flags[@]}" --content-bytes "$content_bytes")
"${load[@]}" --clients 8 > /dev/null
disown "${pids[3]}"
kill -KILL "${pids[3]}"
"${load[@]}" --clients 8 > /dev/null
load+=(--warmup "${warmup_seconds}s" --duration "${measured_seconds}s")

# read_ticks prints the clock ticks since boot, of the two processes, and in which the nodes' and the lab's cores were idle.
read_ticks() {
	awk -v reader=$reader_core 'FILENAME ~ /uptime/ {now = 100 * $1} FILENAME ~ /[0-9]/ {process += $14 + $15}
		/^cpu[0-9]/ {core = substr($1, 4) + 0; if (core != reader) idle[core > reader] += $5 + $6}
		END {printf "%d %d %d %d\n", now, process, idle[0], idle[1]}' /proc/uptime /proc/stat "/proc/${pids[1]}/stat" "/proc/${pids[2]}/stat"
}

# steer_packets makes a node process the packets of each tunnel on one of its own cores, like a network card's queue.
steer_packets() {
	for index in 1 2; do
		for ((tunnel = 0; tunnel < shard_count; tunnel++)); do
			printf 'echo %x > /sys/class/net/wisplab%d/queues/rx-0/rps_cpus\n' $((1 << (index - 1) * node_cores + tunnel % node_cores)) $tunnel
		done | ip netns exec n$index sh -e
	done
}

print_summary() {
	python3 - "$@" <<- 'EOF'
		import glob, json, sys
		node_cores, lab_cores, *ticks = map(int, " ".join(sys.argv[1:]).split())
		elapsed, process, node_idle, lab_idle = (final - initial for initial, final in zip(ticks[:4], ticks[4:]))
		rates = sorted(rate for path in glob.glob("shard*.json") for rate in json.load(open(path)).get("client_mbps", []))
		gigabits, busy_cores = sum(rates) / 1000, node_cores - node_idle / elapsed
		print(f"{len(rates)} sites: {gigabits:.2f} Gbit/s; {busy_cores:.2f} busy cores ({process / elapsed:.2f} in the processes),",
		      f"{busy_cores / gigabits:.2f} for each Gbit/s; Mbit/s of a site, p1/p10/p50/p99:", *(f"{rates[len(rates) * p // 100]:.2f}" for p in (1, 10, 50, 99)),
		      f"; tag reads in ms: {json.load(open('reader.json'))['tag_read_ms']}; lab: {lab_cores - lab_idle / elapsed:.1f} of {lab_cores} cores")
	EOF
}

subnet_count=0
for site_count in "${@:2}"; do
	taskset -c $reader_core "${load[@]}" --clients 0 > reader.json &
	clients=($!)
	for ((shard = 0; shard < shard_count; shard++)); do
		client_count=$(((site_count + shard) / shard_count))
		GOMAXPROCS=1 "${load[@]}" --clients $client_count --gateway-port 7460 --skip-subnets $subnet_count > shard$shard.json &
		clients+=($!) subnet_count=$((subnet_count + client_count))
	done
	(sleep 5 && steer_packets) &
	clients+=($!)
	sleep "$warmup_seconds"
	initial_ticks=$(read_ticks)
	sleep "$measured_seconds"
	final_ticks=$(read_ticks)
	for pid in "${clients[@]}"; do
		wait "$pid"
	done
	print_summary $((2 * node_cores)) $shard_count "$initial_ticks" "$final_ticks"
done
