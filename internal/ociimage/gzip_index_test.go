package ociimage

import (
	"archive/tar"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestReadFilesResumesAtAccessPoints(t *testing.T) {
	t.Parallel()
	var members []ocitest.Member
	for index := range 4 {
		name := fmt.Sprintf("%0200d", index) // The name needs an extended header.
		members = append(members, newFile(name, strings.Repeat(name[193:], accessPointInterval/9)),
			newFile(".wh."+name, strings.Repeat("unread", 200)), newSymlink(name+"-link", name),
			ocitest.Member{Header: tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": name}}},
			newFile(name+"-small", name))
	}
	source, err := Open(t.Context(), ocitest.BuildSource(t, ocitest.BuildLayer(t, members...)), "")
	require.NoError(t, err)
	result, err := Importer{}.Import(t.Context(), source.Images, &object.MemoryStore{})
	require.NoError(t, err)
	require.Len(t, result.layers[0].listing.gzipIndex.points, 3)

	for _, stride := range []int{1, 3, 8} {
		var digests []object.Digest
		var unreadSize atomic.Int64
		for index := stride - 1; index < len(result.Files); index += stride {
			digests = append(digests, result.Files[index].Digest)
			unreadSize.Add(result.Files[index].Size)
		}
		require.NoError(t, result.ReadFiles(t.Context(), digests, func(_ object.Info, content io.Reader) error {
			size, err := io.Copy(io.Discard, content) // content verifies its digest.
			unreadSize.Add(-size)
			return err
		}))
		require.Zero(t, unreadSize.Load())
	}
}
