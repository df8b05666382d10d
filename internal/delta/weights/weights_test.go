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

var floatFormats = []formatID{formatFloat32, formatFloat16, formatBFloat16, formatWidenedFloat16, formatWidenedBFloat16}

func generateNumbers(seed uint64, count int, deviation float64) []float64 {
	random, numbers := rand.New(rand.NewPCG(seed, 0)), make([]float64, count)
	for index := range numbers {
		numbers[index] = deviation * random.NormFloat64()
	}
	return numbers
}

// packNumbers scales numbers of about 0.02 to the range of an integer format.
func packNumbers(id formatID, numbers []float64) []byte {
	numberFormat := &formats[id]
	packed := make([]byte, len(numbers)*numberFormat.size)
	for index, number := range numbers {
		if numberFormat.size == 1 {
			number *= 1500
		}
		numberFormat.storeValue(packed[index*numberFormat.size:], numberFormat.roundNumber(number))
	}
	return packed
}

func addNumbers(left, right []float64) []float64 {
	sum := slices.Clone(left)
	for index, number := range right {
		sum[index] += number
	}
	return sum
}

// generateTensor returns count numbers from N(0, 0.02), the same for each seed, plus N(0, noise).
func generateTensor(id formatID, seed uint64, count int, noise float64) []byte {
	return packNumbers(id, addNumbers(generateNumbers(seed, count, 0.02), generateNumbers(^seed, count, noise)))
}

func requireRoundTrip(t testing.TB, base, expected []byte) (payload []byte) {
	t.Helper()
	payload, err := Encode(t.Context(), base, expected, ListTensors(bytes.NewReader(expected), int64(len(expected))), 0)
	require.NoError(t, err)
	actual, err := decodePayload(t.Context(), base, payload, len(expected))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "decoded target differs")
	return payload
}

func TestCostIsNearEntropyAtAnyAlignment(t *testing.T) {
	t.Parallel()
	const count = 50_000
	maxBitsWithBase := [formatCount]float64{20.3, 7.3, 4.3, 7.3, 4.3, 1.4, 1.4}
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
	require.Len(t, findSegments(base, target, nil, 0), 1)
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
	for _, id := range floatFormats {
		base = append(base, generateTensor(id, uint64(id), count, 0)...)
		target = slices.Concat(target, []byte("tensor:"), generateTensor(id, uint64(id), count, 0.0002), generateTensor(id, 9, count, 0))
	}
	return base, target
}

// checkGoldenNumbers decodes a table and numbers. The remainder's format has its golden files in package delta.
func checkGoldenNumbers(t *testing.T, name string, version int, generate func() (base, target []byte)) []segment {
	base := archivetest.ReadGolden(t, name+".base", func() []byte { base, _ := generate(); return base })
	expected := archivetest.ReadGolden(t, name+".target", func() []byte { _, target := generate(); return target })
	table := archivetest.ReadGolden(t, name+".segments", func() []byte {
		return encodeSegments(findSegments(base, expected, ListTensors(bytes.NewReader(expected), int64(len(expected))), 0))
	})
	segments, _, err := decodeSegments(table, version, len(base), len(expected))
	require.NoError(t, err)
	stream := archivetest.ReadGolden(t, name+".numbers", func() []byte {
		stream, _, err := encodeNumbers(t.Context(), segments, base, expected)
		require.NoError(t, err)
		return stream
	})

	decodeSegment, actual := newSegmentDecoder(arith.NewDecoder(bytes.NewReader(stream)), version), make([]byte, len(expected))
	for _, current := range segments {
		decodeSegment(current, base, actual)
		require.Equal(t, expected[current.start:current.end], actual[current.start:current.end])
	}
	return segments
}

func TestGoldenSegmentsOfRelease1(t *testing.T) {
	t.Parallel()
	require.GreaterOrEqual(t, len(checkGoldenNumbers(t, "model", minFormatVersion, nil)), 2*len(floatFormats))
}

func TestGoldenMatrices(t *testing.T) {
	t.Parallel()
	segments := checkGoldenNumbers(t, "matrices", FormatVersion, func() (base, target []byte) { return generateMixedModels(24) })
	require.True(t, slices.ContainsFunc(segments, func(current segment) bool { return current.kernelSize > 1 }))
	require.True(t, slices.ContainsFunc(segments, func(current segment) bool { return current.hasBase && current.baseFormatID != current.formatID }))
	require.True(t, slices.ContainsFunc(segments, func(current segment) bool { return !current.hasBase }))
}

func TestGoldenTransposedMatrix(t *testing.T) {
	t.Parallel()
	require.True(t, checkGoldenNumbers(t, "transposed", FormatVersion, generateTallModels)[0].isTransposed)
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
	matrixBase, matrices := generateMixedModels(8)
	tallBase, tallMatrices := generateTallModels()
	base = slices.Concat(base, matrixBase, tallBase)
	for _, seed := range [][]byte{matrices, tallMatrices, target, base, target[:len(target)/2], []byte("no floats")} {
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
