package cluster

import (
	"context"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

// maxHungHeapGrowth is by how many bytes the heap may grow while the member hangs.
const maxHungHeapGrowth = 1 << 30

// watchHeap restarts a node whose member hangs while it allocates, and otherwise returns when ctx ends. For a damaged
// page header, bbolt adds up to 2^32 pages to its free list, and nothing can interrupt that commit.
func (m *Member) watchHeap(ctx context.Context, getHeapBytes func() uint64) {
	for initialBytes := getHeapBytes(); m.config.HandleFatalError != nil && notify.Sleep(ctx, readProbeInterval) == nil; {
		switch heapBytes := getHeapBytes(); {
		case m.getStallDuration() < readProbeInterval:
			initialBytes = heapBytes
		case m.IsHung() && heapBytes > initialBytes+maxHungHeapGrowth:
			m.config.Logger.Error("the metadata store hangs and allocates memory, as it does for a damaged page", "initial_bytes", initialBytes, "heap_bytes", heapBytes)
			m.config.HandleFatalError()
		}
	}
}
