package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

const (
	diskProbeInterval = 500 * time.Millisecond
	// diskSampleCount consecutive commits must be slow, so that one burst of pack writes does not count.
	diskSampleCount = 3
	// A disk is slow above slowCommitDuration, if a majority of the nodes are slowCommitFactor times faster. The same
	// holds for the round trip to a majority, with slowLinkFactor.
	slowCommitDuration               = 400 * time.Millisecond
	slowCommitFactor, slowLinkFactor = 8, 4
	// A node does not count as faster for slowCommitRetention after one slow commit. Otherwise the leadership would
	// circulate among disks that are all slow at times.
	slowCommitRetention = 30 * time.Second
)

var diskProbeKey = []byte("wispDiskProbe")

// diskMonitor measures how long the database takes to commit. It is safe for concurrent use.
type diskMonitor struct {
	// durations has the latest samples, and startTime the start of the current one, or nil.
	durations atomic.Pointer[[diskSampleCount]time.Duration]
	startTime atomic.Pointer[time.Time]
	// slowCommitTime is when the latest sample above slowCommitDuration ended, or nil.
	slowCommitTime atomic.Pointer[time.Time]
}

func (d *diskMonitor) measureCommit(commit func()) {
	startTime := time.Now()
	d.startTime.Store(&startTime)
	commit()

	durations := [diskSampleCount]time.Duration{time.Since(startTime)}
	if previous := d.durations.Load(); previous != nil {
		copy(durations[1:], previous[:])
	}
	if durations[0] >= slowCommitDuration {
		d.slowCommitTime.Store(new(time.Now()))
	}
	d.durations.Store(&durations)
	d.startTime.Store(nil)
}

// getCommitDuration returns the shortest of the latest samples. One commit that hangs counts as several slow ones.
func (d *diskMonitor) getCommitDuration() (duration time.Duration) {
	if durations := d.durations.Load(); durations != nil {
		duration = max(slices.Min(durations[:]), durations[0]/diskSampleCount)
	}
	if startTime := d.startTime.Load(); startTime != nil {
		duration = max(duration, time.Since(*startTime)/diskSampleCount)
	}
	return duration
}

// extendTimeout adds the time for the syncs that a membership change waits for.
func (d *diskMonitor) extendTimeout(timeout time.Duration) time.Duration {
	return timeout + min(slowCommitFactor*d.getCommitDuration(), fenceTimeout)
}

// hasRecentSlowCommit includes a commit that is still running.
func (d *diskMonitor) hasRecentSlowCommit() bool {
	startTime, slowCommitTime := d.startTime.Load(), d.slowCommitTime.Load()
	isRunningCommitSlow := startTime != nil && time.Since(*startTime) >= slowCommitDuration
	wasRecentCommitSlow := slowCommitTime != nil && time.Since(*slowCommitTime) < slowCommitRetention
	return isRunningCommitSlow || wasRecentCommitSlow
}

// runDiskProbes takes a sample after writes, and while the last sample is slow. An idle node's disk stays idle.
func (i *etcdInstance) runDiskProbes() {
	for probedIndex := uint64(0); ; {
		select {
		case <-i.StoppingNotify():
			return
		case <-time.After(diskProbeInterval):
		}
		if durations := i.disk.durations.Load(); i.AppliedIndex() == probedIndex && durations != nil && durations[0] < slowCommitDuration {
			continue
		}

		probedIndex = i.AppliedIndex()
		i.disk.measureCommit(func() {
			database, unlock := checksum.LockBackend(i.EtcdServer)
			defer unlock()
			transaction := database.BatchTx()
			transaction.LockOutsideApply()
			transaction.UnsafePut(schema.Meta, diskProbeKey, nil)
			transaction.Unlock()
			database.ForceCommit()
		})
	}
}

func isFaster(other, own protocol.MetadataStatus) bool {
	hasFasterDisk := !other.HasRecentSlowCommit && own.CommitDuration >= max(slowCommitDuration, slowCommitFactor*other.CommitDuration)
	hasFasterLink := other.CommitDuration < slowCommitDuration && own.QuorumRoundTrip >= max(slowCommitDuration, slowLinkFactor*other.QuorumRoundTrip)
	return hasFasterDisk || hasFasterLink
}

