package match_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/match"
)

func TestFindFollowsMovedRangesAcrossChangedBytes(t *testing.T) {
	t.Parallel()
	content := make([]byte, 21_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	base := content[:20_000]
	target := slices.Concat(base[12_000:], content[20_000:], base[:12_000])
	for offset := 25; offset < len(target); offset += 50 {
		target[offset]++
	}
	actual, err := match.Find(t.Context(), base, target)
	require.NoError(t, err)
	require.Equal(t, []match.Match{{BaseStart: 12_000, Length: 8000}, {TargetStart: 9000, Length: 12_000}}, actual)
}

func TestFindJoinsMatchesAcrossParts(t *testing.T) {
	t.Parallel()
	const size = 13 << 20
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, expected := range []match.Match{{Length: size}, {TargetStart: 1000, Length: size - 1000}, {TargetStart: size - 1000, Length: 1000}} {
		actual, err := match.Find(t.Context(), content[expected.TargetStart:], content)
		require.NoError(t, err)
		require.Equal(t, []match.Match{expected}, actual)
	}
}

func TestFindFollowsShiftedSparseData(t *testing.T) {
	t.Parallel()
	const size, shift = 4 << 20, 1 << 20
	base, random := bytes.Repeat([]byte{0xfe}, size), rand.New(rand.NewPCG(1, 1))
	for range size / 80 {
		base[random.IntN(size)] = 0
	}
	actual, err := match.Find(t.Context(), base, base[shift:])
	require.NoError(t, err)
	last := actual[len(actual)-1]
	require.Equal(t, shift, last.Diagonal())
	require.Less(t, int(last.TargetStart), 64<<10)
}
