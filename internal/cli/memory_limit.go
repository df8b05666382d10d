package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/bundle"
)

// agentMemoryLimit keeps garbage from doubling the memory of concurrent decoders.
const agentMemoryLimit = bundle.DecoderMemory + 80<<20

// startHeapSize exceeds what "wisp run" allocates for an image of 180,000 files.
const startHeapSize = 96 << 20

// limitMemory makes the garbage collector work harder near size, unless GOMEMLIMIT states another limit.
func limitMemory(size int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(size)
	}
}

// isCollectionPostponed keeps an overlapping call of postponeFirstCollection from saving the temporary settings as the original ones.
var isCollectionPostponed atomic.Bool

// postponeFirstCollection lets the process grow to size before its first garbage collection, and then restores the settings.
// The collections of a small heap would interrupt the check of a large image several times. See journal/boot-verification.md.
func postponeFirstCollection(size int64) {
	if isCollectionPostponed.Swap(true) {
		return
	}
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(size, limit))
	runtime.AddCleanup(new(*byte), func(struct{}) {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
		isCollectionPostponed.Store(false)
	}, struct{}{})
}
