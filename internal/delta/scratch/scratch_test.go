package scratch_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
)

type fileReader struct {
	object.Reader
	file *os.File
}

func (r fileReader) File() *os.File { return r.file }

func TestLoadCopiesAReaderOfAnySize(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1, scratch.MaxHeapSize + 1} {
		expected := bytes.Repeat([]byte{7}, size)
		buffer, err := scratch.Load(t.TempDir(), object.NewBytesReader(expected))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, buffer.Bytes))
		buffer.Close()
	}

	_, err := scratch.New(filepath.Join(t.TempDir(), "absent"), scratch.MaxHeapSize+1)
	require.ErrorIs(t, err, scratch.ErrTemporaryFile)
}

func TestUnreadablePageIsAnError(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "empty"))
	require.NoError(t, err)
	defer file.Close()
	buffer, err := scratch.Load("", fileReader{object.NewBytesReader(make([]byte, 2*scratch.MaxHeapSize)), file})
	require.NoError(t, err)
	defer buffer.Close()

	require.ErrorContains(t, scratch.Guard(func() error {
		object.ComputeDigest(buffer.Bytes)
		return nil
	}), "panic")
}
