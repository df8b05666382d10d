package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// workload has an image for each non-empty subset of three files, so pushes often reuse files of deleted versions.
type workload struct {
	images []gctest.Image
	// storedObjects has the pages, files and chunks of each version.
	storedObjects map[object.Digest][]object.Digest
}

func newWorkload(t *testing.T, files [3][]byte) *workload {
	created := &workload{storedObjects: map[object.Digest][]object.Digest{}}
	for subset := 1; subset < 1<<len(files); subset++ {
		var contents [][]byte
		var chunks []object.Digest
		for index, content := range files {
			if subset&(1<<index) != 0 {
				contents = append(contents, content)
				for chunk := range slices.Chunk(content, pack.ChunkSize) {
					chunks = append(chunks, object.ComputeDigest(chunk))
				}
			}
		}
		image := gctest.NewImage(t, nil, contents...)
		created.images, created.storedObjects[image.Version] = append(created.images, image), append(chunks, image.Digests...)
	}
	return created
}

// node runs the production services of one registry node.
type node struct {
	simulation *simulation
	name       string
	router     *access.Router
	metadata   *metadata.Store
	packs      *packstore.Store
	ingest     *ingest.Service
	collector  *gc.Service
	isIsolated atomic.Bool
}

// simulation is the state of one schedule.
type simulation struct {
	t          *testing.T
	seed       uint64
	directory  string
	workload   *workload
	nodes      []*node
	etcd       keyValueStore
	lifetime   context.Context
	stopActors context.CancelFunc

	hasFaults         atomic.Bool
	corruptsReads     atomic.Bool
	hasCorruptedReads atomic.Bool
	// delayedMessageCount counts the messages in transit that were sent while hasFaults was set.
	delayedMessageCount atomic.Int64

	// etcd.mutex protects the remaining fields.
	lostDiskCount int
	trace         []string
	decodedValues map[*mvccpb.KeyValue]any
	packEntries   map[uuid.UUID][]pack.Entry
}

func newSimulation(t *testing.T, seed uint64, images *workload, nodeCount int) *simulation {
	// A memory filesystem makes the replicas' fsync calls free.
	directory, err := os.MkdirTemp("/dev/shm", "wisp-simulation-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	s := &simulation{
		t: t, seed: seed, directory: directory, workload: images, lifetime: t.Context(),
		decodedValues: map[*mvccpb.KeyValue]any{}, packEntries: map[uuid.UUID][]pack.Entry{},
	}
	s.etcd.revision, s.etcd.values, s.etcd.checkWrites = 1, map[string]*mvccpb.KeyValue{}, s.checkWrites
	uuid.SetRand(&lockedRandom{source: rand.NewChaCha8(object.ComputeDigest(fmt.Append(nil, seed)))})
	for index := range nodeCount {
		s.nodes = append(s.nodes, &node{simulation: s, name: fmt.Sprint("node", index)})
	}
	for _, n := range s.nodes {
		n.startServices(t)
	}
	return s
}

func (n *node) startServices(t *testing.T) {
	ctx, logger := t.Context(), slog.New(slog.DiscardHandler)
	var err error
	n.metadata, err = metadata.Open(ctx, &backend{node: n}, metadata.Options{Signer: metadatatest.Signer, NodeName: n.name, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(n.metadata.Close)
	_, err = n.metadata.Nodes().CompareAndPut(ctx, n.name, 0, metadata.Node{Name: n.name, Endpoint: "https://" + n.name})
	require.NoError(t, err)
	n.packs, err = packstore.Open(ctx, packstore.Config{
		Directory: filepath.Join(n.simulation.directory, n.name), NodeName: n.name, Metadata: n.metadata,
		Transport: transport{n}, Logger: logger, Index: &memoryIndex{},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.packs.Close()) })
	n.router = access.NewRouter(func(*http.Request) (access.Principal, error) { return access.Principal{Scope: protocol.ScopeNode}, nil })
	n.packs.RegisterRoutes(n.router)
	n.ingest, n.collector = ingest.New(n.metadata, n.packs), gc.NewService(n.metadata, n.packs, logger)
}

// lockedRandom makes pack and replica IDs, and therefore placement, depend on the seed.
type lockedRandom struct {
	mutex  sync.Mutex
	source *rand.ChaCha8
}

func (r *lockedRandom) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.source.Read(buffer)
}
