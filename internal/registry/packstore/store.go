// Package packstore stores a registry's objects in immutable, replicated packs. It combines the file format
// (pack), the records in etcd (catalog), the files on each node (replica) and the digest index (index).
//
// Timeouts in this package decide only when to try another node or to report unavailability. No durability
// claim depends on them.
package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	// retryTimeout is how long an operation is retried while too few nodes answer.
	retryTimeout  = 3 * time.Second
	retryInterval = 100 * time.Millisecond
)

var errStoreClosed = protocol.Errorf(protocol.CodeUnavailable, "the pack store is closed")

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
	// Index, unless nil, replaces the Pebble index, which is too slow to open in each schedule of a simulation.
	Index Index
	// HandleFatalError is as in index.Open. It must not return.
	HandleFatalError func()
}

// Index is the interface of index.Index.
type Index interface {
	AddPack(packID uuid.UUID, entries []pack.Entry) error
	RemovePack(packID uuid.UUID) error
	HasPack(packID uuid.UUID) (bool, error)
	ListPacks() ([]uuid.UUID, error)
	FindLocations(digests ...object.Digest) ([]index.Location, error)
	Failure() error
	Reset() error
	Close() error
}

// Store is one node's access to all objects of the cluster. It is safe for concurrent use.
type Store struct {
	directory string
	metadata  *metadata.Store
	logger    *slog.Logger
	catalog   *catalog.Catalog
	cluster   *cluster
	index     Index
	indexer   *indexer

	calls nodeCalls
	// heldPacks maps the ID of each pack of an open Writer to that *Writer.
	heldPacks sync.Map
	// suspectedReplicas has the IDs of the replicas whose nodes were recently asked to verify them.
	suspectedReplicas sync.Map
	// unusableFiles has each uncataloged replica.File that is not a readable pack.
	unusableFiles sync.Map
	// updateRefusalTime, unless nil, is when this node last found no space for a plan or bundle.
	updateRefusalTime atomic.Pointer[time.Time]
	// repairKeys has the catalog keys that the next repair pass examines.
	repairKeys keySet

	uploadSlots     *semaphore.Weighted
	backgroundBytes *semaphore.Weighted

	// lifetime ends the goroutines counted by tasks. taskMutex orders their start before Close.
	lifetime  context.Context
	stop      context.CancelCauseFunc
	taskMutex sync.Mutex
	tasks     sync.WaitGroup
}

type nodeCalls struct {
	listHeldPacks      nodeCall[protocol.Empty, []uuid.UUID]
	listAbsentReplicas nodeCall[int64, []uuid.UUID]
	deleteOrphans      nodeCall[protocol.Empty, protocol.Empty]
	verifyReplicas     nodeCall[[]uuid.UUID, nodeVerification]
	pingNodes          nodeCall[[]string, []string]
}

// Open returns the store in config.Directory. ctx bounds only the call. It waits for no other node.
func Open(ctx context.Context, config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if err := durable.MakeDirectory(config.Directory, 0o700); err != nil {
		return nil, err
	}
	// The index opens first because its lock protects the whole directory.
	if config.Index == nil {
		var err error
		if config.Index, err = index.Open(filepath.Join(config.Directory, "index"), config.Logger, config.HandleFatalError); err != nil {
			return nil, err
		}
	}
	s := &Store{
		directory:       config.Directory,
		metadata:        config.Metadata,
		logger:          config.Logger,
		index:           config.Index,
		uploadSlots:     semaphore.NewWeighted(maxConcurrentUploads),
		backgroundBytes: semaphore.NewWeighted(maxBackgroundBytes),
	}
	s.calls = nodeCalls{
		listHeldPacks:      newNodeCall("packs/held", time.Minute, s.listLocalHeldPacks),
		listAbsentReplicas: newNodeCall("replicas/list-absent", time.Minute, s.listLocalAbsentReplicas),
		deleteOrphans:      newNodeCall("replicas/delete-orphans", 10*time.Minute, s.deleteLocalOrphans),
		verifyReplicas:     newNodeCall("replicas/verify-packs", 10*time.Minute, s.verifyLocalReplicas),
		pingNodes:          newNodeCall("replicas/ping-nodes", 5*time.Second, s.pingNodes),
	}
	s.lifetime, s.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	if err := s.openComponents(ctx, config); err != nil {
		return nil, errors.Join(fmt.Errorf("open the pack store in %s: %w", config.Directory, err), s.Close())
	}
	s.startTask(s.indexer.followCatalog)
	s.startTask(s.indexer.runRemovalLoop)
	return s, nil
}

