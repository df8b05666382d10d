package weights

import (
	"bufio"
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// generateTensor returns count numbers from N(0, 0.02), the same for each seed, plus N(0, noise).
func generateTensor(id formatID, seed uint64, count int, noise float64) []byte {
	random, numberFormat := rand.New(rand.NewPCG(seed, 0)), formats[id]
	tensor := make([]byte, count*numberFormat.size)
	for index := range count {
		value := 0.02*random.NormFloat64() + noise*random.NormFloat64()
		// This factor gives a float32 the exponent bias of numberFormat.
		rebiased := math.Ldexp(math.Abs(value), 1<<(numberFormat.exponentBits-1)-128)
		number := math.Float32bits(float32(rebiased)) >> (23 - numberFormat.mantissaBits)
		if value < 0 {
			number |= numberFormat.signBit()
		}
		numberFormat.storeValue(tensor[index*numberFormat.size:], number)
	}
	return tensor
}

func requireRoundTrip(t testing.TB, base, expected []byte) (payload []byte) {
	t.Helper()
	payload, err := Encode(t.Context(), base, expected)
	require.NoError(t, err)
	actual, err := decodePayload(t.Context(), base, payload, len(expected))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "decoded target differs")
	return payload
}

func TestCostIsNearEntropyAtAnyAlignment(t *testing.T) {
	t.Parallel()
	const count = 50_000
	maxBitsWithBase := [formatCount]float64{20.3, 7.3, 4.3, 7.3, 4.3}
	for id := range formatCount {
		for headerSize := range 4 {
			base := slices.Concat(archivetest.GenerateText(1, 101), generateTensor(id, 1, count, 0), []byte("trailer"))
			target := slices.Concat(archivetest.GenerateText(1, 120+headerSize), generateTensor(id, 1, count, 0.0002))
			require.True(t, Detect(target))
			require.Less(t, 8*float64(len(requireRoundTrip(t, base, target)))/count, maxBitsWithBase[id], "format %d", id)
			require.Less(t, 8*float64(len(requireRoundTrip(t, nil, target)))/count, float64(formats[id].mantissaBits)+3.9, "format %d", id)
		}
	}
}

func TestFollowsReorderedTensorsAndSkipsUnchangedOnes(t *testing.T) {
	t.Parallel()
	const count = 50_000
	frozen := generateTensor(formatFloat32, 3, 10*count, 0)
	base := slices.Concat([]byte("a"), generateTensor(formatFloat32, 1, count, 0), frozen, []byte("bc"), generateTensor(formatBFloat16, 2, count, 0))
	target := slices.Concat(generateTensor(formatBFloat16, 2, count, 0.0002), []byte("def"), generateTensor(formatFloat32, 1, count, 0.0002), frozen)
	require.Less(t, len(requireRoundTrip(t, base, target)), (20+4)*count/8+2*blockSize)
	require.Less(t, len(requireRoundTrip(t, base, base)), 64)
}

func TestKeepsSpecialValues(t *testing.T) {
	t.Parallel()
	base, target := generateTensor(formatFloat32, 1, 20_000, 0), generateTensor(formatFloat32, 1, 20_000, 0.0002)
	specials := []uint32{0, 1, 0x80000000, 0x7f800000, 0xff800000, 0x7fc00001, 0xffffffff, 0x7f7fffff}
	for index := range len(specials) * len(specials) {
		formats[formatFloat32].storeValue(base[1004*index:], specials[index/len(specials)])
		formats[formatFloat32].storeValue(target[1004*index:], specials[index%len(specials)])
	}
	require.Len(t, findSegments(base, target), 1)
	requireRoundTrip(t, base, target)
	requireRoundTrip(t, nil, target)
}

