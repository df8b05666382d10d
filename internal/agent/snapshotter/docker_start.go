package snapshotter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/prometheus/procfs"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

// dockerProcessesFile lists the Docker daemons that have missed no snapshot.
const dockerProcessesFile = "docker-processes.json"

var errEarlyDocker = errors.New("the Docker daemon started while the agent was down, so it cannot start its existing containers: restart Docker")

// dockerMonitor finds a Docker daemon that started while no agent served the snapshotter. Docker reads the snapshots of its
// containers only at its start. It is not safe for concurrent use.
type dockerMonitor struct {
	path, containerdAddress string
	// early lists such daemons, as listProcesses does.
	early []string
	// recorded is the content of path, or nil.
	recorded *dockerRecord
}

type dockerRecord struct {
	Processes []string `json:"processes"`
}

// newDockerMonitor must be called when the snapshotter begins to accept connections.
func newDockerMonitor(ctx context.Context, s *snapshotter, containerdAddress string) *dockerMonitor {
	m := &dockerMonitor{path: filepath.Join(s.directory, dockerProcessesFile), containerdAddress: containerdAddress}
	var hasContainers bool
	_ = s.Walk(ctx, func(_ context.Context, info snapshots.Info) error { // It fails for a database that has never had a snapshot.
		hasContainers = hasContainers || info.Kind == snapshots.KindActive
		return nil
	})
	if durable.ReadJSON(m.path, &m.recorded) == nil && hasContainers { // An agent of release 3 has recorded nothing.
		m.early = slices.DeleteFunc(m.listProcesses(), func(process string) bool { return slices.Contains(m.recorded.Processes, process) })
	}
	return m
}

// checkProcesses records the other daemons for the next agent, and returns errEarlyDocker while an early one runs.
func (m *dockerMonitor) checkProcesses() error {
	running := m.listProcesses()
	others := slices.DeleteFunc(slices.Clone(running), func(process string) bool { return slices.Contains(m.early, process) })
	isRecorded := m.recorded != nil && slices.Equal(others, m.recorded.Processes)
	if record := (&dockerRecord{others}); !isRecorded && durable.WriteJSON(m.path, record, 0o600) == nil { // The next call repeats a failed write.
		m.recorded = record
	}
	if len(others) < len(running) {
		return errEarlyDocker
	}
	return nil
}

// listProcesses identifies each Docker daemon that sees containerd's socket, which one in a container does not.
func (m *dockerMonitor) listProcesses() (identities []string) {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // The other fields rarely repeat.
	socketDirectory, _ := filepath.Abs(filepath.Dir(m.containerdAddress))
	expected, _ := os.Stat(socketDirectory) // No file is the same as an absent one.
	processes, _ := procfs.AllProcs()       // Without /proc, no daemon is known.
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && status.Comm == "dockerd" {
			if actual, _ := os.Stat(fmt.Sprintf("/proc/%d/root%s", process.PID, socketDirectory)); os.SameFile(expected, actual) {
				identities = append(identities, fmt.Sprintf("%s/%d/%d", strings.TrimSpace(string(bootID)), process.PID, status.Starttime))
			}
		}
	}
	slices.Sort(identities)
	return identities
}
