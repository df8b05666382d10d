package cluster

// A node whose disk hangs still answers from memory. Two probes show it: a linearizable read, and a write to its disk.

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	readProbeInterval  = 500 * time.Millisecond
	writeProbeInterval = 5 * time.Second
	// writeProbeGracePeriod allows for a sync behind a burst of pack writes.
	writeProbeGracePeriod = 3 * time.Second
	writeProbeFileName    = "write-probe"
	// A node leaves clients to the others once a probe has taken slowProbeDuration. After hungProbeDuration, it also gives no reports.
	slowProbeDuration = 2 * time.Second
	hungProbeDuration = 10 * time.Second
)

// ErrStalled reports that a probe is overdue. The member may have lost its quorum.
var ErrStalled = protocol.Errorf(protocol.CodeUnavailable, "this node's metadata disk or its replication hangs")

// probeTimer measures a probe that has not succeeded yet. One goroutine starts and stops it.
type probeTimer struct{ startTime atomic.Pointer[time.Time] }

func (p *probeTimer) startProbe() { p.startTime.CompareAndSwap(nil, new(time.Now())) }
func (p *probeTimer) stopProbe()  { p.startTime.Store(nil) }

func (p *probeTimer) getDuration() time.Duration {
	if startTime := p.startTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

func (m *Member) getStallDuration() time.Duration {
	return max(m.readProbe.getDuration(), m.writeProbe.getDuration()-writeProbeGracePeriod)
}

// IsHung reports whether the member counts as down, because its disk or its replication makes no progress.
func (m *Member) IsHung() bool { return m.getStallDuration() >= hungProbeDuration }

func (m *Member) runReadProbes(ctx context.Context) {
	defer m.readProbe.stopProbe()
	for notify.Sleep(ctx, readProbeInterval) == nil {
		instance := m.instance.Load()
		if m.readProbe.startProbe(); !instance.isServing() {
			m.readProbe.stopProbe()
		} else if m.canAnswer(ctx, instance) {
			m.readProbe.stopProbe()
			m.probeWriteQuorum(ctx, instance)
		}
	}
}

// canAnswer needs no write quorum. A member that counts as hung gives no reports, without which no node could join it.
func (m *Member) canAnswer(ctx context.Context, instance *etcdInstance) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	_, err := callEtcd(ctx, instance, func(ctx context.Context) (none struct{}, _ error) {
		return none, instance.recoverFromPanic(func() error {
			response, err := instance.client.Get(ctx, "\x00", clientv3.WithCountOnly())
			if err != nil {
				return err
			}
			return cmp.Or(instance.verifyRows(ctx, response.Header.Revision, nil), m.confirmChecksum(ctx, instance))
		})
	})
	return err == nil
}

// runWriteProbes ignores errors: a disk that fails delays no other node.
func (m *Member) runWriteProbes(ctx context.Context) {
	for notify.Sleep(ctx, writeProbeInterval) == nil {
		m.writeProbe.startProbe()
		if file, err := os.OpenFile(filepath.Join(m.config.Directory, writeProbeFileName), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_, _ = file.WriteString("\n")
			_, _ = file.Sync(), file.Close()
		}
		m.writeProbe.stopProbe()
	}
}

// canOthersReplace reports whether the probes of selfName are overdue while those of a majority of nodeCount nodes are not, or
// those of no other node that answers. If more nodes stall, no node could serve the clients sooner.
func canOthersReplace(statuses map[string]protocol.MetadataStatus, selfName string, nodeCount int) bool {
	isOtherStalled := false
	for name, status := range statuses {
		isOtherStalled = isOtherStalled || (name != selfName && status.StallDuration >= slowProbeDuration/2)
	}
	isMajorityResponsive := len(listResponsiveNodes(statuses, selfName)) > nodeCount/2
	return statuses[selfName].StallDuration >= slowProbeDuration && (isMajorityResponsive || !isOtherStalled)
}

func isResponsive(status protocol.MetadataStatus) bool {
	return status.Checksum != "" && status.StallDuration < slowProbeDuration/2
}

// listResponsiveNodes returns the other nodes that have the compared revision and no overdue probe.
func listResponsiveNodes(statuses map[string]protocol.MetadataStatus, selfName string) (names []string) {
	for name, status := range statuses {
		if name != selfName && isResponsive(status) {
			names = append(names, name)
		}
	}
	return names
}

// scrubUnlessHung is scrubFiles, but returns ErrStalled instead of waiting for a system call that does not end.
func (m *Member) scrubUnlessHung(ctx context.Context, instance *etcdInstance) error {
	const minScrubBytesPerSecond = 1 << 20
	deadline := time.Now().Add(time.Minute + time.Duration(instance.checksums.GetRecordBytes()/minScrubBytesPerSecond)*time.Second)
	finished := make(chan error, 1)
	go func() { finished <- instance.scrubFiles(ctx) }()
	for !m.IsHung() && time.Now().Before(deadline) {
		select {
		case err := <-finished:
			return err
		case <-time.After(readProbeInterval):
		}
	}
	return ErrStalled
}
