package weights

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var orientationSeedCount = flag.Int("orientation-seeds", 24, "number of matrices in TestSelectedOrientationIsNearlyTheBest")

// tuneMatrix returns old after a random mix of a low-rank update, factors of rows and columns, and noise. Some rows and columns are frozen.
func tuneMatrix(random *rand.Rand, old []float64, rowLength int) []float64 {
	drawScale := func(maxScale float64) float64 { return maxScale * []float64{0, 0, 0.03, 0.2, 1}[random.IntN(5)] }
	drawVector := func(length int, scale, frozenShare float64) (vector []float64) {
		for range length {
			if vector = append(vector, scale*random.NormFloat64()); random.Float64() < frozenShare {
				vector[len(vector)-1] = 0
			}
		}
		return vector
	}
	rowCount, rank, rankScale, noiseScale := len(old)/rowLength, 1<<random.IntN(8), drawScale(0.001), drawScale(0.0005)
	left, right := drawVector(rowCount*rank, rankScale, 0), drawVector(rowLength*rank, 1, 0)
	rowFactors, columnFactors := drawVector(rowCount, drawScale(0.05), 0), drawVector(rowLength, drawScale(0.05), 0)
	rowRates, columnRates := drawVector(rowCount, 1, drawScale(0.9)), drawVector(rowLength, 1, drawScale(0.9))

	tuned := slices.Clone(old)
	for index := range tuned {
		row, column := index/rowLength, index%rowLength
		change := noiseScale * random.NormFloat64()
		for term := range rank {
			change += left[row*rank+term] * right[column*rank+term]
		}
		tuned[index] = old[index]*(1+rowFactors[row]+columnFactors[column]) + change*rowRates[row]*columnRates[column]
	}
	return tuned
}

func TestSelectedOrientationIsNearlyTheBest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*orientationSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		rowCount, rowLength := 128, 32<<(2*(seed%3))
		old := generateNumbers(1, rowCount*rowLength, 0.02)
		base, target := buildSafetensors(testTensor{"a", "BF16", rowCount, old}), buildSafetensors(testTensor{"a", "BF16", rowCount, tuneMatrix(random, old, rowLength)})
		tensors := ListTensors(bytes.NewReader(target), int64(len(target)))
		segments := findSegments(base, target, tensors, 0)
		if len(segments) == 0 { // The change is below the precision.
			continue
		}
		payload, err := Encode(t.Context(), base, target, tensors, 0)
		require.NoError(t, err)
		byRows, byColumns := measureMatrix(segments[0], base, target, false), measureMatrix(segments[0], base, target, true)
		assert.LessOrEqual(t, len(payload), min(byRows, byColumns)*9/8+200, "seed %d: %d by %d, %d bytes by rows, %d by columns", seed, rowCount, rowLength, byRows, byColumns)
	}
}
