package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/object"
)

// isMostlyHoles reports whether samples show that three quarters of a large file are zeros. The decoders of GPU code and of
// several bases need disk space for the whole size of a file, which may be many times what the robot needs to store it.
func isMostlyHoles(ctx context.Context, source object.Source, current *file) bool {
	const minSize, sampleCount = 8 << 20, 16
	if current.Size < minSize {
		return false
	}

	dataCount := 0
	for index := range int64(sampleCount) {
		sample := readSample(ctx, source, current, current.Size*(2*index+1)/(2*sampleCount), sparse.BlockSize)
		if sample == nil || slices.Max(sample) != 0 {
			dataCount++
		}
		if dataCount > sampleCount/4 {
			return false
		}
	}
	return true
}
