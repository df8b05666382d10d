package recipe_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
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
	measureUpdate := func(target, base fileContents) int {
		registry := &object.MemoryStore{}
		return measureDownload(t, buildRecipe(t, registry, target.storeImage(t, registry), base.storeImage(t, registry)), registry)
	}
	tuningCost := measureUpdate(fileContents{"model": tuned}, fileContents{"model": old})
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
		require.Less(t, measureUpdate(testCase.target, testCase.base), testCase.expected+allowance, name)
	}
}
