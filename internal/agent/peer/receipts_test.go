package peer_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/object"
)

// countingSource counts the bytes that are read from its objects.
type countingSource struct {
	object.Source
	byteCount atomic.Int64
}

func (s *countingSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.Source.OpenObject(ctx, digest)
	return countingReader{reader, &s.byteCount}, err
}

type countingReader struct {
	object.Reader
	byteCount *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.byteCount.Add(int64(count))
	return count, err
}

// copyToSite lets robotCount robots fetch objects from holder at the same time. configure can replace what a robot serves.
func copyToSite(t *testing.T, holder object.Source, objects []object.Info, robotCount int, configure func(int, *peer.Config)) {
	config := newConfig(t, "holder")
	config.Objects = holder
	holderMesh, _ := peertest.Start(t, config)
	meshes, stores := make([]*peer.Mesh, robotCount), make([]object.MemoryStore, robotCount)
	for index := range meshes {
		config := newConfig(t, fmt.Sprint("robot-", index))
		config.Objects = &stores[index]
		configure(index, &config)
		meshes[index], _ = peertest.Start(t, config)
	}
	peertest.Connect(t, append(meshes, holderMesh)...)

	var group errgroup.Group
	for index, mesh := range meshes {
		group.Go(func() error {
			missing, err := mesh.FetchObjects(t.Context(), objects, &stores[index])
			if err == nil && len(missing) > 0 {
				return fmt.Errorf("%s lacks %d objects", mesh.Name(), len(missing))
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestOnlyHolderSendsFewCopiesToManyRobots(t *testing.T) {
	t.Parallel()
	const robotCount, maxCopyCount = 8, 2.5
	source, objects := generateObjects(500)
	holder := &countingSource{Source: source.limitRate(400e6)}
	copyToSite(t, holder, objects, robotCount, func(int, *peer.Config) {})

	var totalSize int64
	for _, info := range objects {
		totalSize += info.Size
	}
	copyCount := float64(holder.byteCount.Load()) / float64(totalSize)
	t.Logf("the holder sent %.2f copies", copyCount)
	require.Less(t, copyCount, maxCopyCount)
}

func TestFetchSurvivesReceiptsOfRobotsThatServeNothing(t *testing.T) {
	t.Parallel()
	source, objects := generateObjects(120)
	copyToSite(t, source.limitRate(400e6), objects, 4, func(index int, config *peer.Config) {
		switch index {
		case 0:
			config.Objects = testSource{}
		case 1:
			config.Objects = testSource{isHung: true}
		}
	})
}
