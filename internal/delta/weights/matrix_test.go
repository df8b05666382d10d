package weights

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const testRowCount, testRowLength = 128, 1152

func scaleRows(matrix []float64, rowLength int) []float64 {
	factors, scaled := generateNumbers(2, len(matrix)/rowLength, 0.02), slices.Clone(matrix)
	for index := range scaled {
		scaled[index] *= 1 + factors[index/rowLength]
	}
	return scaled
}

func addLowRank(matrix []float64, rowLength, rank int) []float64 {
	left, right, sum := generateNumbers(3, len(matrix)/rowLength*rank, 0.015), generateNumbers(4, rowLength*rank, 0.015), slices.Clone(matrix)
	for index := range sum {
		sum[index] += computeProduct(left[index/rowLength*rank:][:rank], right[index%rowLength*rank:])
	}
	return sum
}

// addSmoothKernels changes the weights of each 3 by 3 kernel by nearly the same amount.
func addSmoothKernels(matrix []float64) []float64 {
	shared, sum := generateNumbers(5, len(matrix)/maxKernelSize, 0.0008), addNumbers(matrix, generateNumbers(6, len(matrix), 0.0002))
	for index := range sum {
		sum[index] += shared[index/maxKernelSize]
	}
	return sum
}

func addRelativeNoise(numbers []float64, deviation float64) []float64 {
	noisy := generateNumbers(7, len(numbers), deviation)
	for index, number := range numbers {
		noisy[index] = number * (1 + noisy[index])
	}
	return noisy
}

func TestStructuredChangesCostFewBits(t *testing.T) {
	t.Parallel()
	old := generateNumbers(1, testRowCount*testRowLength, 0.02)
	scaled, merged := scaleRows(old, testRowLength), addLowRank(old, testRowLength, 8)
	for name, testCase := range map[string]struct {
		baseID, id formatID
		numbers    []float64
		// maxBits is for each number. Without a model of the change, float16 needs 6 to 9.
		maxBits float64
	}{
		"float32 row factors":      {formatFloat32, formatFloat32, scaled, 1.1},
		"float16 row factors":      {formatFloat16, formatFloat16, scaled, 1.1},
		"float16 rank 8":           {formatFloat16, formatFloat16, merged, 2.4},
		"float32 rank 8":           {formatFloat32, formatFloat32, merged, 3.4},
		"rank 8 and row factors":   {formatFloat16, formatFloat16, scaleRows(merged, testRowLength), 2.4},
		"rounding noise":           {formatFloat32, formatFloat32, addRelativeNoise(old, 0x1p-25), 1.4},
		"smooth kernels":           {formatFloat16, formatFloat16, addSmoothKernels(old), 7.7},
		"rounded to float16":       {formatFloat32, formatFloat16, old, 0.02},
		"rounded to bfloat16":      {formatFloat32, formatBFloat16, old, 0.02},
		"widened from float16":     {formatFloat16, formatFloat32, old, 13.6},
		"quantized with row scale": {formatFloat32, formatInt8, scaled, 0.6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			payload := requireRoundTrip(t, packNumbers(testCase.baseID, old), packNumbers(testCase.id, testCase.numbers))
			require.Less(t, 8*float64(len(payload))/float64(len(old)), testCase.maxBits)
		})
	}
}

func TestValuesConvertExactly(t *testing.T) {
	t.Parallel()
	for _, id := range []formatID{formatFloat16, formatBFloat16, formatInt8, formatUint8} {
		numberFormat, previous := &formats[id], math.Inf(-1)
		for ordinal := -int64(numberFormat.signBit()); ordinal < int64(numberFormat.signBit()); ordinal++ {
			value := numberFormat.fromOrdinal(ordinal)
			number := numberFormat.convertValue(value)
			require.True(t, number >= previous && numberFormat.roundNumber(number) == value && numberFormat.getOrdinal(value) == ordinal, "format %d, value %#x", id, value)
			previous = number
		}
	}
	for _, number := range generateNumbers(1, 1000, 1) {
		for _, scaled := range []float64{number, number * 1e-42, number * 1e30} {
			require.Equal(t, math.Float32bits(float32(scaled)), formats[formatFloat32].roundNumber(scaled))
		}
	}
}

// testTensor is a matrix of a generated safetensors file.
type testTensor struct {
	name, typeName string
	rowCount       int
	numbers        []float64
}

