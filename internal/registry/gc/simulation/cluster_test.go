package simulation

import (
	"context"
	"errors"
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
	"github.com/stretchr/testify/assert"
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

// node is one process of a registry node, with the production services.
type node struct {
	simulation *simulation
	index      int
	name       string
	directory  string
	lifetime   context.Context
	kill       context.CancelFunc
	router     *access.Router
	metadata   *metadata.Store
	packs      *packstore.Store
	ingest     *ingest.Service
	collector  *gc.Service
	hasStarted atomic.Bool
	isIsolated atomic.Bool
}

// simulation is the state of one schedule.
type simulation struct {
	t         *testing.T
	seed      uint64
	directory string
	workload  *workload
	nodes     []atomic.Pointer[node]
	// zonesByNode is empty in a cluster without zones.
	zonesByNode map[string]string
	etcd        keyValueStore
	lifetime    context.Context
	stopActors  context.CancelFunc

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

func newSimulation(t *testing.T, seed uint64, images *workload, nodeCount int, zones string) *simulation {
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
	s.zonesByNode = map[string]string{}
	for index, zone := range zones {
		s.zonesByNode[fmt.Sprint("node", index)] = string(zone)
	}
	s.nodes = make([]atomic.Pointer[node], nodeCount)
	for index := range s.nodes {
		s.nodes[index].Store(s.newNode(index, s.createDisk()))
	}
	for _, n := range s.listNodes() {
		require.NoError(t, n.startServices())
	}
	return s
}

// listNodes returns the latest process of each node.
func (s *simulation) listNodes() (nodes []*node) {
	for index := range s.nodes {
		nodes = append(nodes, s.nodes[index].Load())
	}
	return nodes
}

// newNode makes directory the disk that the invariants examine for the node with that index.
func (s *simulation) newNode(index int, directory string) *node {
	n := &node{simulation: s, index: index, name: fmt.Sprint("node", index), directory: directory}
	n.lifetime, n.kill = context.WithCancel(s.lifetime)
	link := filepath.Join(s.directory, n.name)
	assert.NoError(s.t, errors.Join(os.RemoveAll(link), os.Symlink(directory, link)))
	return n
}

func (n *node) startServices() (err error) {
	t, ctx, logger := n.simulation.t, n.lifetime, slog.New(slog.DiscardHandler)
	if n.metadata, err = metadata.Open(ctx, &backend{node: n}, metadata.Options{Signer: metadatatest.Signer, NodeName: n.name, Logger: logger}); err != nil {
		return err
	}
	t.Cleanup(n.metadata.Close)
	if _, err = n.metadata.Nodes.Table().Update(ctx, n.name, func(member metadata.Node) metadata.Node {
		member.Name, member.Endpoint, member.Zone = n.name, "https://"+n.name, n.simulation.zonesByNode[n.name]
		return member
	}); err != nil {
		return err
	}
	if n.packs, err = packstore.Open(ctx, packstore.Config{
		Directory: n.directory, NodeName: n.name, Metadata: n.metadata, Transport: transport{n}, Logger: logger, Index: &memoryIndex{},
	}); err != nil {
		return err
	}
	t.Cleanup(func() { require.NoError(t, n.packs.Close()) })
	n.router = access.NewRouter(func(*http.Request) (access.Principal, error) { return access.Principal{Scope: protocol.ScopeNode}, nil })
	n.packs.RegisterRoutes(n.router)
	n.ingest, n.collector = ingest.New(n.metadata, n.packs), gc.NewService(n.metadata, n.packs, logger)
	if n.simulation.seed%3 != 0 {
		// The smallest limits make every cache evict, and put every mark into a file. Half of these schedules also merge packs.
		n.collector.Limits = gc.Limits{CachedObjectCount: 1, CachedPageCount: 1, BufferedMarkCount: 4, LookupLength: 1, RepackLength: 1, UnmergedPackCount: int(n.simulation.seed%3-1) * 100}
	}
	n.hasStarted.Store(true)
	return nil
}

func (n *node) isKilled() bool { return n.lifetime.Err() != nil }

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
