package arith_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

func TestMixerRoundTripsAndLearns(t *testing.T) {
	t.Parallel()
	values := []int{0, 1, -1, 255, -1 << 30, 1 << 31, 1<<44 + 5}
	codeAll := func(coder *arith.Coder) {
		mixer := arith.NewMixer(coder, 3, 1<<16)
		var missRate arith.MissRate
		for index := range 7000 {
			value, context := values[index%len(values)], index%len(values)
			input, predictions := value*arith.ToInt(!coder.Decoding()), []arith.Prediction{{Value: byte(value)}}
			require.Equal(t, value, mixer.CodeSigned(input, 0, 0, context))
			require.Equal(t, byte(value), mixer.CodeOtherByte(byte(input), 7, 1, 0, predictions, []int{context}))
			require.Equal(t, value == 0, mixer.CodeFlag(input == 0, 2, 0, context))

			isHit := index != 5000
			require.Equal(t, isHit, missRate.CodeHit(coder, isHit || coder.Decoding()))
			missRate.Update(isHit)
		}
		require.True(t, missRate.IsRare())
	}

	encoder := arith.NewEncoder()
	codeAll(encoder)
	stream := encoder.Finish()
	require.Less(t, len(stream), 1000)
	codeAll(arith.NewDecoder(bytes.NewReader(stream)))
}
