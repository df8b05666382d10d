package bytecode

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/wire"
)

const testMaxSize = 1 << 20

// goldenNames are the results of testdata/generate.sh.
var goldenNames = []string{"python310", "python311", "python312", "python313", "python314"}

func TestGoldenExpandedForms(t *testing.T) {
	t.Parallel()
	for _, name := range goldenNames {
		file := archivetest.ReadGolden(t, name+".bytecode", nil)
		require.True(t, IsWorthExpanding(file), name)
		expanded, err := Expand(nil, file, testMaxSize)
		require.NoError(t, err, name)
		require.Equal(t, archivetest.ReadGolden(t, name+".expanded", func() []byte { return expanded }), expanded, name)
		restored, err := Restore(nil, expanded, len(file))
		require.NoError(t, err, name)
		require.Equal(t, file, restored, name)

		_, err = Expand(nil, file, len(expanded)-1)
		require.ErrorIs(t, err, ErrInvalid, name)
		_, err = Restore(nil, expanded, len(file)-1)
		require.ErrorIs(t, err, ErrInvalid, name)
	}
}

func TestInstructionsOfEveryKnownVersionAreDisassembled(t *testing.T) {
	t.Parallel()
	for _, name := range goldenNames[1:] {
		reader, err := newObjectReader(archivetest.ReadGolden(t, name+".bytecode", nil))
		require.NoError(t, err)
		codeCount := 0
		for pending := []element{reader.unmarshalObject(0)}; len(pending) > 0; pending = append(pending[1:], pending[0].elements...) {
			if pending[0].getType() == typeCode {
				require.True(t, (&expander{version: reader.version, maxSize: testMaxSize}).writeInstructions(pending[0].elements), name)
				codeCount++
			}
		}
		require.GreaterOrEqual(t, codeCount, 6, name)
	}
}

func TestAnyLocationsRoundTrip(t *testing.T) {
	t.Parallel()
	random, set := rand.New(rand.NewPCG(1, 1)), instructionSets[magicOf311]
	instructions := make([]instruction, 5000)
	var encoded wire.Writer
	var encoder, decoder locationModel
	for index := range instructions {
		start := position{random.Int32N(4), random.Int32N(1 << random.IntN(9))}
		instructions[index] = instruction{set.firstWithArgument, random.Uint32() >> random.IntN(32), location{start, position{start.line + random.Int32N(2), random.Int32N(1 << random.IntN(9))}}}
		encoder.writeLocation(&encoded, instructions[index].location, int32(index%5))
	}
	input := wire.NewReader(encoded)
	for index, expected := range instructions {
		require.Equal(t, expected.location, decoder.decodeLocation(readLocation(input), int32(index%5)))
	}
	require.Equal(t, instructions, set.disassemble(set.assembleCode(instructions), set.assembleLocations(instructions)))
}

func TestDeepNestingIsRejected(t *testing.T) {
	t.Parallel()
	file := slices.Concat(archivetest.ReadGolden(t, "python312.bytecode", nil)[:headerSize+21], bytes.Repeat([]byte{typeSmallTuple, 1}, 10_000))
	_, err := Expand(nil, file, testMaxSize)
	require.ErrorContains(t, err, "depth")
	_, err = Restore(nil, file, testMaxSize)
	require.ErrorContains(t, err, "depth")
}

func FuzzBothDirections(f *testing.F) {
	for _, name := range goldenNames {
		f.Add(archivetest.ReadGolden(f, name+".bytecode", nil))
		f.Add(archivetest.ReadGolden(f, name+".expanded", nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		restored, _ := Restore(nil, data, testMaxSize)
		expanded, _ := Expand(nil, data, testMaxSize)
		require.LessOrEqual(t, max(len(restored), len(expanded)), testMaxSize)
	})
}
