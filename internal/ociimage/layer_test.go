package ociimage

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func buildSampleArchive(t testing.TB) []byte {
	program := ocitest.Member{Content: strings.Repeat("program", 300), Header: tar.Header{
		Name: "bin/caf\xe9", Mode: 0o4755, Uid: 3_000_000, Gid: 7, ModTime: time.Unix(-5, 123), Format: tar.FormatPAX,
		PAXRecords: map[string]string{xattrRecordPrefix + "security.capability": netRawCapability},
	}}
	device := ocitest.Member{Header: tar.Header{Name: "null", Typeflag: tar.TypeChar, Devmajor: 1, Devminor: 3}}
	globalHeader := ocitest.Member{Header: tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": "commit"}}}
	return ocitest.BuildArchive(t, globalHeader, program, device, newHardlink("link", program.Name), newSymlink("sbin", "bin"), newFile(".wh.old", ""))
}

func compressZstd(t testing.TB, data []byte) []byte {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	return encoder.EncodeAll(data, nil)
}

func TestScanLayerDecodesEveryCompression(t *testing.T) {
	t.Parallel()
	archive := buildSampleArchive(t)
	skippableFrame := []byte{0x53, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 0xff}
	content := object.ComputeInfo([]byte(strings.Repeat("program", 300)))
	expected := manifest.Entry{
		Path: "bin/caf\xe9", Type: manifest.TypeRegular, Mode: 0o4755, UID: 3_000_000, GID: 7, ModTime: time.Unix(-5, 123).UTC(),
		Xattrs: []manifest.Xattr{{Name: "security.capability", Value: netRawCapability}}, Size: content.Size, Digest: content.Digest,
	}
	for name, blob := range map[string][]byte{
		"uncompressed":      archive,
		"multi-member gzip": slices.Concat(ocitest.CompressGzip(t, archive[:3000]), ocitest.CompressGzip(t, archive[3000:])),
		"multi-frame zstd":  slices.Concat(skippableFrame, compressZstd(t, archive[:3000]), compressZstd(t, archive[3000:]), skippableFrame),
	} {
		listing, err := scanLayer(t.Context(), newMemoryLayer(archive, blob), hashingSink{})
		require.NoError(t, err, name)
		require.Len(t, listing.Changes, 5, name)
		require.Equal(t, expected, listing.Changes[0].Entry, name)
	}
}

// buildSingleBlockGzip encodes data, whose bytes are below 144, as the literals of one block with fixed codes.
func buildSingleBlockGzip(data []byte) []byte {
	member := []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0}
	pendingBits := byte(0b011)
	for _, literal := range data {
		code := bits.Reverse8(0x30 + literal)
		member, pendingBits = append(member, pendingBits|code<<3), code>>5
	}
	member = binary.LittleEndian.AppendUint32(append(member, pendingBits, 0), crc32.ChecksumIEEE(data))
	return binary.LittleEndian.AppendUint32(member, uint32(len(data)))
}

func TestScanLayerDecodesVeryLargeDeflateBlock(t *testing.T) {
	t.Parallel()
	archive := ocitest.BuildArchive(t, newFile("large", strings.Repeat("123456789", 1<<20)))
	blob := slices.Concat(ocitest.CompressGzip(t, archive[:3000]), buildSingleBlockGzip(archive[3000:]))
	require.ErrorIs(t, copyDecompressedFast(io.Discard, bytes.NewReader(blob), deflate.GzipOptions{}), deflate.ErrTooLarge)
	listing, err := scanLayer(t.Context(), newMemoryLayer(archive, blob), hashingSink{})
	require.NoError(t, err)
	require.Len(t, listing.Changes, 1)

	_, err = scanLayer(t.Context(), newMemoryLayer(blob, blob), hashingSink{})
	require.ErrorContains(t, err, "the diff ID is the digest of the compressed blob")
}

