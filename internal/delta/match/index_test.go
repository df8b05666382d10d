package match

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateBase returns random words from a small vocabulary, with runs of zeros.
func generateBase(size int) []byte {
	random, base := rand.New(rand.NewPCG(1, uint64(size))), []byte(nil)
	for len(base) < size {
		if base = binary.LittleEndian.AppendUint32(base, random.Uint32N(1000)*0x9E3779B1); random.IntN(100) == 0 {
			base = append(base, make([]byte, random.IntN(100))...)
		}
	}
	return base[:size]
}

func TestIndexListsEachSeedThatDiffersFromItsPredecessor(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, seedLength, 100, 200_000, minConcurrentIndexSize + 1} {
		base := generateBase(size)
		x := newIndex(base)
		expected, previous := make([][]int32, 1<<(64-x.hashShift)), uint64(1)
		for offset := 0; offset+seedLength <= size; offset += x.stride {
			if seed := binary.LittleEndian.Uint64(base[offset:]); seed != previous {
				expected[x.hashSeed(seed)], previous = append(expected[x.hashSeed(seed)], int32(offset)), seed
			}
		}
		for hash, offsets := range expected {
			if actual := x.offsets[x.starts[hash]:x.starts[hash+1]]; !slices.Equal(offsets, actual) {
				require.Equal(t, offsets, actual, "size %d, hash %d", size, hash)
			}
		}
	}
}

func BenchmarkIndex(b *testing.B) {
	for name, size := range map[string]int{"20kB": 20_000, "1MB": 1e6, "7MB": 7e6, "48MB": 48e6} {
		base := generateBase(size)
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				newIndex(base)
			}
		})
	}
}
