package arith_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

func TestEveryModelRoundTrips(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOf(rapid.Int32()).Draw(t, "values")
		probability := rapid.Uint32Range(1, 65535).Draw(t, "probability")
		codeValues := func(coder *arith.Coder, inputs []int32) {
			symbols, flags, counter := new(arith.SymbolModel), new(arith.FlagModel), new(arith.RareFlag)
			symbols.Resize(1 << 10)
			flags.Resize(1 << 10)
			for index, input := range inputs {
				expected := values[index]
				require.Equal(t, uint32(expected&1), coder.CodeBit(uint32(input&1), probability))
				require.Equal(t, uint32(expected), coder.CodeBits(uint32(input), 32))
				require.Equal(t, uint32(expected), symbols.CodeUnsigned(coder, uint32(input), 0, 1))
				require.Equal(t, expected, symbols.CodeSigned(coder, input, 2, 1, uint32(index)))
				require.Equal(t, expected < 0, flags.Code(coder, input < 0, 0, 0, 1, uint32(index)))
				require.Equal(t, expected == 0, counter.Code(coder, input == 0))
			}
		}
		encoder := arith.NewEncoder()
		codeValues(encoder, values)
		input := bytes.NewReader(encoder.Finish())
		decoder := arith.NewDecoder(input)
		codeValues(decoder, make([]int32, len(values)))
		require.NoError(t, decoder.Err())
		require.Zero(t, input.Len())
	})
}
