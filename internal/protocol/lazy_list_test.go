package protocol

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestListIsReadBeyondTheResponseLimitAndNeverInPart(t *testing.T) {
	route := NewRoute[Empty, [][]byte]("list", ScopePull).WithResponseLimit(10)
	readList := func(encoded []byte) (elements [][]byte, err error) {
		err = ReadList(route, iotest.OneByteReader(bytes.NewReader(encoded)), func(element []byte) error {
			elements = append(elements, element)
			return nil
		})
		return elements, err
	}
	for _, expected := range [][][]byte{nil, {{0xff}, bytes.Repeat([]byte{0xff}, 20), {1}}} {
		var encoded bytes.Buffer
		require.NoError(t, LazyList(func(visit func(any) error) error {
			for _, element := range expected {
				require.NoError(t, visit(element))
			}
			return nil
		}).WriteCBOR(&encoded))

		actual, err := readList(encoded.Bytes())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		for size := range encoded.Len() {
			_, err := readList(encoded.Bytes()[:size])
			require.Error(t, err, "%d bytes", size)
		}
	}

	actual, err := readList(Marshal([][]byte{{1}, {2}}))
	require.NoError(t, err)
	require.Equal(t, [][]byte{{1}, {2}}, actual)
}
