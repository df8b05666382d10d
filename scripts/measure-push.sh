#!/bin/bash
# Measures pushes. To compare releases, run an action with each WISP in turn.
# Usage: measure-push.sh generate LAYOUT CORPUS         links a corpus into LAYOUT, and adds the tags typical-1 to typical-3
#        measure-push.sh push LAYOUT WISP               times pushes of one changed file and of the typical build
#        measure-push.sh rollout LAYOUT WISP WISP_LAB   times those three builds from their push until they run on 4 robots
#        measure-push.sh seed LAYOUT WISP WISP_LAB STATE    prepares those robots and their registry in the directory STATE
#        measure-push.sh next LAYOUT WISP WISP_LAB STATE    restarts them, and times one changed file and the next of the three builds
#        measure-push.sh series BUILD_COUNT WISP        counts what a node reads for a push after many builds
# CORPUS is from "wisp-lab corpus --builds 3 --only-code".
# The STATE directories in one parent share the robots' files, so seed with the oldest release first. Each takes 17 GB, and those files 13 GB.
# NODE_COUNT (default 3) sets the size of the registry for push and series. Data is stored in TMPDIR.
# Requires jq, umoci and python3; rollout, seed and next also require root and containerd.
set -euo pipefail
: "${3:?usage: $0 generate|push|rollout|seed|next|series ARGUMENT ARGUMENT}"
directory=$(mktemp -d)
scenario_file=$(dirname "$0")/../scenarios/typical-build.toml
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

# run_scenario SCENARIO_FILE LAYOUT WISP_LAB FLAGS... prints the report.
run_scenario() {
  "$3" run "$1" "$2" --json --wisp "$wisp" --work-dir "$directory" "${@:4}" 2>"$directory/log" || { tail "$directory/log" >&2; exit 1; }
}

# print_rollouts FIRST_INDEX prints a line for each push step of a report from that index on. A start must follow each.
print_rollouts() {
  jq -er --argjson first "$1" 'def seconds: . * 100 | round / 100;
      .steps | range($first; length; 2) as $index | .[$index:$index + 2] | [.[0].action_seconds, .[0].sites[0].last_ready_seconds, .[1].action_seconds] as $times |
      "\(.[0].name) \($times[0] | seconds) s, ready \($times[1] | seconds) s, start \($times[2] | seconds) s, total \($times | add | seconds) s, ip bytes \(.[0].sites[0].ip_bytes)"'
}

measure_rollout() { run_scenario "$scenario_file" "$1" "$2" | print_rollouts 1; }

# write_scenario LINES... writes a scenario with the sites of scenario_file.
write_scenario() { { grep -E '^(version|sites) =' "$scenario_file" && printf '%s\n' "$@"; } >"$directory/scenario.toml"; }

# seed_state LAYOUT WISP_LAB STATE pulls through a temporary node, so that the bundles of a first pull do not stay on the disk.
seed_state() {
  local lines=('initial_tag = "build-0"' 'steps = [{ action = "idle", seconds = 1 }]') seed_directory
  seed_directory=$(dirname "$3")/seed
  if [ ! -d "$seed_directory" ]; then
    printf '%s\n' 'version = 1' 'registry_nodes = 1' 'sites = [{ robots = 1 }]' "${lines[@]}" >"$directory/scenario.toml"
    run_scenario "$directory/scenario.toml" "$1" "$2" --seed-dir "$seed_directory" >/dev/null
  fi
  write_scenario "${lines[@]}"
  XDG_CACHE_HOME=$3/cache run_scenario "$directory/scenario.toml" "$1" "$2" --seed-dir "$seed_directory" --state-dir "$3" >/dev/null
  echo build-0 >"$3/tag"
}

# measure_next_build LAYOUT WISP_LAB STATE first pushes an untimed file, which fills the caches of the restarted processes.
measure_next_build() {
  local previous next tag steps=
  previous=$(cat "$3/tag")
  next=typical-$((${previous##*-} + 1))
  for tag in "before-$next" "one-file-$next"; do
    echo "$tag" >"$directory/revision"
    tar -cf "$directory/layer.tar" --owner=0 --group=0 --mtime=@1700000000 -C "$directory" revision
    umoci raw add-layer --image "$1:$previous" --tag "$tag" "$directory/layer.tar"
  done
  for tag in "before-$next" "one-file-$next" "$next"; do
    steps+="{ action = \"push\", tag = \"$tag\" }, { action = \"run\", command = [\"/bin/busybox\", \"true\"] },"
  done
  write_scenario "steps = [$steps]"
  XDG_CACHE_HOME=$3/cache run_scenario "$directory/scenario.toml" "$1" "$2" --state-dir "$3" --skip-trees | print_rollouts 2
  echo "$next" >"$3/tag"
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
seed) seed_state "$2" "${4:?expected WISP_LAB}" "$(realpath -m "${5:?expected STATE}")" ;;
next) measure_next_build "$2" "${4:?expected WISP_LAB}" "$(realpath "${5:?expected STATE}")" ;;
series) measure_series "$2" ;;
*)
  echo "unknown action '$1': expected generate, push, rollout, seed, next or series" >&2
  exit 2
  ;;
esac
