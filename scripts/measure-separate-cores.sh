#!/bin/bash
# Measures a one-file update and a build to 8 robots, with the registry nodes and the agents on separate cores.
# Usage: measure-separate-cores.sh CORPUS WISP_LAB WISP NODE_CORES AGENT_CORES
# Requires root, containerd and jq.
set -euo pipefail
agent_cores=${5:?usage: $0 CORPUS WISP_LAB WISP NODE_CORES AGENT_CORES}
wisp=$(realpath "$3")
directory=$(mktemp -d)
trap 'chattr -R -f -i "$directory" || true; rm -rf "$directory"' EXIT

cat >"$directory/scenario.toml" <<'TOML'
version = 1
initial_tag = "build-0"
mounted_robots = 1
sites = [{ robots = 8, uplink = { mbps = 2, rtt_ms = 600, loss_percent = 1 } }]
steps = [{ action = "push", tag = "one-file" }, { action = "push", tag = "build-1" }]
TOML
cat >"$directory/wisp" <<SCRIPT
#!/bin/sh
[ "\$1" != registry ] || exec taskset -c $4 "$wisp" "\$@"
exec "$wisp" "\$@"
SCRIPT
chmod +x "$directory/wisp"

timeout -s INT -k 3 130 taskset -c "$agent_cores" "$2" run "$directory/scenario.toml" "$1" \
  --json --wisp "$directory/wisp" --work-dir "$directory" >"$directory/report.json" 2>"$directory/log" &
lab_pid=$!
while kill -0 "$lab_pid" 2>/dev/null; do
  ps -e ww -o pid,times,args
  sleep 1
done | awk -v executable="$wisp" '
  $3 == executable && ($4 == "registry" || $4 == "agent") { totals[$4] += $2 - seconds[$1]; seconds[$1] = $2 }
  END { print "CPU seconds: nodes", totals["registry"], "agents", totals["agent"] }'

jq -er '(.steps[] | .name + (.sites[0] | ": ip \(.ip_bytes) ready \(.last_ready_seconds) s")),
  if .passed then "passed" else "FAILED " + .error[:200] end' "$directory/report.json" || tail -n 3 "$directory/log"
