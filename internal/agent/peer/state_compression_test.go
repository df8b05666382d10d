package peer

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestCompressedStatesCostTheirChangedBytes(t *testing.T) {
	t.Parallel()
	const changedSize, maxOverhead = 100, 100
	for _, size := range []int{200, 1000, 4000, 100_000} {
		previous := testenv.GenerateContent("previous", size)
		states := map[string][]byte{
			"edited": slices.Concat(previous[:size/2], testenv.GenerateContent("added", changedSize), previous[size/2:]),
			"new":    {1}, "replaced": {2}, "cleared": {},
		}
		previousStates := map[string][]byte{"edited": previous, "replaced": {1}, "cleared": {1}}
		sent := update{States: maps.Clone(states)}
		sent.compressStates(previousStates)
		encoded := protocol.Marshal(sent)
		if size <= 4000 { // The dictionary has at most 8 KiB.
			require.LessOrEqual(t, len(encoded), changedSize+maxOverhead+size/20, "state of %d bytes", size)
		}

		var received update
		require.NoError(t, protocol.Unmarshal(encoded, &received))
		require.NoError(t, received.decompressStates(previousStates))
		require.Equal(t, states, received.States)
	}
}

func TestInvalidCompressedStateIsRefused(t *testing.T) {
	t.Parallel()
	previousStates := map[string][]byte{"topic": {0}}
	oversized := update{States: map[string][]byte{"topic": make([]byte, maxStateSize+1)}}
	oversized.compressStates(previousStates)
	require.ErrorContains(t, oversized.decompressStates(previousStates), "exceeds the limit")

	corrupt := update{CompressedStates: map[string][]byte{"topic": {0xff}}}
	require.ErrorContains(t, corrupt.decompressStates(previousStates), `decompress the state of topic "topic"`)
}
