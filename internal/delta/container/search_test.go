package container

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeaderIsFoundAtEveryPositionBeforeTheLimit(t *testing.T) {
	t.Parallel()
	for position := range 24 {
		data := make([]byte, 64)
		copy(data[position:], "\x78\x9c")
		for limit := range 24 {
			actual, _, _ := findHeader(data, 0, limit)
			require.Equal(t, min(position, limit), actual)
		}
	}
}
