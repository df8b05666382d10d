package packstore

// A replica that cannot be read now may be readable later, so an ordinary read reports it as unavailable. Checks, backups and
// collections must finish without it. They store no verdict that a later run trusts. A collection accepts no loss while it marks, and
// keeps each pack with a marked object that it could not copy because of a disk error.

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// acceptedLoss is the value of acceptedLossKey in a context that accepts disk errors.
type acceptedLoss struct {
	lostNodes []string
	// hasDiskError is set once a read has counted a replica as corrupt after a disk error.
	hasDiskError atomic.Bool
}

type acceptedLossKey struct{}

// AcceptDiskErrors returns a context in which a read counts a replica as corrupt after a disk error, if it has also failed its verification.
func AcceptDiskErrors(ctx context.Context) context.Context {
	return context.WithValue(ctx, acceptedLossKey{}, &acceptedLoss{})
}

// AcceptLostReplicas is AcceptDiskErrors that also counts the replicas on a node that does not answer, if a forced quorum has left
// it out. It is only for callers that delete nothing.
func (s *Store) AcceptLostReplicas(ctx context.Context) (context.Context, error) {
	names, err := s.metadata.Nodes.ListLostNodes(ctx)
	return context.WithValue(ctx, acceptedLossKey{}, &acceptedLoss{lostNodes: names}), err
}

// isDiskFailure also covers another node, which reports a disk error as protocol.CodeInternal.
func isDiskFailure(err error) bool {
	return replica.IsDiskError(err) || protocol.HasCode(err, protocol.CodeInternal)
}

// isAcceptedLoss reports whether ctx accepts readErr as the loss of a replica.
func (s *Store) isAcceptedLoss(ctx context.Context, record catalog.Record, listed catalog.Replica, readErr error) bool {
	accepted, found := ctx.Value(acceptedLossKey{}).(*acceptedLoss)
	if !found {
		return false
	}
	if !isDiskFailure(readErr) {
		return !isRefusal(readErr) && slices.Contains(accepted.lostNodes, listed.Node)
	}
	var isPresent []bool
	err := s.cluster.callNode(listed.Node, func(node replica.Node) (err error) {
		isPresent, err = node.CheckFiles(ctx, []replica.File{record.Value.GetFile(listed)})
		return err
	})
	if err != nil || isPresent[0] {
		return false
	}
	accepted.hasDiskError.Store(true)
	return true
}

// hasAcceptedDiskError reports whether a data loss in ctx may be temporary.
func hasAcceptedDiskError(ctx context.Context) bool {
	accepted, found := ctx.Value(acceptedLossKey{}).(*acceptedLoss)
	return found && accepted.hasDiskError.Load()
}

// mayHaveUnindexedObjects reports whether a pack that status lists as unavailable is not lost in ctx.
func (s *Store) mayHaveUnindexedObjects(ctx context.Context, status indexStatus) bool {
	if ctx.Value(acceptedLossKey{}) == nil {
		return status.unavailable != nil
	}
	return slices.ContainsFunc(status.unavailableKeys, func(key string) bool {
		_, err := s.readTable(ctx, s.catalog.Get(key))
		return !IsDataLoss(err)
	})
}
