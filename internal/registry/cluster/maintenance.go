package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// A defragmentation blocks its member. Each member checks at random times, so that two rarely coincide.
	maxDefragmentationInterval = 2 * time.Hour
	minReclaimableBytes        = 256 << 20
	// quotaRetryInterval separates the attempts to get below the quota.
	quotaRetryInterval = 5 * time.Second
	compactionTimeout  = 5 * time.Minute
)

// runMaintenance evicts the members of removed nodes and bounds the database file, until ctx ends.
func (m *Member) runMaintenance(ctx context.Context) {
	var quotaCheckTime time.Time
	defragmentationTime := time.Now().Add(rand.N(maxDefragmentationInterval))
	for notify.Sleep(ctx, maintenanceInterval) == nil {
		instance := m.instance.Load()
		if !instance.isServing() {
			continue
		}
		nodes := m.ListNodes()
		_, err := callEtcd(ctx, instance, func(ctx context.Context) (_ struct{}, err error) {
			if len(instance.Alarms()) > 0 && time.Now().After(quotaCheckTime) {
				m.config.Logger.Warn("the metadata database has reached its quota; compacting it", "size", instance.Backend().Size())
				err, quotaCheckTime = instance.recoverFromQuota(ctx), time.Now().Add(quotaRetryInterval)
			} else if time.Now().After(defragmentationTime) {
				err = instance.defragmentDatabase(max(minReclaimableBytes, instance.Backend().SizeInUse()))
				defragmentationTime = time.Now().Add(rand.N(maxDefragmentationInterval))
			}
			return struct{}{}, errors.Join(err, m.evictRemovedNodes(ctx, instance, nodes))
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

// defragmentDatabase rewrites the database file if that frees more than minFreedBytes. It must not call
// Backend.Defrag, which can overwrite a snapshot that the member receives from the leader meanwhile.
func (i *etcdInstance) defragmentDatabase(minFreedBytes int64) error {
	if database := i.Backend(); database.Size()-database.SizeInUse() > minFreedBytes {
		return i.Defragment()
	}
	return nil
}

// recoverFromQuota discards all history and allows writes again. A member that is still over its quota raises
// the alarm again, and does the same.
func (i *etcdInstance) recoverFromQuota(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
	defer cancel()
	if _, err := i.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: i.KV().Rev(), Physical: true}); err != nil && !errors.Is(err, mvcc.ErrCompacted) {
		return err
	}
	if err := i.Defragment(); err != nil {
		return err
	}
	for _, alarm := range i.Alarms() {
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: etcdserverpb.AlarmType_NOSPACE}
		if _, err := i.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}
