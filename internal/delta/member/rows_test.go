package member

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

// generateGrid returns rows of a constant background with boxes of noise.
func generateGrid(rowLength, rowCount int) []byte {
	random, cells := rand.New(rand.NewPCG(1, 1)), slices.Repeat([]byte{254}, rowLength*rowCount)
	for range rowCount / 2 {
		start := random.IntN(rowCount-20)*rowLength + random.IntN(rowLength-20)
		for index := range 400 {
			cells[start+index/20*rowLength+index%20] = byte(205 * random.IntN(2))
		}
	}
	return cells
}

func TestShiftedRowsCostLittle(t *testing.T) {
	t.Parallel()
	margin, sparse, noise := slices.Repeat([]byte{205}, 37), generateGrid(900, 500), archivetest.GenerateNoise(1, 90_000)
	for name, testCase := range map[string]struct {
		cells     []byte
		rowLength int
		changeRow func(row []byte) []byte
	}{
		"grid gains columns":      {sparse, 900, func(row []byte) []byte { return slices.Concat(margin, row) }},
		"grid gains background":   {sparse, 900, func(row []byte) []byte { return slices.Concat(row, []byte{254, 254, 254}) }},
		"grid is cropped":         {sparse, 900, func(row []byte) []byte { return row[50:820] }},
		"records gain a field":    {noise, 30, func(row []byte) []byte { return slices.Concat(row[:12], margin[:4], row[12:]) }},
		"records change in parts": {noise, 90, func(row []byte) []byte { return slices.Concat(row[:30], margin[:4], row[30:50], row[57:]) }},
	} {
		base, target := append([]byte("old header"), testCase.cells...), []byte("a longer header")
		for row := range slices.Chunk(testCase.cells, testCase.rowLength) {
			target = append(target, testCase.changeRow(row)...)
		}
		size := measureRoundTrip(t, Archive{Content: base}, Archive{Content: target})
		require.Less(t, size, 600, name)
	}
}
