package ociimage

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/object"
)

// BlobLayer is a tar archive that is uncompressed or compressed with gzip or zstd.
type BlobLayer struct {
	// Blob describes the bytes that Open returns. A zero digest is unknown, and only DiffID is then verified.
	Blob object.Info
	// DiffID is the digest of the uncompressed archive.
	DiffID object.Digest
	Open   func(context.Context) (io.ReadCloser, error)
	// IsRemote means that the blob is not fetched only to verify it when its listing is cached.
	IsRemote bool
	// LimitsExpansion refuses decompression bombs.
	LimitsExpansion bool
	// isStream means that Open may be called only once.
	isStream bool
}

// ScanStream lists a blob whose digests are not known yet, with LimitsExpansion. It returns the diff ID.
// It fails on a valid layer with a very large deflate block, which an Importer accepts.
func ScanStream(ctx context.Context, blob io.Reader, sink object.Sink) (*Listing, object.Digest, error) {
	layer := &BlobLayer{LimitsExpansion: true, isStream: true, Open: func(context.Context) (io.ReadCloser, error) { return io.NopCloser(blob), nil }}
	return layer.listArchive(ctx, sink, &metadataBudget{}, discardProgress)
}

// GetListingKey returns the key of the layer in a ListingCache.
func (l *BlobLayer) GetListingKey() object.Digest { return l.getKey() }

func (l *BlobLayer) getKey() object.Digest {
	if l.Blob.Digest.IsZero() {
		return object.Digest{}
	}
	return object.ComputeDigest(fmt.Appendln(nil, listingHeader, l.Blob.Digest, l.Blob.Size, l.DiffID))
}

func (l *BlobLayer) getSize() int64 { return l.Blob.Size }

func (l *BlobLayer) scanEntries(ctx context.Context, sink object.Sink, budget *metadataBudget, meter Meter) (*Listing, error) {
	listing, actual, err := l.listArchive(ctx, sink, budget, meter)
	switch {
	case err != nil || actual == l.DiffID:
		return listing, err
	case l.DiffID == object.ComputeDigest(nil):
		// The OCI conformance suite writes this value for every layer, and requires a registry to store the image.
		return nil, fmt.Errorf("layer %s: %w: its diff ID is the digest of zero bytes", l.getName(), ErrUnsupported)
	}
	return nil, fmt.Errorf("layer %s: %w", l.getName(), newInvalidError("corrupt content: expected diff ID %s, actual digest %s", l.DiffID, actual))
}

// listArchive returns the listing and the digest of the uncompressed archive.
func (l *BlobLayer) listArchive(ctx context.Context, sink object.Sink, budget *metadataBudget, meter Meter) (*Listing, object.Digest, error) {
	builder, hasher, limit := &listingBuilder{}, object.NewHasher(), &expansionLimit{layer: l}
	countBlobBytes := func(byteCount int64) {
		limit.readSize.Add(byteCount)
		meter(byteCount)
	}
	observer := io.MultiWriter(hasher, limit)
	if l.isUncompressed() {
		observer = limit // The blob's verification covers the diff ID.
	}
	index := &gzipIndex{}
	err := l.readArchive(ctx, countBlobBytes, index, func(archive io.Reader) error {
		archive = io.TeeReader(archive, observer)
		err := readChanges(archive, func(change Change, content io.Reader) error {
			if err := errors.Join(budget.addEntry(&change.Entry, len(change.Entry.Path)), limit.addFile(change.Entry.Size)); err != nil {
				return err
			}
			if change.Entry.Size > 0 {
				info, err := sink.PutObject(ctx, meteredReader{ctx, content, discardProgress})
				if err != nil {
					return err
				}
				change.Entry.Digest = info.Digest
				index.addBoundary(builder.changeCount+1, limit.archiveSize)
			}
			return builder.addChange(change)
		})
		if err == nil {
			// The diff ID also covers the padding after the end-of-archive marker.
			_, err = io.Copy(io.Discard, archive)
		}
		return err
	})
	if err != nil {
		return nil, object.Digest{}, err
	}

	listing, err := builder.buildListing()
	if err != nil {
		return nil, object.Digest{}, err
	}
	if len(index.points) > 0 && !l.IsRemote {
		listing.gzipIndex = index
	}
	if l.isUncompressed() {
		return listing, l.DiffID, nil
	}
	return listing, hasher.Info().Digest, nil
}

// isUncompressed reports whether the digests of l state that the blob is the archive.
func (l *BlobLayer) isUncompressed() bool { return l.Blob.Digest == l.DiffID && !l.DiffID.IsZero() }

func (l *BlobLayer) getName() object.Digest { return cmp.Or(l.Blob.Digest, l.DiffID) }

func (l *BlobLayer) verifyContent(ctx context.Context, meter Meter) error {
	if l.IsRemote {
		meter(l.Blob.Size)
		return nil
	}
	return l.wrapError(l.readBlob(ctx, meter, func(blob io.Reader) error {
		_, err := bufio.NewReaderSize(blob, streamBufferSize).Discard(math.MaxInt)
		if err == io.EOF {
			return nil
		}
		return err
	}))
}

// errAllFilesRead stops readChanges early.
var errAllFilesRead = errors.New("all requested files were read")

