package wire

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestBlockIsIndependentOfTheEarlierUsesOfItsEncoder(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	generateText := func(maxLineCount int) (text []byte) {
		for range 4 + random.IntN(maxLineCount) {
			text = fmt.Appendf(text, "layer %d\n", random.IntN(500))
		}
		return text
	}

	for index := range 24 {
		maxLineCount := []int{10, 300, 6000}[index%3]
		content, dictionary := generateText(maxLineCount), generateText(maxLineCount)
		require.Equal(t, newEncoder(zstd.SpeedBetterCompression, dictionary, smallWindowSize).EncodeAll(content, nil), compressBlock(content, dictionary))
		require.Equal(t, blockCompressor.Compress(content), compressBlock(content, nil))
	}
}
