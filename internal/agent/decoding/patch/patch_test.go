package patch

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireRoundTrip returns the patch of target.
func requireRoundTrip(t testing.TB, base, target []byte) []byte {
	var encoded, actual bytes.Buffer
	output := bufio.NewWriter(&encoded)
	require.NoError(t, Encode(output, base, bytes.NewReader(target), int64(len(target))))
	require.NoError(t, output.Flush())

	input := bufio.NewReader(bytes.NewReader(encoded.Bytes()))
	require.NoError(t, Decode(&actual, base, input, int64(len(target))))
	require.True(t, bytes.Equal(target, actual.Bytes()))
	require.Zero(t, input.Buffered())
	return encoded.Bytes()
}

func generateBytes(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestMovedAndModifiedContentBecomesZeros(t *testing.T) {
	t.Parallel()
	content := generateBytes(1_010_001)
	base := content[:1_000_000]
	target := slices.Concat(base[600_003:], content[len(base):], base[:500_000])
	for offset := 0; offset < len(target); offset += 100 {
		target[offset] |= 0x40
	}

	encoded := requireRoundTrip(t, base, target)
	require.Less(t, len(encoded)-bytes.Count(encoded, []byte{0}), 16_000)
}

func FuzzPatch(f *testing.F) {
	base := generateBytes(300)
	f.Add(base, base[7:])
	f.Add(base, requireRoundTrip(f, base, base[7:]))
	f.Add([]byte{}, base)
	f.Fuzz(func(t *testing.T, base, data []byte) {
		requireRoundTrip(t, base, data)

		var output bytes.Buffer
		if Decode(&output, base, bufio.NewReader(bytes.NewReader(data)), 293) == nil {
			require.Equal(t, 293, output.Len())
		}
	})
}
