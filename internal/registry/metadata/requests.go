package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const maxRequestIDLength = 128

// applyOnce commits the transaction that prepare builds, together with a record of its result under
// requestID, and repeats both on a conflict. If requestID is recorded, it returns the recorded result.
func (s *Store) applyOnce(ctx context.Context, requestID string, prepare func(*Transaction) (protocol.TagRecord, error)) (protocol.TagRecord, error) {
	if requestID == "" || len(requestID) > maxRequestIDLength {
		return protocol.TagRecord{}, protocol.Errorf(protocol.CodeInvalid, "request ID has %d bytes, expected 1 to %d", len(requestID), maxRequestIDLength)
	}
	attemptCount := 0
	return RetryOnConflict(func() (protocol.TagRecord, error) {
		// Of n concurrent writers of one record only one succeeds, so unordered retries would take n²/2 transactions.
		if attemptCount++; attemptCount > 1 {
			if err := s.conflictRetries.Acquire(ctx, 1); err != nil {
				return protocol.TagRecord{}, err
			}
			defer s.conflictRetries.Release(1)
		}
		transaction := Transaction{If: []Condition{s.requests.IfRevision(requestID, 0)}}
		result, prepareErr := prepare(&transaction)
		if protocol.IsRetryable(prepareErr) {
			return result, prepareErr
		}
		// This read follows prepare, which may have failed on the effect of a duplicate of this request.
		previous, err := s.requests.Get(ctx, requestID)
		if err != nil {
			return result, err
		}
		if previous.Exists() {
			return previous.Value.toResult()
		}
		if err := s.requireUnprunedRequest(ctx, &transaction, requestID); err != nil {
			return protocol.TagRecord{}, err
		}
		outcome := requestOutcome{Record: result}
		if prepareErr != nil {
			if !protocol.HasCode(prepareErr, protocol.CodeNotFound) && !protocol.HasCode(prepareErr, protocol.CodeConflict) {
				return result, prepareErr
			}
			// A refusal is recorded too, so that a delayed duplicate cannot succeed after the client saw it.
			outcome, transaction.Then = requestOutcome{Refusal: protocol.ConvertError(prepareErr)}, nil
		}
		transaction.Then = append(transaction.Then, s.requests.Put(requestID, outcome))
		if _, err := s.Commit(ctx, transaction); err != nil {
			return protocol.TagRecord{}, err
		}
		return outcome.toResult()
	})
}

// requestOutcome is the recorded result of a write.
type requestOutcome struct {
	Record  protocol.TagRecord `cbor:"1,keyasint,omitzero"`
	Refusal *protocol.Error    `cbor:"2,keyasint,omitempty"`
}

func (o requestOutcome) toResult() (protocol.TagRecord, error) {
	if o.Refusal != nil {
		return o.Record, o.Refusal
	}
	return o.Record, nil
}

// getForUpdate reads a record and makes transaction conditional on it.
func getForUpdate[V any](ctx context.Context, transaction *Transaction, table *Table[V], key string) (Record[V], error) {
	record, err := table.Get(ctx, key)
	transaction.If = append(transaction.If, table.IfUnchanged(record))
	return record, err
}
