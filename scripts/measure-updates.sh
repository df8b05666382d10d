#!/bin/bash
# Measures typical updates side by side, on real agents behind emulated uplinks.
# Usage: measure-updates.sh generate DIRECTORY WISP_LAB
#        measure-updates.sh run DIRECTORY WISP_LAB WISP
# Requires root, 32 cores, containerd, umoci, jq, micromamba, and what `wisp-lab corpus` requires.
set -euo pipefail
action=${1:?usage: $0 generate|run DIRECTORY WISP_LAB [WISP]}
directory=$(realpath -m "$2")
wisp_lab=$(realpath "$3")
scenario_directory=$(dirname "$(realpath "$0")")/../scenarios
# Only a stalled scenario reaches this timeout.
readonly timeout_seconds=600

# add_layer LAYOUT BASE_TAG TAG adds the directory TAG of the working directory to BASE_TAG.
add_layer() {
  tar -cf "$3.tar" --owner=0 --group=0 --mtime=@1700000000 -C "$3" opt
  umoci raw add-layer --image "$directory/$1:$2" --tag "$3" "$3.tar"
}

# create_layout LAYOUT TAG... creates a series of images, each with one more layer.
create_layout() {
  local layout=$1 base_tag=empty tag
  umoci init --layout "$directory/$layout"
  umoci new --image "$directory/$layout:empty"
  for tag in "${@:2}"; do
    add_layer "$layout" "$base_tag" "$tag"
    base_tag=$tag
  done
}

generate_random() {
  mkdir -p {old,new}/opt
  echo old >old/opt/data
  head -c 20000000 /dev/urandom >new/opt/data
  create_layout random old new
}

generate_cuda() {
  local entry side library
  for entry in old=13.0.1.2 new=13.0.3.3; do
    side=${entry%=*}
    mkdir -p "$side/opt"
    CONDA_OVERRIDE_CUDA=13.0 CONDA_PKGS_DIRS=$PWD/packages-$side \
      micromamba create -q -y --no-deps -r "$PWD/mamba" -p "$PWD/prefix-$side" -c conda-forge "libnpp=${entry#*=}"
    for library in libnppicc libnppim libnppitc; do
      cp "$(find "packages-$side" -type f -name "$library.so.*")" "$side/opt/$library.so.13"
    done
  done
  create_layout cuda old new
}

# Both models have 4.2 million normally distributed float16 weights.
generate_model() {
  mkdir -p {old,lora,folded}/opt
  micromamba create -q -y -r "$PWD/mamba" -p "$PWD/python" -c conda-forge python=3.12 numpy
  python/bin/python - <<'PYTHON'
import json, numpy
generator = numpy.random.default_rng(47)

def write_model(path, matrices):
    size = 2 * 1024 * 1024
    header = json.dumps({f"layer{index}.weight": {"dtype": "F16", "shape": [1024, 1024], "data_offsets": [index * size, (index + 1) * size]}
                         for index in range(len(matrices))}).encode()
    header += b" " * (-len(header) % 8)
    with open(path, "wb") as file:
        file.write(len(header).to_bytes(8, "little") + header + matrices.astype("<f2").tobytes())

first, second = generator.normal(0, 0.02, (2, 4, 1024, 1024))
adapter = generator.normal(size=(4, 1024, 8)) @ generator.normal(size=(4, 8, 1024))
write_model("old/opt/first.safetensors", first)
write_model("old/opt/second.safetensors", second)
write_model("lora/opt/first.safetensors", first + 0.03 * 0.02 / 8**0.5 * adapter)
write_model("folded/opt/second.safetensors", second * generator.normal(1, 0.03, (4, 1024, 1)))
PYTHON
  create_layout model old lora folded
}

generate_corpus() { "$wisp_lab" corpus --size medium --seed 47 --builds 3 --variants one-file "$directory/corpus"; }

# write_scenario NAME INITIAL_TAG ROBOT_COUNT QUEUE_MS STEPS
write_scenario() {
  cat >"$directory/$1.toml" <<TOML
version = 1
initial_tag = "$2"
mounted_robots = 1
sites = [{ robots = $3, uplink = { mbps = 2, rtt_ms = 600, loss_percent = 1, queue_ms = $4 } }]
steps = [$5]
TOML
}

