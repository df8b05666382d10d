#!/bin/sh
# Usage: wait-for-snapshotter.sh DAEMON_JSON
# Docker reads the snapshots of its containers only at its start. If it uses Wisp's snapshotter, this waits until containerd
# reaches the agent. Any other failure of ctr ends the wait, so that it cannot keep Docker from starting.
grep -Eqs '"storage-driver"[[:space:]]*:[[:space:]]*"wisp"' "$1" || exit 0

is_agent_unreachable() {
  ctr --namespace moby snapshots --snapshotter wisp list 2>&1 >/dev/null | grep -Fq snapshotter.sock
}

is_agent_unreachable || exit 0
echo "waiting until containerd reaches the snapshotter of wisp-agent.service"
while is_agent_unreachable; do
  sleep 1
done
