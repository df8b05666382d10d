#!/bin/bash
# Runs one image series through every command, checks the results, and prints time and memory. See docs/internals/large-images.md.
# Usage: measure-commands.sh WISP LAYOUT_DIRECTORY WORK_DIRECTORY [STAGE]...
# Requires root, e2fsprogs, iproute2, jq, GNU time and runc.
set -euo pipefail
: "${3:?usage: $0 WISP LAYOUT_DIRECTORY WORK_DIRECTORY [STAGE]...}"
# The namespaces remove every process, mount and traffic shaper when the script ends.
[[ $$ == 1 ]] || exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
wisp=$(realpath "$1") layout=$(realpath "$2")
mkdir -p "$3"
cd "$3"
shift 3
lan_mbps=${LAN_MBPS:-1000}
reference=app:stable
export GOMAXPROCS=4 XDG_CACHE_HOME=$PWD/cache
ip link set lo up

wait_until() { until "$@" &>/dev/null; do sleep 0.1; done; }
get_milliseconds() { date +%s%3N; }
get_memory_mib() { awk -v key="$1:" '$1 == key && $2 > peak { peak = $2 } END { printf "%d", peak / 1024 }' "${@:2}"; }
get_cpu_seconds() { awk '{ ticks += $14 + $15 } END { printf "%d", ticks / 100 }' "$@"; }
reset_peak_memory() { echo 5 | tee "${@/%//clear_refs}" >/dev/null; }