func TestScanLayerExpandsSparseFiles(t *testing.T) {
	t.Parallel()
	program, directory := testenv.RequireProgram(t, "tar"), t.TempDir()
	content := slices.Concat(make([]byte, 1<<20), []byte("data"), make([]byte, 1<<20))
	file, err := os.Create(filepath.Join(directory, "lastlog"))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("data"), 1<<20)
	require.NoError(t, errors.Join(err, file.Truncate(int64(len(content))), file.Close()))
	for _, format := range []string{"gnu", "pax"} {
		archive, err := exec.CommandContext(t.Context(), program, "-cSf-", "--format", format, "-C", directory, "lastlog").Output()
		require.NoError(t, err)
		require.Less(t, len(archive), len(content)/10)
		listing, err := scanLayer(t.Context(), newMemoryLayer(archive, archive), hashingSink{})
		require.NoError(t, err)
		require.Equal(t, "lastlog", listing.Changes[0].Entry.Path)
		require.Equal(t, object.ComputeInfo(content), listing.Changes[0].Entry.Object())
	}
}

func TestScanLayerDetectsDamageAtAnyOffset(t *testing.T) {
	t.Parallel()
	archive := buildSampleArchive(t)
	for _, blob := range [][]byte{archive, ocitest.CompressGzip(t, archive), compressZstd(t, archive)} {
		for offset := 0; offset < len(blob); offset += len(blob) / 64 {
			corrupted := slices.Clone(blob)
			corrupted[offset] ^= 1
			for _, damaged := range [][]byte{blob[:offset], corrupted} {
				layer := newMemoryLayer(archive, damaged)
				layer.Blob = object.ComputeInfo(blob)
				_, err := scanLayer(t.Context(), layer, hashingSink{})
				require.ErrorIs(t, err, ErrInvalid, "offset %d", offset)
			}
		}
	}
}

func TestScanLayerVerifiesDiffID(t *testing.T) {
	t.Parallel()
	_, err := scanLayer(t.Context(), newMemoryLayer([]byte("other"), buildSampleArchive(t)), hashingSink{})
	require.ErrorIs(t, err, ErrInvalid)
	require.ErrorContains(t, err, "expected diff ID")
}

func TestReadFailureDoesNotInvalidateLayer(t *testing.T) {
	t.Parallel()
	expected := errors.New("connection reset")
	blob := ocitest.CompressGzip(t, buildSampleArchive(t))
	layer := newMemoryLayer(nil, blob)
	layer.Open = func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(blob[:100]), iotest.ErrReader(expected))), nil
	}
	_, err := scanLayer(t.Context(), layer, hashingSink{})
	require.ErrorIs(t, err, expected)
	require.NotErrorIs(t, err, ErrInvalid)
}

func TestScanEnforcesLimits(t *testing.T) {
	t.Parallel()
	var oversized bytes.Buffer
	require.NoError(t, tar.NewWriter(&oversized).WriteHeader(&tar.Header{Name: "a", Size: maxLayerSize + 1}))
	var fullCount, fullSize metadataBudget
	fullCount.entryCount.Store(maxChangeCount)
	fullSize.size.Store(maxMetadataSize)
	for expected, budget := range map[string]*metadataBudget{"layers exceed the limit": &fullCount, "xattrs exceed the limit": &fullSize} {
		_, err := newMemoryLayer(nil, buildSampleArchive(t)).scanEntries(t.Context(), hashingSink{}, budget, discardProgress)
		require.ErrorContains(t, err, expected)
	}
	_, err := scanLayer(t.Context(), newMemoryLayer(nil, oversized.Bytes()), hashingSink{})
	require.ErrorContains(t, err, "total file size exceeds the limit")
}

func FuzzScanLayer(f *testing.F) {
	f.Add(buildSampleArchive(f))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, archive []byte) {
		listing, err := scanLayer(t.Context(), newMemoryLayer(archive, archive), hashingSink{})
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		requireListingRoundTrip(t, listing)
	})
}

func FuzzDecodeListing(f *testing.F) {
	seed, err := (&Listing{Changes: []Change{{OperationCreate, manifest.Entry{Path: "a/b", Type: manifest.TypeFIFO}}}}).Encode()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if listing, err := DecodeListing(data); err == nil {
			requireListingRoundTrip(t, listing)
		}
	})
}

func requireListingRoundTrip(t *testing.T, expected *Listing) {
	data, err := expected.Encode()
	require.NoError(t, err)
	actual, err := DecodeListing(data)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	if _, err := flattenListings(nil, []*Listing{expected, actual}); err != nil {
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func scanLayer(ctx context.Context, layer *BlobLayer, sink object.Sink) (*Listing, error) {
	return layer.scanEntries(ctx, sink, &metadataBudget{}, discardProgress)
}
