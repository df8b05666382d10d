package metadata

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// Releases 1 to 3 stored a robot under "SITE/NAME". This file reads and converts those records. Both kinds share one table,
// so that a single watch shows each conversion in order.

// release3Links is what release 3 wrote into a removed robot's record when another key enrolled. A conversion keeps it, and
// the robot's return clears it.
type release3Links struct {
	// IsDisplaced reports that the enrollment of another key has removed the robot, or has changed its name.
	IsDisplaced bool `cbor:"12,keyasint,omitempty"`
	// SuccessorKey is the PublicKey of the next enrollment with the same StoreLocation.
	SuccessorKey []byte `cbor:"20,keyasint,omitempty"`
	// NameSuccessorKey is the PublicKey of the enrollment that has taken the robot's name.
	NameSuccessorKey []byte `cbor:"21,keyasint,omitempty"`
}

func isStoredByName[V Robot | *Robot](record kv.Record[V]) bool {
	return strings.Contains(record.Key, "/")
}

// compareRecordsOfKey orders the records of one key, with the current one last. Release 1 left one for each of the key's names.
func compareRecordsOfKey[V Robot | *Robot](left, right kv.Record[V]) int {
	switch isLeftByName, isRightByName := isStoredByName(left), isStoredByName(right); {
	case isLeftByName && !isRightByName:
		return -1
	case !isLeftByName && isRightByName:
		return 1
	}
	return cmp.Or(cmp.Compare(left.Revision, right.Revision), cmp.Compare(left.Key, right.Key))
}

// isLinkedTo reports whether release 3 has recorded that successor replaced the disk of r or, if includesName, took its name.
func (r Robot) isLinkedTo(successor Robot, includesName bool) bool {
	if includesName && bytes.Equal(r.NameSuccessorKey, successor.PublicKey) {
		return true
	}
	return bytes.Equal(r.SuccessorKey, successor.PublicKey)
}

// convertRobots stores each robot under its key, and deletes the outdated records of that key. No listing changes.
func (s *RobotStore) convertRobots(ctx context.Context) error {
	ctx = access.WithPrincipal(ctx, access.Principal{}) // An entry for each robot would fill the audit log.
	for {
		if err := s.robotMirror.Sync(ctx); err != nil {
			return err
		}
		var publicKeys []string
		for _, record := range s.robotMirror.List() {
			if isStoredByName(record) {
				publicKeys = append(publicKeys, string(record.Value.PublicKey))
			}
		}
		if len(publicKeys) == 0 {
			return nil
		}

		slices.Sort(publicKeys)
		for remaining := slices.Compact(publicKeys); len(remaining) > 0; {
			count, err := s.convertRobotBatch(ctx, remaining)
			if errors.Is(err, kv.ErrConflict) { // Another node converts too, or a robot has written its record.
				count, err = 0, s.robotMirror.Sync(ctx)
			}
			if err != nil {
				return err
			}
			remaining = remaining[count:]
		}
	}
}

// convertRobotBatch converts as many of the first publicKeys as fit one transaction, and returns their number.
func (s *RobotStore) convertRobotBatch(ctx context.Context, publicKeys []string) (count int, err error) {
	var transaction kv.Transaction
	for ; count < len(publicKeys) && len(transaction.Then)+maxKeyRecordCount < kv.MaxTransactionSize; count++ {
		records := s.identities.listRecords([]byte(publicKeys[count]))
		if slices.ContainsFunc(records, isStoredByName) {
			current := records[0].Value
			s.prepareReplacement(&transaction, records[:min(len(records), maxKeyRecordCount)], current.getRecordKey(), current)
		}
	}
	if len(transaction.Then) > 0 {
		_, err = s.db.Commit(ctx, transaction)
	}
	return count, err
}
