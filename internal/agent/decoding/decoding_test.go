package decoding

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/decoding/patch"
	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// testPlan implements Parts for all robots, and counts how often they decode a bundle.
type testPlan struct {
	root          object.Digest
	encodedRecipe []byte
	bundles       [][]byte
	descriptors   []protocol.Descriptor
	openCount     atomic.Int64
	// spaceErr is the result of reserveSpace.
	spaceErr error
	// lateIndex, unless zero, is a part whose descriptor never arrives.
	lateIndex int
}

func newTestPlan(t *testing.T, decodeTime time.Duration) *testPlan {
	registry := &object.MemoryStore{}
	var entries []manifest.Entry
	for index := range 12 {
		entries = append(entries, manifesttest.NewFile(fmt.Sprintf("file-%02d", index), registry.Add(testenv.GenerateContent(index, 600<<10))))
	}
	built, err := recipe.Build(t.Context(), registry, manifesttest.NewManifest(t, entries...), nil, nil, bundle.SupportedCodecs())
	require.NoError(t, err)
	require.Greater(t, len(built.Bundles), 2)

	plan := &testPlan{}
	plan.root, err = built.Target.ComputeRoot()
	require.NoError(t, err)
	plan.encodedRecipe, err = built.Encode()
	require.NoError(t, err)
	for index, spec := range built.Bundles {
		var encoded bytes.Buffer
		_, err := bundle.Encode(t.Context(), &encoded, spec, registry, []bundle.Codec{bundle.CodecStored, bundle.CodecZstd})
		require.NoError(t, err)
		hasher := object.NewHasher()
		require.NoError(t, bundle.Decode(t.Context(), hasher, bytes.NewReader(encoded.Bytes()), spec.RemoveCopies(), registry, t.TempDir()))

		descriptor := protocol.NewDescriptor(plan.ID(), index+1, encoded.Bytes())
		descriptor.Content, descriptor.DecodeTime = hasher.Info(), decodeTime
		plan.bundles, plan.descriptors = append(plan.bundles, encoded.Bytes()), append(plan.descriptors, descriptor)
	}
	return plan
}

func (p *testPlan) ID() object.Digest { return p.root }

func (p *testPlan) WaitForDescriptor(ctx context.Context, index int) (protocol.Descriptor, error) {
	if index == p.lateIndex {
		<-ctx.Done()
		return protocol.Descriptor{}, ctx.Err()
	}
	return p.descriptors[index-1], nil
}

func (p *testPlan) WaitForPart(ctx context.Context, _ int) error { return ctx.Err() }

func (p *testPlan) OpenPart(_ context.Context, index int) (io.ReadCloser, error) {
	p.openCount.Add(1)
	return object.NewBytesReader(p.bundles[index-1]), nil
}

func (p *testPlan) reserveSpace(int64) (release func(), err error) { return func() {}, p.spaceErr }

// applyPlan succeeds only if the decoded files match the root digest.
func (p *testPlan) applyPlan(t *testing.T, pool *Pool, decoders site.Decoders) {
	update, err := recipe.Decode(p.encodedRecipe, p.root, nil)
	if !assert.NoError(t, err) {
		return
	}
	update.SpoolDirectory = t.TempDir()
	t.Cleanup(func() { pool.Release(p.ID()) })

	pool.publishRate(1e12)
	defer pool.Start(t.Context(), Job{Parts: p, Update: update, Decoders: decoders, ReserveSpace: p.reserveSpace})()
	openBundle := func(ctx context.Context, index int) (io.ReadCloser, error) { return p.OpenPart(ctx, index+1) }
	_, err = update.Apply(t.Context(), openBundle, nil, &object.MemoryStore{})
	assert.NoError(t, err)
}

func startMesh(t *testing.T, name string) *peer.Mesh {
	mesh, _ := peertest.Start(t, peertest.NewConfig(t, "cluster", "site", name))
	return mesh
}

func TestSiteDecodesEachBundleOnce(t *testing.T) {
	t.Parallel()
	plan, decoders := newTestPlan(t, time.Minute), site.Decoders{"a", "b", "c", "d"}
	var meshes []*peer.Mesh
	var pools []*Pool
	for index, name := range decoders {
		meshes = append(meshes, startMesh(t, name))
		pools = append(pools, NewPool(meshes[index], slog.Default()))
	}
	peertest.Connect(t, meshes...)

	var group sync.WaitGroup
	for _, pool := range pools {
		group.Go(func() { plan.applyPlan(t, pool, decoders) })
	}
	group.Wait()
	require.EqualValues(t, len(plan.bundles), plan.openCount.Load())
}

