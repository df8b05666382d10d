package recipe_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modelWeightCount = 200_000

// generateModel returns the same weights, plus noise, as float32 and rounded to bfloat16.
func generateModel(seed uint64, noise float64) (wide, narrow []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range modelWeightCount {
		bits := math.Float32bits(float32(0.02*random.NormFloat64() + noise*random.NormFloat64()))
		wide, narrow = binary.LittleEndian.AppendUint32(wide, bits), binary.LittleEndian.AppendUint16(narrow, uint16((bits+0x7fff+bits>>16&1)>>16))
	}
	return wide, narrow
}

func TestModelFindsItsBaseByItsNumbers(t *testing.T) {
	t.Parallel()
	old, oldNarrow := generateModel(1, 0)
	tuned, tunedNarrow := generateModel(1, 0.0002)
	unrelated, _ := generateModel(2, 0)
	tuningCost := measureUpdate(t, fileContents{"model": tuned}, fileContents{"model": old})
	require.Less(t, tuningCost, modelWeightCount*21/8)

	const allowance = 1000
	for name, testCase := range map[string]struct {
		target, base fileContents
		expected     int
	}{
		"renamed":             {fileContents{"misty-wave.bin": tuned}, fileContents{"sunny-river.bin": old, "misty-cave.bin": unrelated}, tuningCost},
		"moved over a model":  {fileContents{"b.bin": tuned}, fileContents{"a.bin": old, "b.bin": unrelated}, tuningCost},
		"two precisions":      {fileContents{"a.bin": tuned, "b.bin": tunedNarrow}, fileContents{"a.bin": old, "b.bin": oldNarrow}, tuningCost},
		"rounded copy is new": {fileContents{"a.bin": old, "b.bin": oldNarrow}, fileContents{"a.bin": old}, 0},
	} {
		require.Less(t, measureUpdate(t, testCase.target, testCase.base), testCase.expected+allowance, name)
	}
}

// buildNpy returns a NumPy file with rows of four float32 numbers.
func buildNpy(parts ...[]byte) []byte {
	numbers := slices.Concat(parts...)
	header := fmt.Sprintf("{'descr': '<f4', 'fortran_order': False, 'shape': (%d, 4), }", len(numbers)/16)
	return append(fmt.Appendf(nil, "\x93NUMPY\x01\x00\x76\x00%-117s\n", header), numbers...)
}

func TestUnchangedNumbersAreNotSent(t *testing.T) {
	t.Parallel()
	first, _ := generateModel(1, 0)
	second, _ := generateModel(2, 0)
	const rowSize, smallSize = 16, 160_000
	row := second[:rowSize]
	for name, images := range map[string][2]fileContents{
		"appended row":  {{"a.npy": buildNpy(first, row)}, {"a.npy": buildNpy(first)}},
		"small file":    {{"a.npy": buildNpy(first[:smallSize], row)}, {"a.npy": buildNpy(first[:smallSize])}},
		"inserted row":  {{"a.npy": buildNpy(first, row, second)}, {"a.npy": buildNpy(first, second)}},
		"removed rows":  {{"a.npy": buildNpy(first, second[smallSize:])}, {"a.npy": buildNpy(first, second)}},
		"joined shards": {{"model.npy": buildNpy(first, second)}, {"model-1.npy": buildNpy(first), "model-2.npy": buildNpy(second)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Less(t, measureUpdate(t, images[0], images[1]), 20_000)
		})
	}
}

// buildSafetensors returns a file of float32 tensors, which are named by their sizes.
func buildSafetensors(tensors ...[]byte) []byte {
	var fields []string
	offset := 0
	for _, tensor := range tensors {
		fields = append(fields, fmt.Sprintf(`"%d":{"dtype":"F32","shape":[%d],"data_offsets":[%d,%d]}`, len(tensor), len(tensor)/4, offset, offset+len(tensor)))
		offset += len(tensor)
	}
	header := "{" + strings.Join(fields, ",") + "}"
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), slices.Concat(tensors...))
}

func TestJoinedShardsKeepTheBaseOfTunedTensors(t *testing.T) {
	t.Parallel()
	old, _ := generateModel(1, 0)
	tuned, _ := generateModel(1, 0.000002)
	frozen, _ := generateModel(2, 0)
	frozen = frozen[:len(frozen)/4]
	base := fileContents{"a.safetensors": buildSafetensors(frozen), "b.safetensors": buildSafetensors(old)}
	expected := measureUpdate(t, fileContents{"b.safetensors": buildSafetensors(tuned)}, base)
	require.Less(t, measureUpdate(t, fileContents{"model.safetensors": buildSafetensors(frozen, tuned)}, base), expected+20_000)
}
