package cluster

// Each member evaluates the conditions of a transaction on its own rows, and etcd offers no way to verify those first.
// A damaged row can therefore make one member skip a write or apply a rejected one, and every row that it then returns
// is valid in itself. So a member answers only from a state whose checksum another member has confirmed. The same
// confirmations prove that a write quorum has that state (see write_quorum.go).

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// confirmationHedgeDelay is how long the nodes that answered last may take before a further one is asked too.
	confirmationHedgeDelay = 10 * time.Millisecond
	logSyncPollInterval    = time.Millisecond
)

// confirmation is the last state of an instance that other members have confirmed.
type confirmation struct {
	index    atomic.Uint64
	revision atomic.Int64
	// lock lets concurrent callers share one request. It guards nodeNames, the other nodes of the last set that was enough.
	lock      *semaphore.Weighted
	nodeNames []string
}

func (c *confirmation) covers(index uint64, revision int64) bool {
	return c.index.Load() >= index && c.revision.Load() >= revision
}

// confirmState returns once a write quorum has the effect of the entries up to index, and of the writes up to revision.
func (m *Member) confirmState(ctx context.Context, instance *etcdInstance, index uint64, revision int64) error {
	return m.extendConfirmation(ctx, instance, &instance.confirmation, index, revision, func(names []string) bool {
		return !m.requiresWriteQuorum(instance) || isWriteQuorum(m.ListNodes(), names)
	})
}

// confirmChecksum is confirmState for the applied entries, without the write quorum.
func (m *Member) confirmChecksum(ctx context.Context, instance *etcdInstance) error {
	index, revision := instance.AppliedIndex(), instance.checksums.GetRevision()
	if instance.confirmation.covers(index, revision) {
		return nil
	}
	return m.extendConfirmation(ctx, instance, &instance.probeConfirmation, index, revision, func([]string) bool { return true })
}

// extendConfirmation waits until isEnough accepts the nodes that have the state. Unless the member is the only voter, they
// include another node.
func (m *Member) extendConfirmation(ctx context.Context, instance *etcdInstance, confirmed *confirmation, index uint64, revision int64, isEnough func(names []string) bool) error {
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
	if len(instance.listVoterIDs()) > 1 || !isEnough([]string{m.config.Self.Name}) {
		names, err := m.requestConfirmations(ctx, instance, request, confirmed.nodeNames, isEnough)
		if err != nil {
			return fmt.Errorf("only the nodes %v have confirmed revision %d: %w", append(names, m.config.Self.Name), request.Revision, err)
		}
		if isEnough(append(slices.Clone(names), m.config.Self.Name)) {
			confirmed.nodeNames = names
		}
	}
	confirmed.index.Store(request.Index)
	confirmed.revision.Store(request.Revision)
	return nil
}

// requestConfirmations returns the other nodes that have confirmed request. It asks those of preferredNames first.
//
// One node suffices once it has itself had a write quorum for the revision, so each is asked repeatedly. Otherwise a member
// that learns late of a node's removal could wait for that node, and so never read the list without it.
func (m *Member) requestConfirmations(ctx context.Context, instance *etcdInstance, request checksumRequest, preferredNames []string,
	isEnough func(names []string) bool,
) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	type response struct {
		name           string
		hasWriteQuorum bool
	}
	peers, loggedIndex := m.listPeerAddresses(), instance.getApplyingIndex()
	responses := make(chan response)
	hedgeDelay := time.Duration(min(1, len(preferredNames))) * confirmationHedgeDelay
	for _, node := range peers {
		var delay time.Duration
		if !slices.Contains(preferredNames, node.Name) {
			delay, hedgeDelay = hedgeDelay, hedgeDelay+confirmationHedgeDelay
		}
		go func() {
			for ; notify.Sleep(ctx, delay) == nil; delay = stepRetryInterval {
				if status, err := callNode(ctx, m, node, getChecksum, m.getChecksum, request); err == nil && instance.hasSameChecksum(ctx, status) {
					select {
					case responses <- response{node.Name, status.ConfirmedRevision >= request.Revision}:
					case <-ctx.Done():
					}
				}
			}
		}()
	}

	for {
		select {
		case <-ctx.Done():
			return names, ctx.Err()
		case next := <-responses:
			if !slices.Contains(names, next.name) {
				names = append(names, next.name)
			}
			if isEnough(append(slices.Clone(names), m.config.Self.Name)) {
				return names, instance.waitForLogSync(ctx, loggedIndex)
			}
			if next.hasWriteQuorum {
				return names, nil
			}
		}
	}
}

// getApplyingIndex returns the last entry whose effect may be visible. etcd advances the applied index after the effect.
func (i *etcdInstance) getApplyingIndex() uint64 { return min(i.AppliedIndex()+1, i.CommittedIndex()) }

// waitForLogSync returns once the entry at index is on the disk. A member can apply an entry before it has logged it.
func (i *etcdInstance) waitForLogSync(ctx context.Context, index uint64) error {
	for i.getLogEnd().Index < index {
		if isClosed(i.StoppingNotify()) {
			return errNoQuorum
		}
		if err := notify.Sleep(ctx, logSyncPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// hasSameChecksum compares the revision that another node has after checksumRequest.Index, so that a skipped write shows too.
func (i *etcdInstance) hasSameChecksum(ctx context.Context, status protocol.MetadataStatus) bool {
	if status.Checksum == "" {
		return false
	}

	own := i.waitForChecksum(ctx, status.Revision)
	if own == "" && i.canRead(ctx) {
		if own = i.waitForChecksum(ctx, status.Revision); own == "" && ctx.Err() == nil {
			i.requestScrub() // The member has applied the entry, but not its write.
		}
	}
	if own != "" && own != status.Checksum {
		i.requestScrub()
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