func TestRobotDecodesWhatAFaultyPeerDoesNotSupply(t *testing.T) {
	t.Parallel()
	succeed := func(context.Context, bundleID) (protocol.Empty, error) { return protocol.Empty{}, nil }
	for name, test := range map[string]struct {
		wait      func(context.Context, bundleID) (protocol.Empty, error)
		readDelay time.Duration
		isLANFast bool
	}{
		"wrong content": {succeed, 0, true},
		"slow LAN":      {succeed, time.Hour, false},
		"hung decoder": {func(ctx context.Context, _ bundleID) (protocol.Empty, error) {
			<-ctx.Done()
			return protocol.Empty{}, ctx.Err()
		}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			decodeTime := 50 * time.Millisecond
			if name == "wrong content" {
				decodeTime = time.Minute
			}
			plan, own, faulty := newTestPlan(t, decodeTime), startMesh(t, "own"), startMesh(t, "faulty")
			pool := NewPool(own, slog.Default())
			peer.Handle(faulty, waitRoute, test.wait)
			peer.HandleStream(faulty, readRoute, func(ctx context.Context, id bundleID, output *protocol.ResponseStream) error {
				select {
				case <-time.After(test.readDelay):
				case <-ctx.Done():
				}
				size, compressed := plan.descriptors[id.Index].Content.Size, peer.NewCompressingWriter(output)
				return errors.Join(patch.Encode(compressed, nil, bytes.NewReader(make([]byte, size)), size), compressed.Flush())
			})
			peertest.Connect(t, own, faulty)

			plan.applyPlan(t, pool, site.Decoders{"faulty", "faulty"})
			require.EqualValues(t, len(plan.bundles), plan.openCount.Load())
			require.Equal(t, test.isLANFast, pool.isLANFast())
		})
	}
}

func TestSlowCopyEndsAfterTheSample(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for limit, expected := range map[time.Duration]error{time.Minute: errSlowLAN, time.Hour: nil} {
			output := &timedWriter{Writer: io.Discard, size: 1000, limit: limit, startTime: time.Now()}
			var err error
			for range 20 {
				time.Sleep(sampleDuration / 5)
				_, err = output.Write(make([]byte, 1))
			}
			require.Equal(t, expected, err)
		}
	})
}

func TestBundlesGoToTheLeastBusyRobot(t *testing.T) {
	t.Parallel()
	first, second := newAssigner(site.Decoders{"a", "b", "c"}, 1e6), newAssigner(site.Decoders{"c", "a", "b"}, 1e6)
	for _, descriptor := range []protocol.Descriptor{{DecodeTime: time.Minute}, {PatchSize: 1e6}, {DecodeTime: time.Second}, {DecodeTime: time.Second}} {
		first.assignBundle(descriptor)
		second.assignBundle(descriptor)
	}
	require.ElementsMatch(t, first.decoders, first.names[:3])
	require.Equal(t, first.names[2], first.names[3])
	require.Equal(t, first.names, second.names)
}

func TestRobotsAgreeOnTheMeasuredRate(t *testing.T) {
	t.Parallel()
	first, second := NewPool(startMesh(t, "first"), slog.Default()), NewPool(startMesh(t, "second"), slog.Default())
	second.publishRate(1) // It measured while it was the first by name.
	peertest.Connect(t, first.mesh, second.mesh)
	go first.Run(t.Context())
	testenv.WaitUntil(t, func() bool { return first.getLANRate() > 1 && second.getLANRate() == first.getLANRate() })
}

func TestCodeBuildIsNotSharedOnSlowWiFi(t *testing.T) {
	t.Parallel()
	descriptor := protocol.Descriptor{Content: object.Info{Size: 14e6}, DecodeTime: time.Second / 2, PatchSize: 1e6}
	for rate, expected := range map[int64]bool{5e6 / 8: false, 50e6 / 8: false, 1e9 / 8: true} {
		s := &session{Job: Job{Update: &recipe.Update{}}, pool: NewPool(nil, nil), assigner: newAssigner(make(site.Decoders, 8), rate), slowdown: initialSlowdown}
		require.Equal(t, expected, s.isShared(descriptor), "%d bytes per second", rate)
	}
}

func TestRobotWithoutSpareSpaceKeepsNoContent(t *testing.T) {
	t.Parallel()
	plan, pool := newTestPlan(t, time.Minute), NewPool(startMesh(t, "own"), slog.Default())
	plan.spaceErr = syscall.ENOSPC
	plan.applyPlan(t, pool, site.Decoders{"own", "absent"})
	require.NotEmpty(t, pool.sessions[plan.ID()].contents)
	for _, decoded := range pool.sessions[plan.ID()].contents {
		require.Nil(t, decoded.file)
	}
}

func TestRobotDecodesAloneWhileItsCPUWouldBeIdle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		decodeTime  time.Duration
		lateIndex   int
		basesCopied chan struct{}
	}{
		"an earlier descriptor is late": {minAwaitedTime / 2, 1, nil},
		"bases are being copied":        {time.Minute, 0, make(chan struct{})},
	} {
		plan, pool := newTestPlan(t, test.decodeTime), NewPool(startMesh(t, "own"), slog.Default())
		update, err := recipe.Decode(plan.encodedRecipe, plan.root, nil)
		require.NoError(t, err)
		plan.lateIndex, update.SpoolDirectory = test.lateIndex, t.TempDir()
		pool.publishRate(1e12)
		stop := pool.Start(t.Context(), Job{Parts: plan, Update: update, BasesCopied: test.basesCopied, Decoders: site.Decoders{"own", "own"}, ReserveSpace: plan.reserveSpace})

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		content, err := update.ObtainContent(ctx, 1, nil)
		cancel()
		stop()
		require.NoError(t, err, name)
		require.Nil(t, content, name)
		require.Zero(t, plan.openCount.Load(), name)
	}
}
