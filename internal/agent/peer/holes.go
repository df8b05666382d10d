package peer

import (
	"context"
	"os"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// measureHolesRoute answers with a size for each digest.
var measureHolesRoute = protocol.NewRoute[[]object.Digest, []int64]("peer/measure-holes", "").WithRequestLimit(40 * findBatchCount)

// MeasureHoles returns, for each of digests, the largest size of holes that a trusted member reports in its copy.
func (m *Mesh) MeasureHoles(ctx context.Context, digests []object.Digest) map[object.Digest]int64 {
	holeSizes := map[object.Digest]int64{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, member := range slices.DeleteFunc(m.Members(), Member.IsDistrusted) {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, extendTimeout(findTimeout, member.RoundTrip))
			defer cancel()
			for batch := range slices.Chunk(digests, findBatchCount) {
				sizes, err := Call(ctx, m, member.Name, measureHolesRoute, batch)
				if err != nil || len(sizes) != len(batch) {
					m.logger.Debug("measure holes", "peer", member.Name, "error", err)
					return
				}

				mutex.Lock()
				for index, digest := range batch {
					holeSizes[digest] = max(holeSizes[digest], sizes[index])
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	return holeSizes
}

func (m *Mesh) serveMeasureHoles(ctx context.Context, digests []object.Digest) ([]int64, error) {
	sizes := make([]int64, len(digests))
	if m.config.Objects == nil {
		return sizes, nil
	}
	for index, digest := range digests {
		reader, err := m.config.Objects.OpenObject(ctx, digest)
		if err != nil {
			continue
		}
		if stored, isFile := reader.(interface{ File() *os.File }); isFile {
			sizes[index], _ = sparse.MeasureFile(stored.File(), reader.Size()) // A failure counts as no holes.
		}
		reader.Close()
	}
	return sizes, nil
}