# measure_command LABEL COMMAND... leaves the standard output of COMMAND in the file "output".
measure_command() {
  local start_cpu_seconds wall user system peak_kib
  reset_peak_memory "${nodes[@]}"
  start_cpu_seconds=$(get_cpu_seconds "${nodes[@]/%//stat}")
  /usr/bin/time -o usage -f '%e %U %S %M' "${@:2}" >output 2>errors || { echo "$1 failed: $(tail errors output)" >&2 && exit 1; }
  read -r wall user system peak_kib <usage
  printf '%-28s %7s s, CPU %6.1f s, %4d MiB; registry CPU %4d s, largest node %4d MiB; load %s\n' "$1" "$wall" \
    "$(jq -n "$user + $system")" $((peak_kib / 1024)) $(($(get_cpu_seconds "${nodes[@]/%//stat}") - start_cpu_seconds)) \
    "$(get_memory_mib VmHWM "${nodes[@]/%//status}")" "$(cut -d' ' -f1 /proc/loadavg)"
}

# remount_filesystem NAME mounts NAME.img, which may be a symlink to another disk, with empty caches.
remount_filesystem() {
  ! mountpoint -q "$1" || umount "$1"
  mount --mkdir -o loop,discard,noinit_itable "$1.img" "$1"
  losetup --direct-io=on "$(findmnt -no SOURCE "$1")"
}

create_filesystem() {
  ! mountpoint -q "$1" || umount "$1"
  truncate -s 0 "$1.img"
  truncate -s 40G "$1.img"
  mkfs.ext4 -q "$1.img"
  remount_filesystem "$1"
}

start_cluster() {
  "$wisp" cluster up --data-dir cluster &>cluster.log &
  cluster_pid=$!
  touch start-time
  wait_until test cluster/cluster.json -nt start-time
  WISP_REGISTRY=$(jq -r '[.nodes[].endpoint] | join(",")' cluster/cluster.json)
  WISP_TOKEN=$(jq -r .admin_token cluster/cluster.json)
  WISP_CA_FILE=$(jq -r .ca_file cluster/cluster.json)
  export WISP_REGISTRY WISP_TOKEN WISP_CA_FILE
  mapfile -t nodes < <(jq -r '"/proc/\(.nodes[].pid)"' cluster/cluster.json)
  [[ -s site.token ]] || "$wisp" token create --site site1 >site.token
}

# start_agent NAME PORT sets agent_pid.
start_agent() {
  "$wisp" agent --data-dir "$1/data" --name "$1" --token-file site.token --listen "127.0.0.1:$2" --peers 127.0.0.1:7421 &>>"$1.log" &
  agent_pid=$!
  wait_until check_status "$1" .site_leader
}

stop_process() { kill "$1" && wait "$1"; }
check_status() { "$wisp" status --data-dir "$1/data" --json | jq -e "$2"; }
require_current_image() { check_status "$1" ".images[0].digest == $("$wisp" tag get $reference --json | jq .digest)" >/dev/null; }

record_last_byte_time() {
  local previous_bytes=0 received_bytes
  while sleep 0.2; do
    received_bytes=$(check_status "$1" '.updates[0].received_bytes // 0')
    if ((received_bytes > previous_bytes)); then
      previous_bytes=$received_bytes
      echo "$(get_milliseconds) $received_bytes" >last-byte
    fi
  done
}

# measure_update LABEL NAME pulls through the agent that was started last.
measure_update() {
  local agent=/proc/$agent_pid start_cpu_seconds last_byte_time received_bytes
  reset_peak_memory "$agent"
  start_cpu_seconds=$(get_cpu_seconds "$agent/stat")
  : >last-byte
  record_last_byte_time "$2" &
  measure_command "$1" "$wisp" pull $reference --data-dir "$2/data"
  kill $!
  if read -r last_byte_time received_bytes <last-byte; then
    echo "  last of $received_bytes bytes to ready: $(($(get_milliseconds) - last_byte_time)) ms"
  fi
  require_current_image "$2"
  sleep "${IDLE_SECONDS:-15}"
  echo "  agent CPU $(($(get_cpu_seconds "$agent/stat") - start_cpu_seconds)) s," \
    "peak $(get_memory_mib VmHWM "$agent/status") MiB, idle $(get_memory_mib VmRSS "$agent/status") MiB"
}

measure_push() {
  GOMAXPROCS=8 measure_command "$1" "$wisp" push "oci:$layout:$2" "app:$2" --json
  echo "  uploaded $(jq .uploaded_bytes output) bytes"
}

run_push_stage() {
  measure_push "push, first" build-0
  rm -r cache
  measure_push "push 3%, no local cache" build-1
  measure_push "push 3%, local cache" incompressible
}

run_pull_stage() {
  create_filesystem first
  "$wisp" tag set app:build-0 $reference >/dev/null
  start_agent first 7421
  measure_update "pull, first" first
  stop_process "$agent_pid"
}

run_update_stage() {
  start_agent first 7421
  "$wisp" uplink set site1 --mbps 5 >/dev/null
  "$wisp" tag set app:build-1 $reference >/dev/null
  measure_update "delta update, 5 Mbps" first
  "$wisp" uplink set site1 --mbps 0 >/dev/null
  "$wisp" tag set app:incompressible $reference >/dev/null
  measure_update "new files, unshaped" first
  measure_command status "$wisp" status --data-dir first/data
  measure_command diff "$wisp" diff app:build-0 app:build-1
  stop_process "$agent_pid"
}

# measure_start LABEL NAME reads the start time from the container's process.
measure_start() {
  local start_uptime
  start_uptime=$(cut -d' ' -f1 /proc/uptime)
  measure_command "$1" "$wisp" run $reference --data-dir "$2/data" -- /bin/busybox cut -d' ' -f1 /proc/uptime
  printf '  process start after %.2f s\n' "$(jq ". - $start_uptime" output)"
}

measure_starts() {
  for _ in 1 2 3; do
    remount_filesystem "$1"
    measure_start "run, cold cache" "$1"
    measure_start "run, warm cache" "$1"
  done
}

run_start_stage() { measure_starts first; }

run_export_stage() {
  measure_command verify "$wisp" verify --data-dir first/data
  create_filesystem second
  measure_command export "$wisp" export $reference second/tree --data-dir first/data
  measure_command mount "$wisp" mount $reference tree --data-dir first/data
  diff --recursive --brief --no-dereference second/tree tree
  measure_command unmount "$wisp" unmount tree --data-dir first/data
}

run_peer_stage() {
  local first_pid
  create_filesystem second
  start_agent first 7421
  first_pid=$agent_pid
  start_agent second 7422
  tc qdisc add dev lo root tbf rate "${lan_mbps}mbit" burst 1mb latency 50ms
  measure_update "fill from a peer" second
  tc -s -j qdisc show dev lo | jq -r --argjson seconds "$(cut -d' ' -f1 usage)" --argjson mbps "$lan_mbps" \
    '.[0].bytes | "  \(.) LAN bytes, \(. * 8 / 1e4 / $seconds / $mbps | round)% of \($mbps) Mbps"'
  tc qdisc delete dev lo root
  stop_process "$agent_pid"
  stop_process "$first_pid"
  measure_starts second
}

run_archive_stage() {
  measure_command "archive save" "$wisp" archive save app:build-0 archive
  create_filesystem second
  measure_command "archive load" "$wisp" archive load archive --data-dir second/data --token-file site.token --listen 127.0.0.1:0
  rm -r archive
  measure_command "verify the loaded image" "$wisp" verify --data-dir second/data
}

run_registry_stage() {
  create_filesystem second
  measure_command "backup create" "$wisp" backup create second/backup
  measure_command "backup verify" "$wisp" backup verify second/backup
  measure_command gc "$wisp" gc
  measure_command fsck "$wisp" fsck
}

(($#)) || set -- push pull update start export peer archive registry
start_cluster
[[ ! -s first.img ]] || remount_filesystem first
for stage; do
  "run_${stage}_stage"
done
stop_process "$cluster_pid"