// listFasterNodes returns the serving nodes that are much faster than selfName, if they are a majority.
func listFasterNodes(statuses map[string]protocol.MetadataStatus, selfName string, nodeCount int) (names []string) {
	own := statuses[selfName]
	for name, status := range statuses {
		if status.Checksum != "" && isFaster(status, own) {
			names = append(names, name)
		}
	}

	if len(names) <= nodeCount/2 {
		return nil
	}
	return names
}

// yieldIfSlow hands the leadership to a faster node, because every write waits for the leader's disk and network.
func (m *Member) yieldIfSlow(ctx context.Context, statuses map[string]protocol.MetadataStatus) {
	own, isServing := statuses[m.config.Self.Name]
	if own.QuorumRoundTrip = time.Duration(m.quorumRoundTrip.Load()); isServing {
		statuses[m.config.Self.Name] = own // The status preceded the latest measurement.
	}

	fasterNames := listFasterNodes(statuses, m.config.Self.Name, len(m.ListNodes()))
	period := m.speed.Load()
	// Load excuses an overdue probe only until the stall is declared. Clients would otherwise return whenever the process is busy.
	isExcused := m.isBusy() && !errors.Is(context.Cause(period.lifetime), ErrStalled)
	isStalled := len(m.ListNodes()) > 1 && canOthersReplace(statuses, m.config.Self.Name, len(m.ListNodes())) && !isExcused
	if len(fasterNames) == 0 && !isStalled {
		if period.lifetime.Err() != nil {
			m.speed.Store(newSpeedPeriod())
		}
		return
	}

	if period.lifetime.Err() == nil {
		reason := fmt.Errorf("this node's disk is slow: a metadata commit takes %s", own.CommitDuration.Round(time.Millisecond))
		if len(fasterNames) == 0 {
			reason = ErrStalled
		} else if own.QuorumRoundTrip > own.CommitDuration {
			reason = fmt.Errorf("this node's network is slow: a majority of the nodes answers after %s", own.QuorumRoundTrip.Round(time.Millisecond))
		}
		period.end(reason)
		m.config.Logger.Warn("leaving clients and the Raft leadership to other nodes", "reason", reason)
	}

	successorNames := fasterNames
	if len(fasterNames) == 0 {
		// A leader whose database hangs keeps sending heartbeats, so no election replaces it, and only a leader starts a pair.
		successorNames = listResponsiveNodes(statuses, m.config.Self.Name)
	}
	m.moveLeadership(ctx, successorNames)
}

// moveLeadership hands this member's leadership, if it has that, to the first voter among successorNames.
func (m *Member) moveLeadership(ctx context.Context, successorNames []string) {
	instance := m.getEstablishedInstance()
	if instance == nil || !m.IsLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	for _, name := range successorNames {
		for _, member := range instance.Cluster().Members() {
			if member.Name == name && !member.IsLearner {
				_ = instance.MoveLeader(ctx, uint64(instance.MemberID()), uint64(member.ID)) // The next comparison repeats it.
				return
			}
		}
	}
}

// speedPeriod is a period in which this node is not slow. The cause of its end describes the slowness.
type speedPeriod struct {
	lifetime context.Context
	end      context.CancelCauseFunc
}

func newSpeedPeriod() *speedPeriod {
	lifetime, end := context.WithCancelCause(context.Background())
	return &speedPeriod{lifetime: lifetime, end: end}
}

// redirectRunningRequests ends the speed period of a member that has lost its leader, and starts the next. If the node is
// cut off, those requests would wait longer than quorumTimeout for the replication of their packs. Later ones begin with a read.
func (m *Member) redirectRunningRequests() {
	if period := m.speed.Load(); !m.isFormingPair() && period.lifetime.Err() == nil && m.speed.CompareAndSwap(period, newSpeedPeriod()) {
		period.end(errNoQuorum)
	}
}

// WatchSpeed returns a context that ends, with the reason as its cause, once this node's disk or network is much slower than
// those of a serving majority, or hangs. The member still executes requests, but every linearizable read waits until it has
// applied the earlier writes, so a client that can use another node should do so. It also ends soon after the member has lost its leader.
func (m *Member) WatchSpeed() context.Context { return m.speed.Load().lifetime }