func (l *BlobLayer) readFiles(ctx context.Context, listing *Listing, indexes []int, visit FileVisitor) error {
	index := -1
	visitFiles := func(archive io.Reader) error {
		err := readChanges(archive, func(_ Change, content io.Reader) error {
			if index++; index != indexes[0] {
				return nil
			}
			err := visitFile(ctx, listing.Changes[index].Entry.Object(), content, visit)
			if indexes = indexes[1:]; err == nil && len(indexes) == 0 {
				return errAllFilesRead
			}
			return err
		})
		switch {
		case errors.Is(err, errAllFilesRead):
			return nil
		case err == nil:
			return newInvalidError("truncated after it was scanned: %d files are missing", len(indexes))
		}
		return err
	}
	if listing.gzipIndex == nil {
		return l.rereadArchive(ctx, visitFiles)
	}
	start, end := listing.gzipIndex.findBoundary(indexes[0]), listing.gzipIndex.findBoundary(indexes[len(indexes)-1]+1)
	index += start.changeIndex
	return l.runPipeline(ctx, func(ctx context.Context, output *bufferedPipe) error {
		return l.inflateRange(ctx, listing.gzipIndex.findPoint(start.offset), start.offset, end.offset, output)
	}, visitFiles)
}

// readBlob passes the blob to consume. The reader verifies the blob digest at its end.
func (l *BlobLayer) readBlob(ctx context.Context, meter Meter, consume func(io.Reader) error) error {
	blob, err := l.Open(ctx)
	if err != nil {
		return inputError{err}
	}
	defer blob.Close()
	return consume(newBlobVerifier(meteredReader{ctx, blob, meter}, l.Blob))
}

func (l *BlobLayer) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("layer %s: %w", l.getName(), err)
}

// readArchive passes the uncompressed archive to consume, and adds the access points of a gzip blob to index.
func (l *BlobLayer) readArchive(ctx context.Context, meter Meter, index *gzipIndex, consume func(io.Reader) error) error {
	return l.runPipeline(ctx, func(ctx context.Context, output *bufferedPipe) error {
		return l.decompressBlob(ctx, meter, index, output)
	}, consume)
}

// runPipeline runs decompress ahead of consume, in a second goroutine.
func (l *BlobLayer) runPipeline(ctx context.Context, decompress func(context.Context, *bufferedPipe) error, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	pipe := newBufferedPipe(ctx)
	var decompression sync.WaitGroup
	decompression.Go(func() { pipe.closeWriter(decompress(ctx, pipe)) })
	err := consume(pipe)
	cancel()
	decompression.Wait()
	return l.wrapError(err)
}

// decompressBlob starts again with the library's decoder if the faster one meets a block that is too large for it.
func (l *BlobLayer) decompressBlob(ctx context.Context, meter Meter, index *gzipIndex, output *bufferedPipe) error {
	decompress := func(output io.Writer, input io.Reader) error {
		return copyDecompressedFast(output, input, deflate.GzipOptions{RecordPoint: index.addPoint, PointInterval: accessPointInterval})
	}
	if l.isUncompressed() {
		decompress = copyUncompressed
	}
	copyBlob := func(blob io.Reader) error { return classifyDecodingError(decompress(output, blob)) }
	err := l.readBlob(ctx, meter, copyBlob)
	if errors.Is(err, deflate.ErrTooLarge) && !l.isStream {
		decompress, index.points = copyDecompressed, nil
		output.rewindWriter()
		return l.readBlob(ctx, discardProgress, copyBlob)
	}
	return err
}

// rereadArchive is readArchive without verification, for a caller that verifies what it uses. The archive of an
// uncompressed local blob is an io.Seeker, so a tar.Reader skips the other members.
func (l *BlobLayer) rereadArchive(ctx context.Context, consume func(io.Reader) error) error {
	if !l.isUncompressed() || l.IsRemote {
		unverified := BlobLayer{DiffID: l.getName(), Open: l.Open}
		return unverified.readArchive(ctx, discardProgress, &gzipIndex{}, consume)
	}
	blob, err := l.Open(ctx)
	if err != nil {
		return l.wrapError(err)
	}
	defer blob.Close()
	return l.wrapError(consume(blob))
}

// readChanges calls visit for each member of a layer's tar archive.
func readChanges(input io.Reader, visit func(change Change, content io.Reader) error) error {
	archive := tar.NewReader(input)
	remainingSize := int64(maxLayerSize)
	return readMembers(archive, func(header *tar.Header) error {
		change, err := parseChange(header)
		if err != nil {
			return err
		}
		if remainingSize -= change.Entry.Size; remainingSize < 0 {
			return newInvalidError("total file size exceeds the limit of %d bytes", int64(maxLayerSize))
		}
		return visit(change, errorMappingReader{archive, classifyDecodingError})
	})
}

// readMembers advances archive to each member in turn and calls visit.
func readMembers(archive *tar.Reader, visit func(*tar.Header) error) error {
	for {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF) && !errors.Is(err, ErrInvalid):
			return nil
		case err != nil:
			return classifyDecodingError(err)
		case header.Typeflag == tar.TypeXGlobalHeader:
			continue
		}
		if err := visit(header); err != nil {
			return fmt.Errorf("entry %.200q: %w", header.Name, err)
		}
	}
}
