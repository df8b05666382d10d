package distribution

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestScanReadsRemainderAfterOverflow(t *testing.T) {
	t.Parallel()
	data := make([]byte, (scanQueueLength+3)*scanBlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	scan, store := &uploadScan{queue: make(chan []byte, scanQueueLength)}, &object.MemoryStore{}
	for piece := range slices.Chunk(data, 10_000) {
		_, _ = scan.Write(piece)
	}
	require.True(t, scan.hasOverflowed)
	scan.chunk = store.Add(data)
	close(scan.queue)

	input := &scanInput{ctx: t.Context(), packs: store, scan: scan, current: bytes.NewReader(nil)}
	_, err := io.Copy(io.Discard, object.NewVerifyingReader(input, scan.chunk))
	require.NoError(t, err)
}
