#!/bin/bash
# Usage: local-fleet.sh FLEET_FILE OCI_LAYOUT OUTPUT_DIRECTORY
# Runs a fleet, its core nodes and its edges on this machine, in new namespaces and with all state in memory. OUTPUT_DIRECTORY
# receives report.json, table.txt, logs/ and profiles/. Requires root, iproute2, containerd, and wisp and wisp-lab on PATH.
#
# CORE_COUNT (3) core nodes and EDGE_COUNT (2) edges are in three zones. CORE_CPUS, EDGE_CPUS and LAB_CPUS are lists for taskset
# (all cores). CORE_THREADS and EDGE_THREADS are the GOMAXPROCS of each node (4 and 2). The fault kill-node sends SIGKILL.
set -euo pipefail
if [ $$ != 1 ]; then # All processes, mounts and interfaces end with these namespaces.
	exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
fi
trap 'exit 1' INT TERM
mkdir -p "$3/logs"
fleet_file=$(realpath "$1") layout=$(realpath "$2") output_directory=$(realpath "$3")
core_count=${CORE_COUNT:-3} edge_count=${EDGE_COUNT:-2} all_cpus=$(taskset -cp $$ | sed 's/.*: //')
emulated_shard_count=$(sed -n 's/^emulated_shards = //p' "$fleet_file")
shard_count=$((${emulated_shard_count:-0} + 1))

mount -t tmpfs tmpfs /run
mkdir /run/fleet
cd /run/fleet
ip link set lo up
ip link add switch up type bridge
ip address add 192.0.2.200/24 dev switch

names=() init_flags=() core_endpoints=() edge_endpoints=()
for ((index = 1; index <= core_count + edge_count; index++)); do
	if ((index <= core_count)); then
		name=node$index cpus=${CORE_CPUS:-$all_cpus} thread_count=${CORE_THREADS:-4}
		core_endpoints+=("https://192.0.2.$index:7443")
	else
		name=edge$((index - core_count)) cpus=${EDGE_CPUS:-$all_cpus} thread_count=${EDGE_THREADS:-2}
		edge_endpoints+=("https://192.0.2.$index:7443") init_flags+=(--role "$name=edge")
	fi
	zone=zone$(((index - 1) % 3 + 1))
	names+=("$name") init_flags+=(--node "$name=192.0.2.$index:7443" --zone "$name=$zone")
	echo "$name" | tee "$name.targets" >> "$zone.targets"
	ip netns add "$name"
	ip link add "port$index" up master switch type veth peer name lan0 netns "$name"
	ip -n "$name" -batch - <<< "address add 192.0.2.$index/24 dev lan0"$'\nlink set lan0 up\nlink set lo up'
	ip netns exec "$name" taskset -c "${LAB_CPUS:-$all_cpus}" wisp-lab fleet gateway "192.0.2.$index:7460" 2> "$output_directory/logs/$name-gateway.log" &
	ip netns exec "$name" wisp-lab fleet monitor "192.0.2.$index:7462" "$name.socket" &
	cat > "start-$name" <<- EOF
		GOMAXPROCS=$thread_count ip netns exec $name taskset -c $cpus wisp registry serve --config cluster/$name/config.toml --data-dir $name \
			--marker-dir markers --debug-socket $name.socket >> "$output_directory/logs/$name.log" 2>&1 &
		echo \$! > $name.pid
	EOF
done
mkdir markers
wisp registry init --output-dir cluster "${init_flags[@]}" > /dev/null
for name in "${names[@]}"; do
	sh "start-$name"
	timeout 60 ip netns exec "$name" sh -c 'until ss -Hltn sport = 7460 | grep -q .; do sleep 0.1; done' # A shard dials each gateway only once.
done

join_words() { tr ' ' , <<< "$*"; }
flags=(--registry "$(join_words "${core_endpoints[@]}")" --edges "$(join_words "${edge_endpoints[@]}")" --ca-file "$PWD/cluster/ca.pem"
	--token-file cluster/admin-token --controller 192.0.2.200:7461 --shards "$shard_count" --work-dir "$PWD")
taskset -cp "${LAB_CPUS:-$all_cpus}" $$ > /dev/null
for ((index = 0; index < shard_count; index++)); do
	wisp-lab fleet shard "$fleet_file" --index $index --keep "${flags[@]}" > "$output_directory/logs/shard$index.log" 2>&1 &
done
trap 'cp wisp-lab-*/logs/* "$output_directory/logs" 2> /dev/null || true' EXIT
# shellcheck disable=SC2016 # The controller's shell expands the variables.
wisp-lab fleet controller "$fleet_file" "$layout" "${flags[@]}" --report "$output_directory/report.json" --profile-dir "$output_directory/profiles" \
	--kill-node 'for name in $(cat ${WISP_LAB_TARGET:-node1}.targets); do kill -KILL $(cat $name.pid); done' \
	--restart-node 'for name in $(cat ${WISP_LAB_TARGET:-node1}.targets); do sh start-$name; done' \
	2> "$output_directory/logs/controller.log" | tee "$output_directory/table.txt" || { tail "$output_directory/logs/controller.log" >&2 && exit 1; }
