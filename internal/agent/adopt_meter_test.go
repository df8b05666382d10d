package agent

import (
	"archive/tar"
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

func TestAdoptionCountsAnUnfinishedFileWithoutItsHoles(t *testing.T) {
	t.Parallel()
	meter := writeMeter{writtenBytes: new(atomic.Int64)}
	for _, step := range []struct {
		value              byte
		expectedBlockCount int64
	}{{1, 1}, {0, 1}, {1, 2}} {
		_, err := meter.Write(bytes.Repeat([]byte{step.value}, sparse.BlockSize))
		require.NoError(t, err)
		require.Equal(t, step.expectedBlockCount*sparse.BlockSize, meter.writtenBytes.Load())
	}
}

func TestAdoptionDeductsAnUnfinishedFileFromItsReservation(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const fileSize, unsentSize = 20 << 20, 1 << 20 // The disk cannot hold the sent part twice.
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=32m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	imageStore, err := store.Open(directory)
	require.NoError(t, err)

	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.WriteHeader(&tar.Header{Name: "file", Size: fileSize}))
	_, err = writer.Write(bytes.Repeat([]byte{1}, fileSize))
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	copyReader, copyWriter := io.Pipe()
	defer copyWriter.Close()
	readers := make(chan io.ReadCloser, 2) // The layer is scanned, and then copied.
	readers <- io.NopCloser(bytes.NewReader(archive.Bytes()))
	readers <- copyReader
	layer := &ociimage.BlobLayer{DiffID: object.ComputeDigest(archive.Bytes()), Open: func(context.Context) (io.ReadCloser, error) { return <-readers, nil }}
	result := make(chan error, 1)
	go func() {
		_, err := AdoptImage(t.Context(), directory, imageStore, ociimage.Image{Platform: "linux/amd64", Config: []byte("{}"), Layers: []ociimage.Layer{layer}}, nil)
		copyReader.CloseWithError(err)
		result <- err
	}()

	_, err = copyWriter.Write(archive.Next(fileSize - unsentSize))
	require.NoError(t, err)
	testenv.WaitUntil(t, func() bool {
		var filesystem unix.Statfs_t
		return unix.Statfs(directory, &filesystem) == nil && filesystem.Bfree < filesystem.Blocks/2
	})
	spaceErr := imageStore.CheckSpace(store.SpaceRequest{Required: store.Space{Bytes: 1 << 20}})
	_, _ = copyWriter.Write(archive.Bytes()) // The copy may end before the archive's trailer.
	require.NoError(t, copyWriter.Close())
	require.NoError(t, <-result)
	require.NoError(t, spaceErr)
}
