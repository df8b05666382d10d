package cli

import (
	"os"
	"runtime/debug"

	"github.com/wisp-registry/wisp/internal/bundle"
)

// agentMemoryLimit keeps garbage from doubling the memory of concurrent decoders.
const agentMemoryLimit = bundle.DecoderMemory + 80<<20

// limitMemory makes the garbage collector work harder near size, unless GOMEMLIMIT states another limit.
func limitMemory(size int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(size)
	}
}
