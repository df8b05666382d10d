// Package packstore stores a registry's objects in immutable, replicated packs.
package packstore

import (
	"context"
	"io"
	"log/slog"
	"net/http"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// Config holds the dependencies of a Store.
type Config struct {
	// Directory holds this node's replicas and index. Open creates it.
	Directory string
	// NodeName is this node's key in Metadata.Nodes(), which must already list every node of the cluster.
	NodeName string
	Metadata *metadata.Store
	// Transport carries requests to other nodes, and authenticates them with protocol.ScopeNode.
	Transport http.RoundTripper
	Logger    *slog.Logger
}

// Store is one node's access to all objects of the cluster. It is safe for concurrent use.
type Store struct{}

// Open returns the store in config.Directory. ctx bounds only the call. It contacts no other node.
func Open(ctx context.Context, config Config) (*Store, error) { panic("unimplemented") }

// Close stops background work. Call it before closing Config.Metadata.
func (s *Store) Close() error { panic("unimplemented") }

// RegisterRoutes serves the node-to-node routes.
func (s *Store) RegisterRoutes(router *access.Router) { panic("unimplemented") }

// OpenObject implements object.Source. It finds every object committed, through any node, before the call.
// The reader returns only verified bytes, and ctx bounds its reads.
func (s *Store) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	panic("unimplemented")
}

// FindMissing returns, in order, the digests that are in no live pack that a reachable node holds.
func (s *Store) FindMissing(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	panic("unimplemented")
}

// Confirmation is the result of Confirm.
type Confirmation struct {
	// Generation is the condition for committing a version that references the confirmed objects.
	Generation metadata.Generation
	// Missing lists the objects that must be written again.
	Missing []object.Digest
	// Sizes has the size of each requested object, in request order, or -1 if it is missing.
	Sizes []int64
}

// Confirm checks that each object is in live packs that 2 nodes (1 in a one-node cluster) hold now, fsynced.
func (s *Store) Confirm(ctx context.Context, digests []object.Digest) (Confirmation, error) {
	panic("unimplemented")
}

// ReplicationSummary counts the live packs by the replicas that reachable nodes confirm.
type ReplicationSummary struct {
	PackCount int   `json:"pack_count"`
	PackBytes int64 `json:"pack_bytes"`
	// ReplicationFactor is the number of replicas that each pack should have.
	ReplicationFactor int `json:"replication_factor"`
	// UnderReplicatedCount includes UnavailableCount, the packs with no confirmed replica.
	UnderReplicatedCount int      `json:"under_replicated_count"`
	UnavailableCount     int      `json:"unavailable_count"`
	UnreachableNodes     []string `json:"unreachable_nodes"`
}

// SummarizeReplication asks every node which replicas it holds.
func (s *Store) SummarizeReplication(ctx context.Context) (ReplicationSummary, error) {
	panic("unimplemented")
}

// Writer is an object.Sink whose objects are durable and readable once Commit returns.
type Writer struct{}

// NewWriter returns an empty Writer. The caller must call Close.
func (s *Store) NewWriter() *Writer { panic("unimplemented") }

// PutObject implements object.Sink. After a read error the Writer is still usable.
func (w *Writer) PutObject(ctx context.Context, content io.Reader) (object.Info, error) {
	panic("unimplemented")
}

// Commit returns once every object put before the call is in live packs, fsynced on 2 nodes. The Writer
// then accepts further objects.
func (w *Writer) Commit(ctx context.Context) error { panic("unimplemented") }

// Close releases the Writer. Uncommitted objects may or may not be stored.
func (w *Writer) Close() { panic("unimplemented") }
