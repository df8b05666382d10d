#!/bin/bash
# Measures pushes. To compare releases, run an action with each WISP in turn.
# Usage: measure-push.sh generate LAYOUT CORPUS         links a corpus into LAYOUT, and adds the tags typical-1 to typical-3
#        measure-push.sh push LAYOUT WISP               times pushes of one changed file and of the typical build
#        measure-push.sh rollout LAYOUT WISP WISP_LAB   times those three builds from their push until they run on 4 robots
#        measure-push.sh series BUILD_COUNT WISP        counts what a node reads for a push after many builds
# CORPUS is from "wisp-lab corpus --builds 3 --only-code".
# NODE_COUNT (default 3) sets the size of the registry for push and series. Data is stored in TMPDIR.
# Requires jq, umoci and python3; rollout also requires root and containerd.
set -euo pipefail
: "${3:?usage: $0 generate|push|rollout|series ARGUMENT ARGUMENT}"
directory=$(mktemp -d)
cluster_pid=
trap '[ -z "$cluster_pid" ] || { kill "$cluster_pid"; wait "$cluster_pid" || true; }; rm -rf "$directory"' EXIT
export XDG_CACHE_HOME=$directory/cache

# generate_layout LAYOUT CORPUS adds to each build a line in 3% of the files: whole directories of sources, as a package upgrade changes.
generate_layout() {
  local manifest file_count build
  cp -al "$2" "$1"
  cp --remove-destination "$2/index.json" "$1"
  manifest=$(jq -r '.manifests[] | select(.annotations["org.opencontainers.image.ref.name"] == "build-1").digest[7:]' "$1/index.json")
  mkdir "$directory/tree"
  # tar fails for a layer without such files.
  jq -r '.layers[].digest[7:]' "$1/blobs/sha256/$manifest" | xargs -P 8 -I '{}' \
    tar -xzf "$1/blobs/sha256/{}" -C "$directory/tree" --wildcards '*.py' '*.h' '*.hpp' 2>/dev/null || true
  file_count=$(($(du -sLm "$1/blobs" | cut -f 1) > 3000 ? 5360 : 536))
  for build in 1 2 3; do
    edit_sources "$file_count" "$build" >"$directory/changed"
    tar -cf "$directory/layer.tar" --owner=0 --group=0 --mtime=@170000000"$build" -C "$directory/tree" -T "$directory/changed"
    umoci raw add-layer --image "$1:build-$build" --tag "typical-$build" "$directory/layer.tar"
  done
}

# edit_sources FILE_COUNT SEED edits and prints the same files for each SEED.
edit_sources() {
  python3 - "$directory/tree" "$@" <<'PYTHON'
import os, pathlib, random, sys
os.chdir(sys.argv[1])
generator, directories = random.Random(1), sorted(os.walk("usr"))
generator.shuffle(directories)
generator.seed(int(sys.argv[3]))
paths = [pathlib.Path(parent, name) for parent, _, names in directories for name in sorted(names)]
for path in [path for path in paths if not path.is_symlink() and path.stat().st_nlink == 1][:int(sys.argv[2])]:
    lines = path.read_bytes().splitlines(True)
    lines.insert(generator.randint(0, len(lines)), b"# revision %x\n" % generator.getrandbits(64))
    path.write_bytes(b"".join(lines))
    print(path)
PYTHON
}

start_cluster() {
  local state=$directory/cluster/cluster.json
  "$wisp" cluster up --data-dir "$directory/cluster" --nodes "${NODE_COUNT:-3}" >"$directory/cluster.log" 2>&1 &
  cluster_pid=$!
  until [ -s "$state" ]; do kill -0 "$cluster_pid" && sleep 0.2; done
  WISP_REGISTRY=$(jq -r '[.nodes[].endpoint] | join(",")' "$state")
  WISP_TOKEN=$(jq -r .admin_token "$state")
  WISP_CA_FILE=$(jq -r .ca_file "$state")
  export WISP_REGISTRY WISP_TOKEN WISP_CA_FILE
  read -ra node_pids <<<"$(jq -r '[.nodes[].pid] | join(" ")' "$state")"
}

# list_read_bytes prints what each node has read from the disk.
list_read_bytes() { for pid in "${node_pids[@]}"; do awk '/^read_bytes/ { print $2 }' "/proc/$pid/io"; done; }

# measure_push NAME SOURCE
measure_push() {
  local TIMEFORMAT="$1: %R s, client CPU %U + %S s"
  list_read_bytes >"$directory/before"
  { time "$wisp" push "$2" app:stable >"$directory/push.log" 2>&1; } 2>&1 | tr '\n' ',' || { cat "$directory/push.log"; exit 1; }
  list_read_bytes | paste - "$directory/before" | awk '$1 - $2 > maximum { maximum = $1 - $2 } END { printf " a node read %.1f MB\n", maximum / 1e6 }'
}

list_replicas() { find "$directory/cluster" -name '*.pack' -printf "$1"; }

# measure_replica_read reads as the nodes do: without the page cache, and 4 files at a time for each node.
measure_replica_read() {
  local TIMEFORMAT="reading all replicas: %R s"
  time list_replicas '%p\n' | xargs -P $((4 * ${#node_pids[@]})) -I '{}' dd if='{}' of=/dev/null bs=1M iflag=direct status=none
}

measure_pushes() {
  start_cluster
  measure_push first "oci:$1:build-0"
  until "$wisp" cluster status >/dev/null 2>&1; do sleep 1; done
  measure_replica_read 2>&1
  measure_push one-file "oci:$1:one-file"
  sleep 3 # The registry plans the update meanwhile.
  measure_push typical "oci:$1:typical-1"
}

measure_rollout() {
  "$2" run "$(dirname "$0")/../scenarios/typical-build.toml" "$1" --json --wisp "$wisp" --work-dir "$directory" 2>"$directory/log" |
    jq -er 'def seconds: . * 100 | round / 100;
      .steps | range(1; length; 2) as $index | .[$index:$index + 2] | [.[0].action_seconds, .[0].sites[0].last_ready_seconds, .[1].action_seconds] as $times |
      "push \($times[0] | seconds) s, ready \($times[1] | seconds) s, start \($times[2] | seconds) s, total \($times | add | seconds) s, ip bytes \(.[0].sites[0].ip_bytes)"' ||
    { tail "$directory/log"; exit 1; }
}

# change_files PERCENT replaces that share of 2,000 files. They have 21 KB, as the average compressed file of the large corpus.
change_files() {
  python3 - "$directory/tree" "$1" <<'PYTHON'
import os, random, sys
for index in random.sample(range(2000), 20 * int(sys.argv[2])):
    with open(f"{sys.argv[1]}/{index}", "wb") as file:
        file.write(os.urandom(21000))
PYTHON
}

measure_series() {
  start_cluster
  mkdir "$directory/tree"
  change_files 100
  for _ in $(seq "$1"); do
    "$wisp" push "rootfs:$directory/tree" app:stable >/dev/null 2>&1
    change_files 3
  done
  measure_push "image of 42 MB after $1 builds" "rootfs:$directory/tree"
}

[ "$1" = generate ] || wisp=$(realpath "$3")
case $1 in
generate) generate_layout "$2" "$3" ;;
push) measure_pushes "$2" ;;
rollout) measure_rollout "$2" "${4:?expected WISP_LAB}" ;;
series) measure_series "$2" ;;
*)
  echo "unknown action '$1': expected generate, push, rollout or series" >&2
  exit 2
  ;;
esac
