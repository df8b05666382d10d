#!/bin/bash
# Usage: site-load.sh EMPTY_DIRECTORY SITE_COUNT...
# Measures two registry nodes of three while site leaders download over emulated uplinks, and prints one line for
# each SITE_COUNT. Requires root, iproute2, and wisp and wisp-lab on PATH.
#
# Each node has NODE_CORES cores to itself. Their busy time includes the kernel's transmission, timers and receive
# processing. The clients, the emulated links and the gateways run on the other cores, except the tag reader's.
# With ROLE=edge, the only measured node is an edge, and the second one is its core node. All cores are between
# FIRST_CORE and LAST_CORE. LOAD_FLAGS are passed to the clients.
set -euo pipefail
if [ $$ != 1 ]; then # All processes, mounts and interfaces end with these namespaces.
	exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
fi
cd "$1"
node_cores=${NODE_CORES:-4} warmup_seconds=${WARMUP_SECONDS:-20} measured_seconds=${MEASURED_SECONDS:-15}
first_core=${FIRST_CORE:-0} last_core=${LAST_CORE:-$(($(nproc) - 1))} role=${ROLE:-core}
reader_core=$((first_core + 2 * node_cores))
shard_count=$((last_core - reader_core))
if [ "$role" = edge ]; then
	nodes=(1 2) measured_nodes=(1) endpoints=https://192.0.2.1:7443
else
	nodes=(1 2 3) measured_nodes=(1 2) endpoints=https://192.0.2.1:7443,https://192.0.2.2:7443
fi
taskset -cp $((reader_core + 1))-"$last_core" $$ > /dev/null

mount -t tmpfs tmpfs /run
ip link add switch up type bridge
ip address add 192.0.2.100/24 dev switch
for index in "${nodes[@]}"; do
	node_flags+=(--node "n$index=192.0.2.$index:7443")
done
wisp registry init --output-dir cluster "${node_flags[@]}" --role "n1=$role" > /dev/null
for index in "${nodes[@]}"; do
	masks[index]=$(printf %x $(((2 ** node_cores - 1) << first_core + (index - 1) % 2 * node_cores)))
	ip netns add "n$index"
	ip link add "port$index" up master switch type veth peer name lan0 netns "n$index"
	ip -n "n$index" -batch - <<< "address add 192.0.2.$index/24 dev lan0"$'\nlink set lan0 up\nlink set lo up'
	GOMAXPROCS=$((2 * node_cores)) ip netns exec "n$index" nice -n -10 wisp-lab fleet gateway "192.0.2.$index:7460" 2> "gateway$index.log" &
	ip netns exec "n$index" taskset "${masks[index]}" wisp registry serve --config "cluster/n$index/config.toml" --data-dir "n$index" 2> "n$index.log" &
	pids[index]=$!
done

flags=(--ca-file cluster/ca.pem --token-file cluster/admin-token)
content_bytes=$(((warmup_seconds + measured_seconds) * 1000000))
mkdir rootfs
head -c $content_bytes /dev/urandom | split -b 4000000 - rootfs/
wisp push rootfs:rootfs lab/app:load --registry https://192.0.2.2:7443 "${flags[@]}" > push.log 2>&1
load=(wisp-lab load lab/app:load --registry "$endpoints" "${flags[@]}" --content-bytes "$content_bytes")
"${load[@]}" --clients 8 > /dev/null
if [ "$role" = core ]; then
	disown "${pids[3]}"
	kill -KILL "${pids[3]}"
	"${load[@]}" --clients 8 > /dev/null
fi
load+=(--warmup "${warmup_seconds}s" --duration "${measured_seconds}s")

