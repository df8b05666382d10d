package flatimage

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const (
	tarBlockSize   = 512
	tarTrailerSize = 2 * tarBlockSize
)

// Layer is the uncompressed PAX archive of a manifest. It is generated as it is read, and safe for concurrent use.
type Layer struct {
	entries     []manifest.Entry
	defaultACLs ociimage.DefaultACLs
	// Part 2i is the padding of entry i-1 and the header of entry i, or the trailer. Part 2i+1 is the content of entry i.
	extents object.Extents
}

// NewLayer returns the layer of image, without reading any file. It fails with ociimage.ErrInvalid if a layer
// cannot represent an entry.
func NewLayer(image *manifest.Manifest) (*Layer, error) {
	layer := &Layer{entries: image.Entries, defaultACLs: ociimage.FindDefaultACLs(image.Entries)}
	for index := range len(image.Entries) + 1 {
		framing, err := layer.encodeFraming(index)
		if err != nil {
			return nil, fmt.Errorf("%w: entry %q: %w", ociimage.ErrInvalid, image.Entries[index].Path, err)
		}
		layer.extents.AddPart(int64(len(framing)))
		layer.extents.AddPart(layer.getContentSize(index))
	}
	return layer, nil
}

// Size returns the size of the archive in bytes.
func (l *Layer) Size() int64 { return l.extents.GetStart(len(l.extents)) }

// Open returns a reader of the archive. It verifies file content only if files does.
func (l *Layer) Open(ctx context.Context, files object.Source) io.ReadSeekCloser {
	return object.Concatenate(l.extents, func(index int) (io.ReaderAt, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if index%2 == 1 {
			return files.OpenObject(ctx, l.entries[index/2].Digest)
		}
		framing, err := l.encodeFraming(index / 2)
		return bytes.NewReader(framing), err
	})
}

// ComputeInfo reads every file and returns the archive's size and digest, which is also its diff ID.
func (l *Layer) ComputeInfo(ctx context.Context, files object.Source) (object.Info, error) {
	archive, hasher := l.Open(ctx, files), object.NewHasher()
	defer archive.Close()
	_, err := io.CopyBuffer(hasher, archive, make([]byte, 1<<20))
	return hasher.Info(), err
}

func (l *Layer) getContentSize(index int) int64 {
	if index < 0 || index == len(l.entries) || l.entries[index].IsHardlink() {
		return 0
	}
	return l.entries[index].Size
}

// encodeFraming returns the bytes between the contents of entries index-1 and index.
func (l *Layer) encodeFraming(index int) ([]byte, error) {
	paddingSize := -l.getContentSize(index-1) & (tarBlockSize - 1)
	if index == len(l.entries) {
		return make([]byte, paddingSize+tarTrailerSize), nil
	}
	header, err := l.defaultACLs.FormatHeader(&l.entries[index])
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(make([]byte, paddingSize, 2*tarBlockSize))
	err = tar.NewWriter(output).WriteHeader(header)
	return output.Bytes(), err
}
