#!/bin/bash
# Times the starts of one image with two binaries alternately, on a disk that is throttled like eMMC. See docs/benchmarks/robots.md.
# Usage: measure-starts.sh OLD_WISP NEW_WISP PUSH_SOURCE WORK_DIRECTORY [STAGE]...
# PUSH_SOURCE is build-0 of "wisp-lab corpus --size large", as oci:DIRECTORY:build-0. A later call reuses WORK_DIRECTORY.
# RELEASES=new omits the old binary. For another image, which needs /bin/busybox, set APPLICATION to the words of a command.
# Requires root, containerd, cpio, e2fsprogs, iproute2, jq, python3 and runc.
set -euo pipefail
: "${4:?usage: $0 OLD_WISP NEW_WISP PUSH_SOURCE WORK_DIRECTORY [STAGE]...}"
# The namespaces remove every process and mount when the script ends.
if [[ $$ != 1 ]]; then
  [[ -d /sys/fs/cgroup/blkio ]] && cgroup_root=/sys/fs/cgroup/blkio || cgroup_root=/sys/fs/cgroup
  export cgroup=$cgroup_root/wisp-measure-starts-$$
  mkdir "$cgroup"
  trap 'rmdir "$cgroup"' EXIT
  unshare --net --pid --mount-proc --kill-child "$0" "$@"
  exit
fi
declare -A binaries=([old]=$(realpath "$1") [new]=$(realpath "$2"))
source=$3
mkdir -p "$4"
cd "$4"
shift 4
reference=app:stable
round_count=${ROUND_COUNT:-3}
registry_directory=${REGISTRY_DIRECTORY:-registry}
# The corpus lacks the symlinks that Debian's installation scripts create.
library_path=$(printf '/usr/lib/x86_64-linux-gnu/%s:' blas lapack openblas-pthread)
application=(/bin/busybox env "LD_LIBRARY_PATH=${library_path%:}" python3 -c "import torch, cv2, numpy, scipy.linalg, rospy, yaml")
[[ -z ${APPLICATION:-} ]] || read -ra application <<<"$APPLICATION"
export GOMAXPROCS=4 XDG_CACHE_HOME=$PWD/cache WISP_DATA_DIR=$PWD/disk/data
ip link set lo up
mount -t tmpfs tmpfs /run
echo 0 >"$cgroup/cgroup.procs"

wait_until() { until "$@" &>/dev/null; do sleep 0.1; done; }
stop_process() { kill "$1" && { wait "$1" || true; }; }

# The filesystem is on a second loop device, so that the throttle counts requests after the kernel has merged them.
attach_disk() {
  lower_device=$(losetup --find --show disk.img)
  device=$(losetup --find --show --direct-io=on "$lower_device")
  exec 9<"$device"
  losetup --detach "$device" "$lower_device" # They end with this script.
  mount --mkdir -o noinit_itable "$device" disk
}

# set_throttle READ_BYTES WRITE_BYTES REQUESTS, each per second. 0 removes a limit.
set_throttle() {
  local number
  number=$(<"/sys/block/${lower_device#/dev/}/dev")
  if [[ -e $cgroup/io.max ]]; then
    echo "$number rbps=$1 wbps=$2 riops=$3 wiops=$3" | sed 's/=0/=max/g' >"$cgroup/io.max"
    return
  fi
  echo "$number $1" >"$cgroup/blkio.throttle.read_bps_device"
  echo "$number $2" >"$cgroup/blkio.throttle.write_bps_device"
  echo "$number $3" | tee "$cgroup"/blkio.throttle.{read,write}_iops_device >/dev/null
}

# simulate_boot leaves empty caches and a new superblock.
simulate_boot() {
  wait_until umount disk
  mount -o noinit_itable "$device" disk
}

# measure_command LABEL COMMAND... also prints the reads of all processes meanwhile.
measure_command() {
  local before after wall user system
  read -ra before <"/sys/block/${lower_device#/dev/}/stat"
  TIMEFORMAT='%R %U %S'
  { time "${@:2}" </dev/null >output 2>&1; } 2>usage || { echo "$1 failed: $(tail output)" >&2 && exit 1; }
  read -ra after <"/sys/block/${lower_device#/dev/}/stat"
  read -r wall user system <usage
  printf '%-44s %8.2f s, CPU %5.1f s, %6d reads, %5d MB; load %s\n' "$1" "$wall" "$(jq -n "$user + $system")" \
    $((after[0] - before[0])) $(((after[2] - before[2]) * 512 / 1000000)) "$(cut -d' ' -f1 /proc/loadavg)"
}

# start_agent RELEASE FLAG... sets agent_pid. The registry is down, as it may be at a boot.
start_agent() {
  "${binaries[$1]}" agent --registry "$(<endpoint)" --ca-file ca.pem --listen 127.0.0.1:7421 "${@:2}" &>>agent.log &
  agent_pid=$!
}

run_image() { "${binaries[$1]}" run $reference --network none --entrypoint "" "${@:2}"; }

