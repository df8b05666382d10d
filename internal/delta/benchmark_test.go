package delta_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta"
)

var (
	basePath   = flag.String("base", os.DevNull, "base file of BenchmarkPair")
	targetPath = flag.String("target", os.Args[0], "target file of BenchmarkPair")
)

func BenchmarkPair(b *testing.B) {
	base, err := os.ReadFile(*basePath)
	require.NoError(b, err)
	target, err := os.ReadFile(*targetPath)
	require.NoError(b, err)
	var alignment *delta.Alignment
	b.Run("align", func(b *testing.B) {
		b.SetBytes(int64(len(target)))
		for b.Loop() {
			alignment, err = delta.Align(b.Context(), base, target)
			require.NoError(b, err)
		}
	})
	for level := range delta.LevelSparse + 1 {
		b.Run(fmt.Sprintf("decode-level-%d", level), func(b *testing.B) {
			encoder := delta.NewEncoder(level)
			require.NoError(b, encoder.Encode(b.Context(), alignment))
			stream := encoder.Finish()
			b.SetBytes(int64(len(target)))
			b.ReportAllocs()
			for b.Loop() {
				decoder, err := delta.NewDecoder(bytes.NewReader(stream))
				require.NoError(b, err)
				require.NoError(b, decoder.Decode(b.Context(), io.Discard, base, len(target)))
			}
			b.ReportMetric(float64(len(stream)), "stream-bytes")
			b.ReportMetric(float64(alignment.EstimateCost(level).Time), "estimated-ns")
		})
	}
}
