package fault

import (
	"context"
	"errors"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/lab/fault/clock"
	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// machine is a registry node or a robot with its own disk. Only one fault at a time may act on it, while
// any number of commands run.
type machine struct {
	*testbed.Process
	disk *disk.Disk
	// diskDirectory is the mount point of disk. It differs from DataDirectory if the machine has a filesystem.
	diskDirectory string
	// filesystem is nil unless the machine is the one of its peers that gets damaged.
	filesystem *damage.Filesystem
	// damageCounts is keyed by action and kind of file.
	damageCounts map[[2]string]int
	// clock is empty for a robot, except for one of this release in run.rolloutSites.
	clock clock.Clock
	// observer is nil for a registry node.
	observer *workload.Robot

	// commandLock is held for reading by each command, and for writing while the disk is replaced.
	commandLock sync.RWMutex
	// power ends at a power loss. commandLock guards it.
	power    context.Context
	cutPower context.CancelFunc
}

func (r *run) addMachine(process *testbed.Process, canBeDamaged bool) (m *machine, err error) {
	m = &machine{Process: process, diskDirectory: process.DataDirectory, damageCounts: map[[2]string]int{}}
	m.power, m.cutPower = context.WithCancel(context.Background())
	if canBeDamaged {
		m.diskDirectory, m.IsSupervised = m.diskDirectory+"-disk", true
	}
	if m.disk, err = disk.Create(m.diskDirectory); err != nil {
		return nil, err
	}
	r.cleanups = append(r.cleanups, m.disk.Close)

	if canBeDamaged {
		r.cleanups = append(r.cleanups, func() error { return m.filesystem.Unmount() })
		m.filesystem, err = damage.Mount(m.diskDirectory, m.DataDirectory)
	}
	return m, err
}

func (r *run) addNode(process *testbed.Process) error {
	if process.IsEdge {
		edge, err := r.addMachine(process, false)
		r.edges = append(r.edges, edge)
		return err
	}

	node, err := r.addMachine(process, len(r.nodes) == r.getFaultyDiskIndex() && needsFilesystem(r.schedule.registryActions))
	if err != nil {
		return err
	}
	r.nodes = append(r.nodes, node)

	node.clock, err = clock.Create(process.DataDirectory + ".clock")
	process.Client = process.WithEnvironment(node.clock.FormatVariable())
	return err
}

// RunCommand implements testbed.Runner. The command has no credentials, so it never replaces a stopped agent.
func (m *machine) RunCommand(ctx context.Context, arguments ...string) (string, error) {
	m.commandLock.RLock()
	defer m.commandLock.RUnlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(m.power, func() { cancel(workload.ErrInterrupted) })()
	return m.WithEnvironment("WISP_REGISTRY=", "WISP_TOKEN=").RunCommand(ctx, arguments...)
}

// powerOff silently stops all processes, and then applies changeDisk.
func (m *machine) powerOff(ctx context.Context, changeDisk func(*disk.Disk) error) error {
	m.Host.SetConnected(false)
	m.cutPower()
	if err := m.Kill(ctx); err != nil {
		return err
	}
	m.commandLock.Lock()
	defer m.commandLock.Unlock()
	m.power, m.cutPower = context.WithCancel(context.Background())
	if m.filesystem == nil {
		return changeDisk(m.disk)
	}

	// FUSE does not forward syncfs, so this machine must lose no write.
	err := errors.Join(m.filesystem.Unmount(), durable.SyncFilesystem(m.diskDirectory), changeDisk(m.disk))
	if err == nil {
		m.filesystem, err = damage.Mount(m.diskDirectory, m.DataDirectory)
	}
	return err
}

// restartDaemon records what a robot holds before its agent can repair anything, and starts the daemon.
func (m *machine) restartDaemon(ctx context.Context) error {
	if m.observer != nil {
		m.observer.RecordLocalState(ctx)
	}
	m.Host.SetConnected(true)
	return m.Start()
}

// machines is a set of peers: nodes of the registry, or robots of one site.
type machines []*machine

func (group machines) listHosts() (hosts []*link.Host) {
	for _, m := range group {
		hosts = append(hosts, m.Host)
	}
	return hosts
}

func (group machines) listNames() (names []string) {
	for _, m := range group {
		names = append(names, m.Name)
	}
	return names
}

// applyConcurrently calls function for all machines at once.
func (group machines) applyConcurrently(ctx context.Context, function func(*machine, context.Context) error) error {
	failures := make([]error, len(group))
	var calls sync.WaitGroup
	for index, m := range group {
		calls.Go(func() { failures[index] = function(m, ctx) })
	}
	calls.Wait()
	return errors.Join(failures...)
}
