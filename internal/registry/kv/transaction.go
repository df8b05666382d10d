package kv

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// MaxTransactionSize limits the conditions of a transaction, and separately its operations. It leaves
// room below etcd's default --max-txn-ops for the additions of Options.InterceptCommit.
const MaxTransactionSize = 120

// maxConcurrentTransactions is the number of outcome slots of one node.
const maxConcurrentTransactions = 128

// Condition is a precondition of a transaction. Table.IfRevision creates one.
type Condition struct {
	key      string
	revision int64
	// value, unless empty, is what the record had at revision. The condition then also holds after rewrites of it.
	value string
	// isPrefix applies the comparison of revision to every key that starts with key.
	isPrefix bool
	// isMaximum also accepts earlier revisions.
	isMaximum bool
}

func (c Condition) toComparison() clientv3.Cmp {
	if c.value != "" {
		return clientv3.Compare(clientv3.Value(c.key), "=", c.value)
	}
	comparison := clientv3.Compare(clientv3.ModRevision(c.key), "=", c.revision)
	if c.isMaximum {
		comparison = clientv3.Compare(clientv3.ModRevision(c.key), "<", c.revision+1)
	}
	if c.isPrefix {
		return comparison.WithPrefix()
	}
	return comparison
}

// Operation is a write of a transaction. Table.Put and Table.Delete create one.
type Operation struct {
	request clientv3.Op
	// valueType is nil for a deletion.
	valueType reflect.Type
	recordKey string
	value     any
	isRaw     bool
}

// RecordKey returns the key of the written record in Store.AllTables.
func (o Operation) RecordKey() string { return o.recordKey }

// Value returns the written value, or nil for a deletion.
func (o Operation) Value() any { return o.value }

// IsRaw reports whether Store.AllTables created the operation.
func (o Operation) IsRaw() bool { return o.isRaw }

// CommitFunc has the contract of Store.Commit.
type CommitFunc func(context.Context, Transaction) (int64, error)

// Transaction applies all of Then atomically if all of If hold. It may write each key only once.
type Transaction struct {
	If   []Condition
	Then []Operation
	// AuditPrefix starts the detail of each audited change.
	AuditPrefix string
	// IgnoresRestore lets the transaction commit during an unfinished restore.
	IgnoresRestore bool
}

// outcomeSlot is a key in which one transaction at a time records its ID and outcome. Each attempt
// compares the key's revision, so at most one attempt takes effect, and a later attempt reads the
// outcome of an earlier one whose response was lost.
type outcomeSlot struct {
	key      string
	revision int64
}

func newOutcomeSlots(keyPrefix string) chan *outcomeSlot {
	pool := make(chan *outcomeSlot, maxConcurrentTransactions)
	for index := range maxConcurrentTransactions {
		pool <- &outcomeSlot{key: keyPrefix + strconv.Itoa(index)}
	}
	return pool
}

// Commit applies transaction at most once, also across leader elections, and returns the revision of
// the records that it wrote. They are then durable on a majority. ErrConflict means that the
// transaction has no effect, now or later. After any other error the outcome is unknown.
func (s *Store) Commit(ctx context.Context, transaction Transaction) (int64, error) {
	if size := max(len(transaction.If), len(transaction.Then)); size > MaxTransactionSize {
		return 0, fmt.Errorf("transaction size %d exceeds the limit of %d", size, MaxTransactionSize)
	}
	return s.interceptCommit(ctx, transaction, s.sendTransaction)
}

func (s *Store) sendTransaction(ctx context.Context, transaction Transaction) (int64, error) {
	var comparisons []clientv3.Cmp
	for _, condition := range transaction.If {
		comparisons = append(comparisons, condition.toComparison())
	}
	var writes []clientv3.Op
	for _, operation := range transaction.Then {
		request := s.unknownFields.restoreFields(operation, transaction.If)
		if s.shouldCompress != nil && s.shouldCompress(operation.recordKey) {
			request = compressValue(request)
		}
		writes = append(writes, request)
	}
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case slot := <-s.outcomeSlots:
		defer func() { s.outcomeSlots <- slot }()
		return s.commitOnce(ctx, slot, comparisons, writes)
	}
}

func (s *Store) commitOnce(ctx context.Context, slot *outcomeSlot, comparisons []clientv3.Cmp, writes []clientv3.Op) (int64, error) {
	transactionID := rand.Text()
	committed, rejected := transactionID+" committed", transactionID+" rejected"
	guarded := clientv3.OpTxn(comparisons,
		append(writes, clientv3.OpPut(slot.key, committed)),
		[]clientv3.Op{clientv3.OpPut(slot.key, rejected)})
	readOutcome := clientv3.OpGet(slot.key)
	for {
		response, err := s.executeOperation(ctx, clientv3.OpTxn(
			[]clientv3.Cmp{Condition{key: slot.key, revision: slot.revision}.toComparison()},
			[]clientv3.Op{guarded, readOutcome},
			[]clientv3.Op{readOutcome}))
		if err != nil {
			return 0, err
		}
		results := response.Txn().Responses
		slot.revision = 0
		for _, stored := range results[len(results)-1].GetResponseRange().Kvs {
			slot.revision = stored.ModRevision
			s.progress.observeRevision(stored.ModRevision)
			switch string(stored.Value) {
			case committed:
				return stored.ModRevision, nil
			case rejected:
				return 0, ErrConflict
			}
		}
		// An abandoned transaction or an earlier process wrote the slot; retry at its revision.
	}
}

// RetryOnConflict calls attempt, which reads records and commits a transaction, until it returns
// anything but ErrConflict.
func RetryOnConflict[T any](attempt func() (T, error)) (T, error) {
	for {
		if result, err := attempt(); !errors.Is(err, ErrConflict) {
			return result, err
		}
	}
}
