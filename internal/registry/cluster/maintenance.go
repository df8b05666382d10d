package cluster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// A defragmentation blocks its member. Each member checks at random times, so that two rarely coincide.
	maxDefragmentationInterval = 2 * time.Hour
	minReclaimableBytes        = 256 << 20
	// minSparseDatabaseBytes is the size from which isSparse applies.
	minSparseDatabaseBytes = 64 << 20
	// A defragmentation of more than maxQuickRecordBytes blocks the member for about a second or longer.
	maxQuickRecordBytes = 64 << 20
	// defragmentationMarginBytes is what etcd preallocates for two files of Raft's log.
	defragmentationMarginBytes = 128 << 20
	defaultQuotaBytes          = 4 << 30
	// History is discarded early once the database is maxDatabaseFactor times the quota of its records.
	maxDatabaseFactor = 2
	// quotaRetryInterval separates two early compactions.
	quotaRetryInterval = 5 * time.Second
)

// runMaintenance evicts the members of removed nodes and bounds the database file and Raft's log, until ctx ends.
func (m *Member) runMaintenance(ctx context.Context) {
	var quotaCheckTime time.Time
	var defragmentedBytes int64
	defragmentationTime := time.Now().Add(rand.N(maxDefragmentationInterval))
	for notify.Sleep(ctx, maintenanceInterval) == nil {
		instance := m.instance.Load()
		if !instance.isServing() {
			continue
		}
		instance.compactRaftLog(maxRaftLogBytes)
		m.recordAppliedVoters(ctx, instance)
		nodes := m.ListNodes()
		_, err := callEtcd(ctx, instance, func(ctx context.Context) (_ struct{}, err error) {
			if instance.Backend().SizeInUse() > maxDatabaseFactor*m.getQuotaBytes() && time.Now().After(quotaCheckTime) {
				err, quotaCheckTime = instance.startCompaction(ctx, instance.checksums.GetRevision()), time.Now().Add(quotaRetryInterval)
			}
			if err == nil && time.Now().After(defragmentationTime) && instance.canDefragment(nodes) {
				defragmentedBytes, err = instance.shrinkDatabase(defragmentedBytes)
				defragmentationTime = time.Now().Add(rand.N(maxDefragmentationInterval))
			}
			return struct{}{}, errors.Join(err, instance.compactHistory(ctx, &instance.history, time.Now()), instance.clearAlarms(ctx), m.evictRemovedNodes(ctx, instance, nodes))
		})
		if err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("metadata maintenance failed and will be repeated", "error", err)
		}
	}
}

// evictRemovedNodes is safe with an outdated node list: a node that is wrongly evicted joins again.
func (m *Member) evictRemovedNodes(ctx context.Context, instance *etcdInstance, nodes []metadata.Node) error {
	for _, member := range instance.Cluster().Members() {
		if _, isListed := metadata.FindNode(nodes, member.Name); isListed || !m.IsLeader() {
			continue
		}
		if member.ID == instance.MemberID() {
			return instance.TryTransferLeadershipOnShutdown()
		}
		return changeMembership(ctx, instance, instance.RemoveMember, uint64(member.ID))
	}
	return nil
}

// canDefragment reports whether the disk has space for a second copy of the database, and whether the other voters can commit while
// the member is blocked. A cluster of fewer than three nodes never can, so it accepts the stall.
func (i *etcdInstance) canDefragment(nodes []metadata.Node) bool {
	voterNames := i.listVoterNames()
	hasSpareVoter := i.countLinkedNodes(voterNames)-1 > len(voterNames)/2
	return (hasSpareVoter || len(nodes) < 3) && i.hasDiskSpace(i.Backend().SizeInUse()+defragmentationMarginBytes)
}

// shrinkDatabase defragments the database if most of its file is free, or if it is sparse. It takes and returns the size
// after the last defragmentation, or 0.
func (i *etcdInstance) shrinkDatabase(defragmentedBytes int64) (int64, error) {
	fileBytes, minFreedBytes := i.Backend().Size(), max(minReclaimableBytes, i.Backend().SizeInUse())
	if isSparse(fileBytes, i.checksums.GetRecordBytes(), defragmentedBytes) {
		minFreedBytes = -1
	} else if fileBytes-i.Backend().SizeInUse() <= minFreedBytes {
		return defragmentedBytes, nil
	}
	err := i.defragmentDatabase(minFreedBytes)
	if err != nil {
		return defragmentedBytes, err
	}
	return i.Backend().Size(), nil
}

// isSparse reports whether a database file is much larger than its records. Compaction leaves pages half empty, which still
// count as in use. The file must also have grown, because history and small records are not reclaimable.
func isSparse(fileBytes, recordBytes, defragmentedBytes int64) bool {
	minFileBytes := recordBytes * 3 / 2
	if recordBytes > maxQuickRecordBytes {
		minFileBytes = recordBytes * 3
	}
	return fileBytes > max(minSparseDatabaseBytes, minFileBytes, defragmentedBytes*5/4)
}

// defragmentDatabase rewrites the database file if that frees more than minFreedBytes. It must not call
// Backend.Defrag, which can overwrite a snapshot that the member receives from the leader meanwhile.
func (i *etcdInstance) defragmentDatabase(minFreedBytes int64) error {
	if !i.copyLock.TryLock() {
		return nil // It would block the member until the receiver has read the copy.
	}
	defer i.copyLock.Unlock()
	if database := i.Backend(); database.Size()-database.SizeInUse() > minFreedBytes {
		return i.Defragment()
	}
	return nil
}

// IsFull implements metadata.Backend.
func (m *Member) IsFull() bool {
	instance := m.instance.Load()
	return instance != nil && instance.checksums.GetRecordBytes() > m.getQuotaBytes()
}

func (m *Member) getQuotaBytes() int64 { return cmp.Or(m.config.QuotaBytes, defaultQuotaBytes) }

// clearAlarms allows writes again after a member of release 1 has reached etcd's own quota.
func (i *etcdInstance) clearAlarms(ctx context.Context) error {
	for _, alarm := range i.Alarms() {
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: etcdserverpb.AlarmType_NOSPACE}
		if _, err := i.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}