# read_counters prints one line of totals for the measured nodes: the clock ticks since boot, of the processes, and in which
# their cores and the lab's were idle; the datagrams that their kernels have dropped; and the TCP connections that they have accepted.
read_counters() {
	local files=(/proc/uptime /proc/stat)
	for index in "${measured_nodes[@]}"; do
		files+=("/proc/${pids[index]}/stat" "/proc/${pids[index]}/net/snmp")
	done
	awk -v first="$first_core" -v end=$((first_core + ${#measured_nodes[@]} * node_cores)) -v reader=$reader_core -v last="$last_core" '
		FILENAME ~ /uptime/ {now = 100 * $1} FILENAME ~ /[0-9].stat/ {process += $14 + $15}
		/^Udp: [0-9]/ {dropped += $6} /^Tcp: [0-9]/ {accepted += $7}
		/^cpu[0-9]/ {core = substr($1, 4) + 0; if (core >= first && core < end) node_idle += $5 + $6; if (core > reader && core <= last) lab_idle += $5 + $6}
		END {printf "%d %d %d %d %d %d\n", now, process, node_idle, lab_idle, dropped, accepted}' "${files[@]}"
}

# steer_packets makes a node process the packets of each tunnel on one of its own cores, like a network card's queue.
steer_packets() {
	for index in "${measured_nodes[@]}"; do
		for ((tunnel = 0; tunnel < shard_count; tunnel++)); do
			printf 'echo %x > /sys/class/net/wisplab%d/queues/rx-0/rps_cpus\n' $((1 << first_core + (index - 1) * node_cores + tunnel % node_cores)) $tunnel
		done | ip netns exec "n$index" sh -e
	done
}

print_summary() {
	python3 - "$@" <<- 'EOF'
		import glob, json, sys
		node_cores, lab_cores, *counters = map(int, " ".join(sys.argv[1:]).split())
		started, initial, final = counters[:6], counters[6:12], counters[12:]
		elapsed, process, node_idle, lab_idle = (final[index] - initial[index] for index in range(4))
		shards = [json.load(open(path)) for path in glob.glob("shard*.json")]
		def format_percentiles(key, *percents):
		    values = sorted(value for shard in shards for value in shard.get(key, []))
		    return " ".join(f"{values[len(values) * percent // 100]:.2f}" for percent in percents) if values else "none"
		gigabits, busy_cores = sum(shard["gigabits_per_second"] for shard in shards), node_cores - node_idle / elapsed
		print(f"{gigabits:.2f} Gbit/s; {busy_cores:.2f} busy cores ({process / elapsed:.2f} in the processes), {busy_cores / gigabits:.2f} for each Gbit/s;",
		      f"Mbit/s of a site, p1/p10/p50/p99: {format_percentiles('client_mbps', 1, 10, 50, 99)};",
		      f"seconds of a small update, p50/p99: {format_percentiles('small_update_seconds', 50, 99)};",
		      f"{sum(shard['tcp_client_count'] for shard in shards)} sites used TCP; {final[5] - started[5]} connections; {final[4] - started[4]} dropped reports;",
		      f"tag reads in ms: {json.load(open('reader.json'))['tag_read_ms']}; lab: {lab_cores - lab_idle / elapsed:.1f} of {lab_cores} cores")
	EOF
}

subnet_count=0
read -ra client_flags <<< "${LOAD_FLAGS:-}"
for site_count in "${@:2}"; do
	started_counters=$(read_counters)
	taskset -c $reader_core "${load[@]}" --clients 0 > reader.json &
	clients=($!)
	for ((shard = 0; shard < shard_count; shard++)); do
		client_count=$(((site_count + shard) / shard_count))
		GOMAXPROCS=1 "${load[@]}" "${client_flags[@]}" --clients $client_count --gateway-port 7460 --skip-subnets $subnet_count > shard$shard.json &
		clients+=($!) subnet_count=$((subnet_count + client_count))
	done
	(sleep 5 && steer_packets) &
	clients+=($!)
	sleep "$warmup_seconds"
	initial_counters=$(read_counters)
	sleep "$measured_seconds"
	final_counters=$(read_counters)
	for pid in "${clients[@]}"; do
		wait "$pid"
	done
	printf '%d sites: ' "$site_count"
	print_summary $((${#measured_nodes[@]} * node_cores)) $shard_count "$started_counters" "$initial_counters" "$final_counters"
done
