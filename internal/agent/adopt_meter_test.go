package agent

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/sparse"
)

func TestAdoptionCountsAnUnfinishedFileWithoutItsHoles(t *testing.T) {
	t.Parallel()
	meter := writeMeter{writtenBytes: new(atomic.Int64)}
	for _, step := range []struct {
		value              byte
		expectedBlockCount int64
	}{{1, 1}, {0, 1}, {1, 2}} {
		_, err := meter.Write(bytes.Repeat([]byte{step.value}, sparse.BlockSize))
		require.NoError(t, err)
		require.Equal(t, step.expectedBlockCount*sparse.BlockSize, meter.writtenBytes.Load())
	}
}