func (s *Store) openComponents(ctx context.Context, config Config) (err error) {
	if s.catalog, err = catalog.Open(ctx, config.Metadata); err != nil {
		return err
	}
	if s.cluster, err = openCluster(ctx, s.lifetime, config); err != nil {
		return err
	}
	if err := migrateRecoveryDirectory(s.directory); err != nil {
		return err
	}
	// This comes before the indexer, which would remove every pack that the catalog lacks.
	if err := s.joinHistory(ctx); err != nil {
		return err
	}
	s.indexer, err = newIndexer(s)
	return err
}

// Close stops background work. Call it before closing Config.Metadata.
func (s *Store) Close() error {
	s.taskMutex.Lock()
	s.stop(errStoreClosed)
	s.taskMutex.Unlock()
	s.tasks.Wait()
	return s.index.Close()
}

// RegisterRoutes serves the node-to-node routes.
func (s *Store) RegisterRoutes(router *access.Router) {
	s.cluster.local.RegisterRoutes(router)
	s.calls.listHeldPacks.registerRoute(router)
	s.calls.listAbsentReplicas.registerRoute(router)
	s.calls.deleteOrphans.registerRoute(router)
	s.calls.verifyReplicas.registerRoute(router)
	s.calls.pingNodes.registerRoute(router)
}

// CallNode runs send, a request to the named node, with a context that ends after timeout or as soon as the node
// stops answering pings. It fails at once if the node is already known to be unresponsive.
func (s *Store) CallNode(ctx context.Context, name string, timeout time.Duration, send func(context.Context) error) error {
	return s.cluster.callNode(name, func(node replica.Node) error {
		if client, isRemote := node.(*replica.Client); isRemote {
			return client.RunRequest(ctx, timeout, send)
		}
		return send(ctx)
	})
}

// StartMaintenance starts repair, orphan cleanup and scrubbing, which run until Close.
func (s *Store) StartMaintenance() {
	s.catalog.Observe(func(record catalog.Record) { s.repairKeys.addKey(record.Key) })
	s.startTask(s.runRepairLoop)
	s.startTask(s.runScrubLoop)
	s.startTask(s.runWriteProbeLoop)
	s.startTask(s.runRetirementPruningLoop)
}

// startTask runs task, which must end with s.lifetime, in a goroutine that a later Close waits for.
func (s *Store) startTask(task func()) {
	s.taskMutex.Lock()
	defer s.taskMutex.Unlock()
	if s.lifetime.Err() != nil {
		go task()
		return
	}
	s.tasks.Go(task)
}

// retryWhileUnavailable repeats attempt for retryTimeout after it first fails with protocol.CodeUnavailable.
// Metadata operations have already been retried, so their failures are final.
func retryWhileUnavailable[T any](ctx context.Context, attempt func() (T, error)) (T, error) {
	result, err := attempt()
	deadline := time.Now().Add(retryTimeout)
	for protocol.HasCode(err, protocol.CodeUnavailable) && !errors.Is(err, kv.ErrUnavailable) && time.Now().Before(deadline) {
		if err := notify.Sleep(ctx, retryInterval); err != nil {
			return result, err
		}
		result, err = attempt()
	}
	return result, err
}
