package cluster

// Each member evaluates the conditions of a transaction on its own rows, and etcd offers no way to verify those first.
// A damaged row can therefore make one member skip a write or apply a rejected one, and every row that it then returns
// is valid in itself. So a member answers only from a state whose checksum another member has confirmed.

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// confirmationHedgeDelay is how long one node may take before the next is asked too.
const confirmationHedgeDelay = 10 * time.Millisecond

// confirmation is the last state of an instance that another member has confirmed.
type confirmation struct {
	index    atomic.Uint64
	revision atomic.Int64
	// lock lets concurrent callers share one request. It guards nodeName, the node that answered last.
	lock     *semaphore.Weighted
	nodeName string
}

func (c *confirmation) covers(index uint64, revision int64) bool {
	return c.index.Load() >= index && c.revision.Load() >= revision
}

// confirmState returns once the effect of the entries up to index, and of the writes up to revision, is confirmed.
func (m *Member) confirmState(ctx context.Context, instance *etcdInstance, index uint64, revision int64) error {
	confirmed := &instance.confirmation
	if confirmed.covers(index, revision) {
		return nil
	}
	if err := confirmed.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer confirmed.lock.Release(1)

	if confirmed.covers(index, revision) {
		return nil
	}

	request := checksumRequest{Generation: instance.generation, Index: instance.AppliedIndex(), Revision: max(revision, instance.checksums.GetRevision())}
	if len(instance.listVoterIDs()) > 1 {
		if err := m.requestConfirmation(ctx, instance, request); err != nil {
			return fmt.Errorf("no other node confirms revision %d: %w", request.Revision, err)
		}
	}
	confirmed.index.Store(request.Index)
	confirmed.revision.Store(request.Revision)
	return nil
}

// requestConfirmation asks the other nodes until one confirms request. It needs the lock of instance.confirmation.
func (m *Member) requestConfirmation(ctx context.Context, instance *etcdInstance, request checksumRequest) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	peers := m.listPeerAddresses()
	firstIndex := max(0, slices.IndexFunc(peers, func(node metadata.Node) bool { return node.Name == instance.confirmation.nodeName }))

	names := make(chan string, len(peers))
	for offset, node := range slices.Concat(peers[firstIndex:], peers[:firstIndex]) {
		go func() {
			for delay := time.Duration(offset) * confirmationHedgeDelay; notify.Sleep(ctx, delay) == nil; delay = stepRetryInterval {
				if m.isConfirmedBy(ctx, instance, node, request) {
					names <- node.Name
					return
				}
			}
		}()
	}

	select {
	case <-ctx.Done():
		return ctx.Err()
	case instance.confirmation.nodeName = <-names:
		return nil
	}
}

// isConfirmedBy compares the revision that node has after request.Index, so that a skipped write shows too.
func (m *Member) isConfirmedBy(ctx context.Context, instance *etcdInstance, node metadata.Node, request checksumRequest) bool {
	status, err := callNode(ctx, m, node, getChecksum, m.getChecksum, request)
	if err != nil || status.Checksum == "" {
		return false
	}

	own := instance.waitForChecksum(ctx, status.Revision)
	if own == "" && instance.canRead(ctx) {
		if own = instance.waitForChecksum(ctx, status.Revision); own == "" && ctx.Err() == nil {
			instance.requestScrub() // The member has applied the entry, but not its write.
		}
	}
	if own != "" && own != status.Checksum {
		instance.requestScrub()
	}
	return own == status.Checksum
}

// readRevisionAfter returns a revision that includes the entries up to index.
func (i *etcdInstance) readRevisionAfter(ctx context.Context, index uint64) (int64, error) {
	return callEtcd(ctx, i, func(ctx context.Context) (int64, error) {
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-i.ApplyWait(index):
			return i.KV().Rev(), nil
		}
	})
}
