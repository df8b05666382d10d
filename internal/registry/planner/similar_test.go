package planner

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestEachEditedShardMatchesItsOriginal(t *testing.T) {
	t.Parallel()
	for _, sizeStep := range []int{0, 8} {
		t.Run(fmt.Sprintf("sizes differ by %d", sizeStep), func(t *testing.T) {
			t.Parallel()
			source := &object.MemoryStore{}
			var files, candidates []object.Info
			var expected []fileMatch
			for index := range 2 * maxSimilarFileCount {
				original := archivetest.GenerateNoise(byte(index), minSimilarFileSize+index*sizeStep)
				file, candidate := source.Add(slices.Concat(original[:500], make([]byte, 40), original[500:])), source.Add(original)
				files, candidates = slices.Insert(files, 0, file), slices.Insert(candidates, 0, candidate)
				expected = append(expected, fileMatch{file, candidate.Digest, true})
			}

			assert.Subset(t, findSimilarFiles(t.Context(), source, files, candidates), expected)
		})
	}
}
