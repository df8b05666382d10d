package packstore

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// VerifyReplicas runs a whole ReplicaCheck.
func (s *Store) VerifyReplicas(ctx context.Context) (damagedCount int, unchecked []protocol.UncheckedNode, err error) {
	var check ReplicaCheck
	err = s.ContinueReplicaCheck(ctx, &check, func(int, int) {})
	return check.DamagedCount, check.UncheckedNodes, err
}