generate_inputs() {
  local name
  mkdir -p "$directory"
  cp "$scenario_directory/code-change.toml" "$directory/code.toml"
  write_scenario one-file build-0 8 600 '{ action = "push", tag = "one-file" }'
  write_scenario short-queue old 3 50 '{ action = "release", tag = "new", change_bytes = 20_000_000 }'
  cat >"$directory/links.toml" <<'TOML'
version = 1
initial_tag = "old"
mounted_robots = 1
sites = [
  { robots = 2, uplink = { mbps = 2, rtt_ms = 600, loss_percent = 1, queue_ms = 2000 } },
  { robots = 2, uplink = { mbps = 5, rtt_ms = 300, loss_percent = 1, queue_ms = 2000 } },
  { robots = 2, uplink = { mbps = 5, rtt_ms = 800, loss_percent = 3, queue_ms = 2000 } },
  { robots = 2, uplink = { mbps = 5, rtt_ms = 800, loss_percent = 1, queue_ms = 50 } },
]
steps = [{ action = "release", tag = "new", change_bytes = 20_000_000 }]
TOML
  write_scenario cuda old 1 600 '{ action = "push", tag = "new" }'
  write_scenario first-pull "" 1 600 '{ action = "push", tag = "new" }'
  write_scenario model old 1 600 '{ action = "push", tag = "lora" }, { action = "push", tag = "folded" }'

  for name in corpus random cuda model; do
    (
      mkdir -p "$directory/work/$name"
      cd "$directory/work/$name"
      "generate_$name"
    ) &
  done
  wait # A missing layout fails only its own scenario.
  rm -rf "$directory/work"
}

# run_scenario NAME LAYOUT CORES [AGENT_CORES] prints one line for each step and site, and one with the result.
run_scenario() {
  local prefix=$results_directory/$1 executable=$wisp
  if [ -n "${4:-}" ]; then
    executable=$prefix.sh
    cat >"$executable" <<SCRIPT
#!/bin/sh
[ "\$1" != agent ] || exec taskset -c $4 "$wisp" "\$@"
exec "$wisp" "\$@"
SCRIPT
    chmod +x "$executable"
  fi

  timeout -s INT -k 30 "$timeout_seconds" taskset -c "$3" "$wisp_lab" run "$directory/$1.toml" "$directory/$2" \
    --json --wisp "$executable" --work-dir "$results_directory" >"$prefix.json" 2>"$prefix.log" || true
  jq -er --arg name "$1" '
    (.steps[] | "\($name) \(.name): " + (.sites[] |
      "\(.name) ip \(.ip_bytes) payload \(.payload_bytes) ready \((.last_ready_seconds // 0) * 100 | round / 100) s delay \(.added_delay_ms) ms")),
    "\($name): \(if .passed then "passed" else "FAILED " + .error[:200] end)"' "$prefix.json" | grep . ||
    echo "$1: FAILED $(tail -c 200 "$prefix.log")"
}

run_scenarios() {
  results_directory=$(mktemp -d)
  run_scenario code corpus 0-9 >"$results_directory/1.txt" &
  run_scenario one-file corpus 10-14 >"$results_directory/2.txt" &
  run_scenario short-queue random 15-16 >"$results_directory/3.txt" &
  run_scenario links random 17-19 >"$results_directory/4.txt" &
  run_scenario cuda cuda 20-23 24-25 >"$results_directory/5.txt" &
  {
    run_scenario model model 26-29 30-31
    run_scenario first-pull cuda 26-29 30-31
  } >"$results_directory/6.txt" &
  wait

  cat "$results_directory"/*.txt
  if grep -q FAILED "$results_directory"/*.txt; then
    echo "the logs are in $results_directory" >&2
    exit 1
  fi
  rm -r "$results_directory"
}

case $action in
generate) generate_inputs ;;
run) wisp=$(realpath "$4") && run_scenarios ;;
*)
  echo "unknown action '$action': expected generate or run" >&2
  exit 2
  ;;
esac
