package link

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadPacket(f *testing.F) {
	f.Add(bytes.Repeat(append([]byte{0x45, 0, 0, 24}, make([]byte, 20)...), 2))
	f.Add(append([]byte{0x45}, make([]byte, 30)...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := bufio.NewReaderSize(bytes.NewReader(stream), tunnelBufferSize)
		for actual, err := readPacket(reader); err == nil; actual, err = readPacket(reader) {
			require.GreaterOrEqual(t, len(actual.data), minHeaderSize)
			require.Equal(t, stream[:len(actual.data)], actual.data)
			stream = stream[len(actual.data):]
		}
	})
}
