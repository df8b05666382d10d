package peer_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/object"
)

// testSource serves contents unverified, optionally at a limited rate or not at all.
type testSource struct {
	contents map[object.Digest][]byte
	limiter  *rate.Limiter
	isHung   bool
}

func (s testSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if s.isHung {
		<-ctx.Done()
	}
	content, found := s.contents[digest]
	if !found {
		return nil, object.ErrNotFound
	}
	if s.limiter != nil {
		if err := s.limiter.WaitN(ctx, len(content)); err != nil {
			return nil, err
		}
	}
	return object.NewBytesReader(content), nil
}

func (s testSource) hasObject(digest object.Digest) bool { return s.contents[digest] != nil }

// selectObjects returns a source with only the given objects.
func (s testSource) selectObjects(objects []object.Info) testSource {
	selected := testSource{contents: map[object.Digest][]byte{}}
	for _, info := range objects {
		selected.contents[info.Digest] = s.contents[info.Digest]
	}
	return selected
}

func (s testSource) limitRate(bitsPerSecond float64) testSource {
	s.limiter = rate.NewLimiter(rate.Limit(bitsPerSecond/8), maxObjectSize)
	return s
}

const maxObjectSize = 128 << 10

func generateObjects(count int) (testSource, []object.Info) {
	random, source := rand.NewChaCha8([32]byte{}), testSource{contents: map[object.Digest][]byte{}}
	objects := make([]object.Info, count)
	for index := range objects {
		content := make([]byte, 16+random.Uint64()%(maxObjectSize-16))
		_, _ = random.Read(content)
		objects[index] = object.ComputeInfo(content)
		source.contents[objects[index].Digest] = content
	}
	return source, objects
}

// startSite returns an empty robot, followed by one for each source.
func startSite(t testing.TB, sources ...testSource) []*peer.Mesh {
	meshes := []*peer.Mesh{startMesh(t, "empty")}
	for index, source := range sources {
		config := newConfig(t, fmt.Sprint("robot-", index))
		config.Objects, config.HasObject = source, source.hasObject
		mesh, _ := peertest.Start(t, config)
		meshes = append(meshes, mesh)
	}
	peertest.Connect(t, meshes...)
	return meshes
}

// requireFetch checks that every object is either stored or in expectedMissing.
func requireFetch(t testing.TB, mesh *peer.Mesh, objects, expectedMissing []object.Info) {
	var sink object.MemoryStore
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	actualMissing, err := mesh.FetchObjects(ctx, objects, &sink)
	require.NoError(t, err)
	require.Equal(t, expectedMissing, actualMissing)
	for _, info := range objects {
		_, err := sink.OpenObject(t.Context(), info.Digest)
		require.Equal(t, slices.Contains(expectedMissing, info), err != nil)
	}
}

func TestObjectsAreFoundAndFetchedAcrossPeers(t *testing.T) {
	t.Parallel()
	source, objects := generateObjects(300)
	client := startSite(t, source.selectObjects(objects[:150]), testSource{}, source.selectObjects(objects[100:290]))[0]

	actual, _, err := client.FindMissing(t.Context(), object.ListDigests(objects))
	require.NoError(t, err)
	require.Equal(t, object.ListDigests(objects[290:]), actual)
	objects[0].Size = 0 // unknown
	requireFetch(t, client, objects, objects[290:])
}

func TestFetchSkipsSlowAndHungPeers(t *testing.T) {
	t.Parallel()
	source, objects := generateObjects(400)
	client := startSite(t, source.limitRate(1e5), testSource{isHung: true}, source)[0]
	requireFetch(t, client, objects, nil)
	client.DemoteMembers() // Congestion also demotes the fast peer.
	requireFetch(t, client, objects, nil)
}

func TestFetchRejectsCorruptData(t *testing.T) {
	t.Parallel()
	source, objects := generateObjects(200)
	corrupt := testSource{contents: map[object.Digest][]byte{}}
	for _, info := range objects {
		corrupt.contents[info.Digest] = make([]byte, info.Size)
	}
	faulty, err := peer.Listen(newConfig(t, "faulty"))
	require.NoError(t, err)
	faulty.ServeUnverified(corrupt)
	peertest.RunInBackground(t, faulty.Run)
	meshes := startSite(t, source.selectObjects(objects[1:]))
	peertest.Connect(t, append(meshes, faulty)...)
	requireFetch(t, meshes[0], objects, objects[:1])
}

func TestCorruptObjectIsReportedAndNeverServedWhole(t *testing.T) {
	t.Parallel()
	source, objects := generateObjects(20)
	for _, info := range objects[:5] {
		source.contents[info.Digest][0]++
	}
	reports := make(chan object.Digest, 100)
	config := newConfig(t, "server")
	config.Objects, config.ReportCorrupt = source, func(digest object.Digest) { reports <- digest }
	server, _ := peertest.Start(t, config)

	response, err := peer.ReadObjectsRoute.Open(t.Context(), newTransport(t, config), "https://"+server.Addresses()[0], object.ListDigests(objects))
	require.NoError(t, err)
	defer response.Close()
	require.ErrorIs(t, object.ReadStream(peer.NewDecompressingReader(response), func(object.Info, io.Reader) error { return nil }), io.ErrUnexpectedEOF)
	require.Equal(t, objects[0].Digest, <-reports)

	client := startMesh(t, "client")
	peertest.Connect(t, client, server)
	requireFetch(t, client, objects, objects[:5])
}

type failingSink struct{ err error }

func (s failingSink) PutObject(context.Context, io.Reader) (object.Info, error) {
	return object.Info{}, s.err
}

func TestFetchReturnsSinkError(t *testing.T) {
	t.Parallel()
	source, objects := generateObjects(100)
	expected := errors.New("disk is full")
	_, err := startSite(t, source)[0].FetchObjects(t.Context(), objects, failingSink{expected})
	require.ErrorIs(t, err, expected)
}

// BenchmarkFetchObjects fills an empty robot. The sources of a limited case share 100 Mbit/s (12.5 MB/s).
func BenchmarkFetchObjects(b *testing.B) {
	source, objects := generateObjects(2000)
	limited := source.limitRate(100e6)
	for name, sources := range map[string][]testSource{
		"unlimited":                 {source, source, source},
		"limited":                   {limited, limited, limited},
		"limited,one-holder-of-29":  append(make([]testSource, 28), limited),
		"limited,one-slow,one-hung": {limited, source.limitRate(1e6), {isHung: true}},
	} {
		b.Run(name, func(b *testing.B) {
			client, byteCount := startSite(b, sources...)[0], int64(0)
			for _, info := range objects {
				byteCount += info.Size
			}
			b.SetBytes(byteCount)
			for b.Loop() {
				requireFetch(b, client, objects, nil)
			}
		})
	}
}

func TestAllRobotsGetALargeObjectFromItsOnlyHolder(t *testing.T) {
	t.Parallel()
	content := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	info := object.ComputeInfo(content)
	meshes := startSite(t, testSource{}, testSource{}, testSource{contents: map[object.Digest][]byte{info.Digest: content}})
	for index, mesh := range meshes[:3] {
		t.Run(fmt.Sprint("robot ", index), func(t *testing.T) {
			t.Parallel()
			requireFetch(t, mesh, []object.Info{info}, nil)
		})
	}
}
