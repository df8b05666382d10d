package kv

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const (
	maxRequestIDLength = 128
	maxRefusalLength   = 4096
)

// ApplyRequest is the write of a route with protocol.Route.HasRequestIDHeader, whose handler calls it once. It commits
// the transaction that prepare builds at most once for access.GetRequestID, and gives each duplicate the same result.
// prepare must make every check whose outcome can change, and may be called several times.
func ApplyRequest[Result any](ctx context.Context, s *Store, prepare func(*Transaction) (Result, error)) (Result, error) {
	if requestID := access.GetRequestID(ctx); requestID != "" {
		return ApplyOnce(ctx, s, requestID, prepare)
	}
	return RetryOnConflict(func() (Result, error) {
		var transaction Transaction
		result, err := prepare(&transaction)
		if err == nil && len(transaction.Then) > 0 {
			_, err = s.Commit(ctx, transaction)
		}
		return result, err
	})
}

// ApplyOnce commits the transaction that prepare builds, together with a record of its result under
// requestID, and repeats both on a conflict. If requestID is recorded, it returns the recorded result.
func ApplyOnce[Result any](ctx context.Context, s *Store, requestID string, prepare func(*Transaction) (Result, error)) (result Result, err error) {
	if requestID == "" || len(requestID) > maxRequestIDLength {
		return result, protocol.Errorf(protocol.CodeInvalid, "request ID has %d bytes, expected 1 to %d", len(requestID), maxRequestIDLength)
	}
	attemptCount := 0
	outcome, err := RetryOnConflict(func() (requestOutcome, error) {
		// Of n concurrent writers of one record only one succeeds, so unordered retries would take n²/2 transactions.
		if attemptCount++; attemptCount > 1 {
			if err := s.conflictRetries.Acquire(ctx, 1); err != nil {
				return requestOutcome{}, err
			}
			defer s.conflictRetries.Release(1)
		}
		transaction := Transaction{If: []Condition{s.requests.IfRevision(requestID, 0)}}
		result, err := prepare(&transaction)
		return s.commitOutcome(ctx, transaction, requestID, encodeResult(result), err)
	})
	if err == nil {
		err = outcome.decodeResult(&result)
	}
	return result, err
}

// commitOutcome returns the outcome that is recorded for requestID. Without one, it commits transaction with a record
// of outcome, or only a record of prepareErr.
func (s *Store) commitOutcome(ctx context.Context, transaction Transaction, requestID string, outcome requestOutcome, prepareErr error) (requestOutcome, error) {
	if protocol.IsRetryable(prepareErr) {
		return outcome, prepareErr
	}
	// This read follows the preparation, which may have failed on the effect of a duplicate of this request.
	if previous, err := s.requests.Get(ctx, requestID); err != nil || previous.Exists() {
		return previous.Value, err
	}
	if err := s.requireUnprunedRequest(ctx, &transaction, requestID); err != nil {
		return outcome, err
	}
	if _, isRefusal := errors.AsType[*protocol.Error](prepareErr); isRefusal {
		// A refusal is recorded too, so that a delayed duplicate cannot succeed after the client saw it.
		outcome, transaction.Then = requestOutcome{Refusal: protocol.ConvertError(prepareErr)}, nil
		outcome.Refusal.Message = protocol.TruncateText(outcome.Refusal.Message, maxRefusalLength)
	} else if prepareErr != nil {
		return outcome, prepareErr
	}
	if strings.HasPrefix(requestID, protocol.KeyedRequestIDPrefix) {
		outcome.UnixTime = time.Now().Unix()
	}
	transaction.Then = append(transaction.Then, s.requests.Put(requestID, outcome))
	_, err := s.Commit(ctx, transaction)
	return outcome, err
}

// FindRequestResult returns the result of ApplyOnce with requestID, if that is recorded.
func FindRequestResult[Result any](ctx context.Context, s *Store, requestID string) (result Result, found bool, err error) {
	outcome, err := s.requests.Get(ctx, requestID)
	if outcome.Exists() {
		err = outcome.Value.decodeResult(&result)
	}
	return result, outcome.Exists(), err
}

// requestOutcome is the recorded result of a write.
type requestOutcome struct {
	Record  protocol.TagRecord `cbor:"1,keyasint,omitzero"`
	Refusal *protocol.Error    `cbor:"2,keyasint,omitempty"`
	// Result is any result other than a protocol.TagRecord.
	Result cbor.RawMessage `cbor:"3,keyasint,omitempty"`
	// UnixTime is that of the write, and is set only for an ID with protocol.KeyedRequestIDPrefix.
	UnixTime int64 `cbor:"4,keyasint,omitempty"`
}

func encodeResult(result any) requestOutcome {
	if record, isRecord := result.(protocol.TagRecord); isRecord {
		return requestOutcome{Record: record}
	}
	return requestOutcome{Result: protocol.Marshal(result)}
}

// decodeResult returns the refusal, or stores the result in target.
func (o requestOutcome) decodeResult(target any) error {
	if o.Refusal != nil {
		return o.Refusal
	}
	if record, isRecord := target.(*protocol.TagRecord); isRecord {
		*record = o.Record
		return nil
	}
	return protocol.Unmarshal(o.Result, target)
}

// GetForUpdate reads a record and makes transaction conditional on it.
func GetForUpdate[V any](ctx context.Context, transaction *Transaction, table *Table[V], key string) (Record[V], error) {
	record, err := table.Get(ctx, key)
	transaction.If = append(transaction.If, table.IfUnchanged(record))
	return record, err
}