func TestOtherDataIsNotDetected(t *testing.T) {
	t.Parallel()
	for _, data := range [][]byte{nil, make([]byte, 100_000), archivetest.GenerateText(1, 100_000), archivetest.GenerateNoise(1, 100_000)} {
		require.False(t, Detect(data))
		requireRoundTrip(t, data[:len(data)/2], data)
	}
}

// generateModels returns files with a tensor of each format with a base, and one without.
func generateModels(count int) (base, target []byte) {
	for id := range formatCount {
		base = append(base, generateTensor(id, uint64(id), count, 0)...)
		target = slices.Concat(target, []byte("tensor:"), generateTensor(id, uint64(id), count, 0.0002), generateTensor(id, 9, count, 0))
	}
	return base, target
}

// The remainder's format has its golden files in package delta.
func TestGoldenSegments(t *testing.T) {
	t.Parallel()
	base, expected := generateModels(1100)
	base = archivetest.ReadGolden(t, "model.base", func() []byte { return base })
	expected = archivetest.ReadGolden(t, "model.target", func() []byte { return expected })
	table := archivetest.ReadGolden(t, "model.segments", func() []byte { return encodeSegments(findSegments(base, expected)) })
	segments, _, err := decodeSegments(table, len(base), len(expected))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(segments), 2*int(formatCount))
	stream := archivetest.ReadGolden(t, "model.numbers", func() []byte { return encodeNumbers(segments, base, expected) })
	numbers, actual := newSegmentCoder(arith.NewDecoder(bytes.NewReader(stream))), make([]byte, len(expected))
	for _, current := range segments {
		numbers.codeSegment(current, base, actual)
		require.Equal(t, expected[current.start:current.end], actual[current.start:current.end])
	}
}

func TestRejectsInvalidPayloads(t *testing.T) {
	t.Parallel()
	base, target := generateModels(2048)
	payload := requireRoundTrip(t, base, target)
	for _, invalid := range [][]byte{nil, payload[:len(payload)-1], append(slices.Clone(payload), 0), append([]byte{payload[0], FormatVersion + 1}, payload[2:]...)} {
		_, err := decodePayload(t.Context(), base, invalid, len(target))
		require.Error(t, err)
	}
	_, err := decodePayload(t.Context(), base[:100], payload, len(target))
	require.ErrorContains(t, err, "outside the base of 100 bytes")
	_, err = decodePayload(t.Context(), base, payload, math.MaxInt)
	require.ErrorContains(t, err, "is not from 0 to")
}

func FuzzEncode(f *testing.F) {
	for id := range formatCount {
		f.Add(generateTensor(id, 1, 1100, 0), generateTensor(id, 1, 1100, 0.002)[1:])
	}
	f.Fuzz(func(t *testing.T, base, target []byte) { requireRoundTrip(t, base, target) })
}

func FuzzDecode(f *testing.F) {
	base, target := generateModels(1024)
	for _, seed := range [][]byte{target, base, target[:len(target)/2], []byte("no floats")} {
		f.Add(requireRoundTrip(f, base, seed), uint16(len(seed)))
	}
	f.Fuzz(func(t *testing.T, payload []byte, size uint16) {
		if actual, err := decodePayload(t.Context(), base, payload, int(size)); err == nil {
			require.Len(t, actual, int(size))
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	for name, id := range map[string]formatID{"float32": formatFloat32, "bfloat16": formatBFloat16} {
		base, target := generateTensor(id, 1, 1<<22, 0), generateTensor(id, 1, 1<<22, 0.0002)
		payload := requireRoundTrip(b, base, target)
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(target)))
			for b.Loop() {
				_, err := decodePayload(b.Context(), base, payload, len(target))
				require.NoError(b, err)
			}
		})
	}
}

func decodePayload(ctx context.Context, base, payload []byte, size int) ([]byte, error) {
	decoder, err := NewDecoder(bufio.NewReader(bytes.NewReader(payload)), len(base), size)
	if err != nil {
		return nil, err
	}
	return decoder.Decode(ctx, base)
}
