package metadata

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// maxRobotRequestCount is the number of request IDs that are recorded for one robot key.
const maxRobotRequestCount = 64

type requestIDHash [8]byte

// commitRobotRequest commits transaction, unless access.GetRequestID is recorded for the key of robot. Unlike
// ApplyRequest it records no result, needs no clock of the caller, and takes bounded space for each key.
func (s *RobotStore) commitRobotRequest(ctx context.Context, transaction kv.Transaction, robot Robot) (isDuplicate bool, err error) {
	if requestID := access.GetRequestID(ctx); requestID != "" {
		table, digest := kv.NewTable[[]requestIDHash](s.db, "robot-requests"), object.ComputeDigest([]byte(requestID))
		recorded, err := kv.GetForUpdate(ctx, &transaction, table, robot.KeyDigest().Hex())
		if err != nil || slices.Contains(recorded.Value, requestIDHash(digest[:])) {
			return err == nil, err
		}
		hashes := append(slices.Clip(recorded.Value), requestIDHash(digest[:]))
		transaction.Then = append(transaction.Then, table.Put(recorded.Key, hashes[max(0, len(hashes)-maxRobotRequestCount):]))
	}
	if len(transaction.Then) > 0 {
		_, err = s.db.Commit(ctx, transaction)
	}
	return false, err
}