func buildSafetensors(tensors ...testTensor) []byte {
	header := map[string]any{"__metadata__": map[string]string{"format": "pt"}}
	var data []byte
	for _, tensor := range tensors {
		start := len(data)
		data = append(data, packNumbers(formatsByName[tensor.typeName], tensor.numbers)...)
		header[tensor.name] = map[string]any{
			"dtype": tensor.typeName, "shape": []int{tensor.rowCount, len(tensor.numbers) / tensor.rowCount}, "data_offsets": []int{start, len(data)},
		}
	}
	encoded, _ := json.Marshal(header) // Every value is encodable.
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(encoded))), encoded, data)
}

// generateMixedModels returns models that use each kind of prediction.
func generateMixedModels(rowCount int) (base, target []byte) {
	const rowLength = 144
	var before, after []testTensor
	for index, change := range []struct {
		baseType, targetType string
		apply                func([]float64) []float64
	}{
		{"F32", "F32", func(old []float64) []float64 { return scaleRows(addLowRank(old, rowLength, 6), rowLength) }},
		{"F16", "F16", addSmoothKernels},
		{"F32", "BF16", func(old []float64) []float64 { return scaleRows(old, rowLength) }},
		{"I8", "I8", addSmoothKernels},
		{"U8", "U8", func(old []float64) []float64 { return generateNumbers(99, len(old), 0.02) }},
	} {
		old, name := generateNumbers(uint64(10+index), rowCount*rowLength, 0.02), string(rune('a'+index))
		before = append(before, testTensor{name, change.baseType, rowCount, old})
		after = append(after, testTensor{name, change.targetType, rowCount, change.apply(old)})
	}
	return buildSafetensors(before...), buildSafetensors(after...)
}

// generateTallModels returns models whose matrices have many more rows than columns. The first changes by rank 4.
func generateTallModels() (base, target []byte) {
	const rowCount, rowLength = 256, 32
	first, second := generateNumbers(20, rowCount*rowLength, 0.02), generateNumbers(21, rowCount*rowLength, 0.02)
	return buildSafetensors(testTensor{"a", "F32", rowCount, first}, testTensor{"b", "F16", rowCount, second}),
		buildSafetensors(testTensor{"a", "F16", rowCount, addLowRank(first, rowLength, 4)}, testTensor{"b", "F16", rowCount, scaleRows(second, rowLength)})
}

func TestTallMatricesAreTransposedUnlessTheirRowsHaveFactors(t *testing.T) {
	t.Parallel()
	base, target := generateTallModels()
	segments := findSegments(base, target, ListTensors(bytes.NewReader(target), int64(len(target))), 0)
	require.Len(t, segments, 2)
	require.True(t, segments[0].isTransposed)
	require.False(t, segments[1].isTransposed)
	requireRoundTrip(t, base, target)
}

func TestMatrixGetsItsShorterOrientation(t *testing.T) {
	t.Parallel()
	const rowLength = 256
	for name, isUnchanged := range map[string]func(column int) bool{
		"a corner is unchanged":   func(column int) bool { return column < rowLength/2 },
		"the sample is unchanged": func(column int) bool { return column/16%2 == 0 },
	} {
		old, columnFactors := generateNumbers(1, rowLength*rowLength, 0.02), generateNumbers(3, rowLength, 0.02)
		changed := slices.Clone(old)
		for index := range changed {
			if !isUnchanged(index % rowLength) {
				changed[index] *= 1 + columnFactors[index%rowLength]
			}
		}
		base, target := buildSafetensors(testTensor{"a", "BF16", rowLength, old}), buildSafetensors(testTensor{"a", "BF16", rowLength, changed})
		tensors := ListTensors(bytes.NewReader(target), int64(len(target)))
		segments := findSegments(base, target, tensors, 0)
		require.Len(t, segments, 1)
		byRows, byColumns := measureMatrix(segments[0], base, target, false), measureMatrix(segments[0], base, target, true)
		require.Less(t, 4*byColumns, byRows, name)

		payload, err := Encode(t.Context(), base, target, tensors, 0)
		require.NoError(t, err)
		require.Less(t, len(payload), byColumns+100, name)
		requireRoundTrip(t, base, target)
	}
}

func TestEveryRangeOfAModelRoundTrips(t *testing.T) {
	t.Parallel()
	base, target := generateMixedModels(24)
	tensors := ListTensors(bytes.NewReader(target), int64(len(target)))
	for start := 0; start < len(target); start += 1237 {
		expected := target[start:min(start+9001, len(target))]
		payload, err := Encode(t.Context(), base, expected, tensors, int64(start))
		require.NoError(t, err)
		actual, err := decodePayload(t.Context(), base, payload, len(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
