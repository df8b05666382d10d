// Package kv stores typed tables in etcd, with transactions, mirrors and requests that apply at most once.
//
// Every read is linearizable unless it comes from a Mirror or follows WithBarrier. Every operation retries across leader
// elections, and fails with ErrUnavailable if there is no quorum.
package kv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	operationTimeout = 15 * time.Second
	retryInterval    = 25 * time.Millisecond
)

var (
	// ErrUnavailable reports that etcd has no quorum or did not answer. A write that fails with it
	// may or may not take effect.
	ErrUnavailable = protocol.Errorf(protocol.CodeUnavailable, "metadata is unavailable")
	// ErrConflict reports that a transaction had no effect because a condition was false.
	ErrConflict = errors.New("metadata changed concurrently")
)

// Backend is a connection to an etcd cluster: cluster.Member implements it.
type Backend interface {
	// Client returns an etcd client that supports at least Do, Watch and RequestProgress.
	Client() *clientv3.Client
	// BeginAttempt returns a context that ends once an unanswered request should be sent again. The timeout
	// doubles with each of the timeoutCount earlier attempts that timed out, so that a slow request can finish.
	// It returns an error if the cluster is known to have no quorum.
	BeginAttempt(ctx context.Context, timeoutCount int) (context.Context, context.CancelFunc, error)
	// IsLeader reports whether this process is the Raft leader.
	IsLeader() bool
	// IsFull reports whether the records exceed the database's quota.
	IsFull() bool
	// Close releases the connection.
	Close()
}

// Options configures a Store.
type Options struct {
	// ClusterID is part of every key.
	ClusterID string
	// NodeName must be unique among the open stores of a cluster.
	NodeName string
	// InterceptCommit receives every transaction, and commits it, with any additions, by calling send.
	InterceptCommit func(ctx context.Context, transaction Transaction, send CommitFunc) (int64, error)
	// ShouldCompress, unless nil, takes a key of AllTables, and reports whether its value is stored compressed. Every read decompresses.
	ShouldCompress func(recordKey string) bool
	Logger         *slog.Logger
}

// Store is one node's connection to the tables. It is safe for concurrent use.
type Store struct {
	backend         Backend
	client          *clientv3.Client
	logger          *slog.Logger
	keyPrefix       string
	nodeName        string
	interceptCommit func(context.Context, Transaction, CommitFunc) (int64, error)
	outcomeSlots    chan *outcomeSlot
	unknownFields   unknownFields
	progress        readProgress
	sharedReads     sharedReads
	shouldCompress  func(recordKey string) bool
	// conflictRetries lets one request at a time repeat its transaction after a conflict.
	conflictRetries *semaphore.Weighted

	// lifetime ends the goroutines counted by background.
	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup

	requests *Table[requestOutcome]
	counters *Table[uint64]
}

// New returns a Store on backend, which the caller closes after the Store. The Store keeps the values of ctx.
func New(ctx context.Context, backend Backend, options Options) *Store {
	s := &Store{
		backend:         backend,
		client:          backend.Client(),
		logger:          options.Logger,
		keyPrefix:       "/wisp/v1/" + options.ClusterID + "/",
		nodeName:        options.NodeName,
		interceptCommit: options.InterceptCommit,
		shouldCompress:  options.ShouldCompress,
		conflictRetries: semaphore.NewWeighted(1),
	}
	s.lifetime, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.sharedReads = newSharedReads(s)
	s.outcomeSlots = newOutcomeSlots(s.keyPrefix + "receipts/" + options.NodeName + "/")
	s.requests = NewTable[requestOutcome](s, "requests")
	s.counters = NewTable[uint64](s, "counters")
	return s
}

// Close stops all mirrors and tasks of the store.
func (s *Store) Close() {
	s.stop()
	s.background.Wait()
}

// StartTask runs task in a goroutine. Close cancels its context and waits for it.
func (s *Store) StartTask(task func(ctx context.Context)) {
	s.background.Go(func() { task(s.lifetime) })
}

// GetNodeName returns Options.NodeName.
func (s *Store) GetNodeName() string { return s.nodeName }

// IsFull reports whether the records exceed the database's quota.
func (s *Store) IsFull() bool { return s.backend.IsFull() }

// ReadRevision returns a revision that includes every write completed before the call.
func (s *Store) ReadRevision(ctx context.Context) (int64, error) {
	if revision := s.getBarrierRevision(ctx); revision != 0 {
		return revision, nil
	}
	_, revision, err := s.readLinearizably(ctx, 0, s.keyPrefix, clientv3.WithCountOnly())
	return revision, err
}

// executeOperation sends an idempotent operation until etcd answers it.
func (s *Store) executeOperation(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	deadline := time.Now().Add(operationTimeout)
	for timeoutCount := 0; ; {
		attemptContext, cancel, err := s.backend.BeginAttempt(ctx, timeoutCount)
		if err != nil {
			return clientv3.OpResponse{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		response, err := s.client.Do(attemptContext, operation)
		if errors.Is(attemptContext.Err(), context.DeadlineExceeded) {
			timeoutCount++
		}
		cancel()
		if err == nil {
			return response, nil
		}
		if refusal := convertRefusal(err); refusal != nil {
			return response, refusal
		}
		if time.Now().After(deadline) || s.lifetime.Err() != nil {
			// The attempt's context error is not wrapped: it is not the caller's.
			return response, fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		}
		if err := notify.Sleep(ctx, retryInterval); err != nil {
			return response, err
		}
	}
}

// convertRefusal returns nil unless etcd would refuse the same request again.
func convertRefusal(err error) error {
	etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err)
	if !isEtcdError {
		return nil
	}
	switch etcdError.Code() {
	case codes.InvalidArgument, codes.PermissionDenied:
		return protocol.Errorf(protocol.CodeInvalid, "the metadata database refuses the request: %w", err)
	case codes.OutOfRange: // The revision is compacted, so the caller's request can succeed if it starts again.
		return err
	default:
		return nil
	}
}
