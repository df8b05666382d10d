#!/bin/bash
# Runs a scenario with the registry nodes and the agents on given cores, and prints each step's bytes, time and CPU time.
# Usage: measure-site.sh SCENARIO LAYOUT WISP_LAB WISP NODE_CORES AGENT_CORES...
# Agents take the AGENT_CORES lists in turn: "8-15" shares eight cores, and "8 9 10" gives each of three agents one.
# Requires root, containerd and jq.
set -euo pipefail
: "${6:?usage: $0 SCENARIO LAYOUT WISP_LAB WISP NODE_CORES AGENT_CORES...}"
wisp=$(realpath "$4")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

cat >"$directory/wisp" <<SCRIPT
#!/bin/bash
case \$1 in
registry) core_lists=($5) ;;
agent) core_lists=(${*:6}) ;;
*) exec "$wisp" "\$@" ;;
esac
echo \$\$ >>"$directory/\$1.pids"
line_number=\$(sed -n "/^\$\$\\\$/=" "$directory/\$1.pids")
exec taskset -c "\${core_lists[(line_number - 1) % \${#core_lists[@]}]}" "$wisp" "\$@"
SCRIPT
chmod +x "$directory/wisp"

# read_cpu_ticks COMMAND prints the user and system time of the running processes of a wisp command.
read_cpu_ticks() {
  sed 's|.*|/proc/&/stat|' "$directory/$1.pids" | { xargs cat 2>/dev/null || true; } | awk '{ total += $14 + $15 } END { print total }'
}

"$3" run "$1" "$2" --json --wisp "$directory/wisp" --work-dir "$directory" 2>&1 >"$directory/report.json" |
  tee "$directory/log" | while read -r line; do
  case $line in
  *'starting a step'* | *'verifying the robots'*) echo "[$(read_cpu_ticks agent), $(read_cpu_ticks registry)]" ;;
  esac
done >"$directory/ticks.json" || tail -n 3 "$directory/log"

jq -er --slurpfile ticks "$directory/ticks.json" --argjson rate "$(getconf CLK_TCK)" '
  def cpu_seconds($step; $column): ($ticks[2 * $step + 1][$column] - $ticks[2 * $step][$column]) / $rate;
  (.steps | to_entries[] | select($ticks[2 * .key + 1]) |
    "\(.value.name): ip \([.value.sites[].ip_bytes]) ready \([.value.sites[].last_ready_seconds]) s," +
    " CPU of agents \(cpu_seconds(.key; 0)) s, of nodes \(cpu_seconds(.key; 1)) s"), .passed' "$directory/report.json"
