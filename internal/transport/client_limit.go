package transport

import (
	"math"
	"runtime/debug"
)

const (
	// bytesPerClient is the memory that one connection or request may cost, with its share of the garbage.
	bytesPerClient = 256 << 10
	minClientLimit = 2048
	// defaultClientLimit applies to a process without a memory limit.
	defaultClientLimit = 16_384
)

// GetClientLimit returns how many connections, and how many running requests, fit the memory limit of this process.
func GetClientLimit() int64 { return computeClientLimit(debug.SetMemoryLimit(-1)) }

func computeClientLimit(memoryLimit int64) int64 {
	if memoryLimit == math.MaxInt64 {
		return defaultClientLimit
	}
	return max(memoryLimit/bytesPerClient, minClientLimit)
}