# create_store pulls with the old binary, so the new one also converts the store.
create_store() {
  truncate -s 40G disk.img
  mkfs.ext4 -q disk.img
  attach_disk
  "${binaries[old]}" cluster up --nodes 1 --data-dir "$registry_directory" &>cluster.log &
  local cluster_pid=$! cluster=$registry_directory/cluster.json
  wait_until test -s "$cluster"
  WISP_REGISTRY=$(jq -r '.nodes[0].endpoint' "$cluster") WISP_TOKEN=$(jq -r .admin_token "$cluster") WISP_CA_FILE=$(jq -r .ca_file "$cluster")
  export WISP_REGISTRY WISP_TOKEN WISP_CA_FILE
  "${binaries[old]}" push "$source" $reference >/dev/null
  WISP_TOKEN=$("${binaries[old]}" token create --site site1) "${binaries[old]}" pull $reference --listen 127.0.0.1:7421 >/dev/null
  stop_process $cluster_pid
  echo "$WISP_REGISTRY" >endpoint
  cp "$WISP_CA_FILE" ca.pem
  rm -r "$registry_directory" cache
  unset WISP_REGISTRY WISP_TOKEN WISP_CA_FILE
  measure_command "new: first start, which writes the stubs" run_image new -- /bin/busybox true
}

# create_runc_tree copies the directories, the symlinks, and the files with the size of one that the application accesses.
create_runc_tree() {
  run_image new --verify-on-access -- /bin/busybox true
  run_image new --verify-on-access -- "${application[@]}"
  cat disk/data/store/startup.* | od -An -v -tx1 -w32 | tr -d ' ' | sed -E 's|^(..)|disk/data/store/layer/objects/\1/\1|' | xargs stat -c %s >sizes
  run_image new -- /bin/busybox env >environment
  "${binaries[new]}" mount $reference tree >/dev/null
  (cd tree && find . -printf '%y %s %p\n' | awk 'NR == FNR { is_used[$1]; next } $1 != "f" || $2 == 0 || $2 in is_used' ../sizes - |
    cut -d' ' -f3- | cpio --quiet -pdm ../disk/runc)
  "${binaries[new]}" unmount tree
}

# write_runc_bundle COMMAND...
write_runc_bundle() {
  rm -f config.json
  runc spec
  jq --rawfile environment environment '.root.path = "disk/runc" | .process += {terminal: false, rlimits: [], args: $ARGS.positional,
    env: ($environment | rtrimstr("\n") | split("\n"))}' config.json --args -- "$@" >config.new
  mv config.new config.json
}

run_boot_stage() {
  for release in ${RELEASES:-old new}; do
    simulate_boot
    start_agent "$release"
    measure_command "$release: first start after a boot" run_image "$release" -- /bin/busybox true
    stop_process $agent_pid
  done
}

# compare_with_runc LABEL COMMAND...
compare_with_runc() {
  write_runc_bundle "${@:2}"
  simulate_boot
  measure_command "runc: $1 after a boot" runc run "measure-starts-$RANDOM"
  simulate_boot
  start_agent new --verify-on-access
  measure_command "new: $1, --verify-on-access" run_image new --verify-on-access -- "${@:2}"
  stop_process $agent_pid
}

run_access_stage() {
  compare_with_runc "first process" /bin/busybox true
  compare_with_runc application "${application[@]}"
}

start_in_containerd() { ctr --address /run/containerd.sock run --rm --snapshotter wisp localhost/$reference "measure-starts-$RANDOM" /bin/busybox true; }

run_later_stage() {
  printf '%s\n' 'version = 2' 'disabled_plugins = ["io.containerd.grpc.v1.cri"]' '[proxy_plugins.wisp]' 'type = "snapshot"' \
    "address = \"$WISP_DATA_DIR/containerd/snapshotter.sock\"" >containerd.toml
  for release in ${RELEASES:-old new}; do
    start_agent "$release" --containerd-address /run/containerd.sock
    wait_until "${binaries[$release]}" status
    containerd --config containerd.toml --root containerd --address /run/containerd.sock &>>containerd.log &
    local containerd_pid=$!
    wait_until start_in_containerd
    run_image "$release" -- /bin/busybox true
    sleep 10 # The agent seals the store.
    measure_command "$release: later start, wisp run" run_image "$release" -- /bin/busybox true
    measure_command "$release: later start, containerd" start_in_containerd
    stop_process $containerd_pid
    stop_process $agent_pid
    umount --quiet disk/data/containerd/snapshots/*/fs || true # Only the image's snapshot is mounted.
  done
}

# run_scrub_stage appends 4 KiB and calls fdatasync ten times a second while "wisp verify" reads with more workers than the scrub.
run_scrub_stage() {
  for release in ${RELEASES:-old new}; do
    python3 -c '
import os, signal, sys, time
descriptor, durations = os.open("disk/log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(print("  longest fdatasync: %.0f ms" % (1000 * max(durations)))))
while True:
    os.write(descriptor, bytes(4096))
    start_time = time.monotonic()
    os.fdatasync(descriptor)
    durations.append(time.monotonic() - start_time)
    time.sleep(0.1)' &
    local logger_pid=$!
    measure_command "$release: wisp verify" "${binaries[$release]}" verify
    stop_process $logger_pid
  done
}

if [[ -s disk.img ]]; then attach_disk; else create_store; fi
[[ -d disk/runc ]] || create_runc_tree
sync -f disk
(($#)) || set -- boot later access scrub
for stage; do
  set_throttle 250000000 100000000 3000
  [[ $stage != later ]] || set_throttle 0 0 0 # Later starts read nothing, and the first would only take longer.
  for ((round = 0; round < round_count; round++)); do "run_${stage}_stage"; done
done
