package ociimage

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"slices"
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

// FuzzReadFilesAfterAccessPoint requires that each scanned file can be read again from its member boundary.
func FuzzReadFilesAfterAccessPoint(f *testing.F) {
	padding := ocitest.BuildArchive(f, newFile(".wh.padding", strings.Repeat("\x00", accessPointInterval)))
	firstMember := ocitest.CompressGzip(f, padding[:len(padding)-2*tarBlockSize])
	f.Add(buildSampleArchive(f))
	f.Add(ocitest.BuildArchive(f, newFile("a", "first"), newFile(".wh.b", "unread"), newFile(strings.Repeat("c", 200), "last")))
	f.Fuzz(func(t *testing.T, archive []byte) {
		if _, _, err := ScanStream(t.Context(), bytes.NewReader(archive), hashingSink{}); err != nil {
			return
		}
		layer := newMemoryLayer(nil, slices.Concat(firstMember, ocitest.CompressGzip(t, archive)))
		listing, _, err := layer.listArchive(t.Context(), hashingSink{}, &metadataBudget{}, discardProgress)
		if err != nil {
			return // archive is itself compressed.
		}
		require.NotNil(t, listing.gzipIndex)
		for index, change := range listing.Changes {
			if change.Entry.Size > 0 {
				require.NoError(t, layer.readFiles(t.Context(), listing, []int{index}, func(_ object.Info, content io.Reader) error {
					_, err := io.Copy(io.Discard, content) // content verifies its digest.
					return err
				}))
			}
		}
	})
}
