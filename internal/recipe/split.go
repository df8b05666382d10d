package recipe

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/delta/xz"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// minExpandedGrowth is the growth from which the streams in an executable may be worth expanding.
	minExpandedGrowth = 32 << 10
	// typicalDeflateRatio estimates the expansion of an archive that is not indexed.
	typicalDeflateRatio = 4

	splitConcurrency = 3
)

var (
	elfSignature      = []byte("\x7fELF")
	archiveSignatures = [][]byte{[]byte("\x1f\x8b\x08"), []byte("PK\x03\x04"), []byte(lz.ZstdSignature), []byte(lz.LZ4Signature)}
	archiveTypes      = []string{".gz", ".tgz", ".zip", ".jar", ".whl", ".zst", ".lz4", ".xz", ".txz", ".deb"}
	// extendedSignatures are those of xz, deb and squashfs, which need bundle.CodecArchive.
	extendedSignatures = [][]byte{[]byte(xz.Signature), []byte("!<arch>\ndebian"), []byte("hsqs")}
)

// piece is an item with the number of bytes that a codec processes for it.
type piece struct {
	bundle.Item
	workSize int64
	// otherBases is bundle.Spec.OtherBases.
	otherBases []object.Info
	// isExpensive means that the delta of the file is expected to need minExpensiveSize.
	isExpensive bool
	// path, isIncompressible and isExecutable describe the file, and are set only if it has no base.
	path                           string
	isIncompressible, isExecutable bool
}

// measureBase returns the bytes of base that a codec reads for p.
func (p piece) measureBase() int64 {
	if p.Kind == bundle.KindCopied {
		return 0
	}
	return p.Base.Size()
}

// splitter divides the files that have a base into pieces that fit the memory of a decoder.
type splitter struct {
	Resources
	source                                                          object.Source
	canExpand, hasExecutableCodec, hasArchiveCodec, hasLargeStreams bool
	// chunks is the result of findMovedContent.
	chunks map[object.Digest]*chunkList
}

func newSplitter(source object.Source, codecs []bundle.Codec, chunks map[object.Digest]*chunkList) splitter {
	return splitter{
		Resources: getResources(source), source: source, chunks: chunks, canExpand: slices.Contains(codecs, bundle.CodecContainer),
		hasExecutableCodec: slices.Contains(codecs, bundle.CodecExecutable), hasArchiveCodec: slices.Contains(codecs, bundle.CodecArchive),
		hasLargeStreams: slices.Contains(codecs, bundle.OptionLargeStreams),
	}
}

// splitFiles returns the pieces of files, in order. It clears the base of a file that it cannot read,
// or whose windows exceed the limit of the item table.
func (s splitter) splitFiles(ctx context.Context, files []*file) []piece {
	pieces := make([][]piece, len(files))
	var group parallel.Group
	group.SetLimit(splitConcurrency)
	isExcerpt := map[int]bool{}
	for base, indexes := range findExcerpts(files) {
		for _, index := range indexes {
			isExcerpt[index] = true
		}
		group.Go(func() error {
			s.splitExcerpts(ctx, base, files, indexes, pieces)
			return nil
		})
	}
	for index, current := range files {
		if isExcerpt[index] || current.base.Size == 0 {
			continue
		}
		group.Go(func() (err error) {
			if pieces[index], err = s.splitFile(ctx, current); err != nil {
				s.ReportFallback(fmt.Errorf("split file %q: %w", current.Path, err))
				current.base = object.Info{}
				return nil
			}
			if pieces[index] = removeUselessBase(ctx, s.source, current, pieces[index]); s.isExpensiveDelta(ctx, current) {
				for pieceIndex := range pieces[index] {
					pieces[index][pieceIndex].isExpensive = true
				}
			}
			return nil
		})
	}
	_ = group.Wait() // An unreadable target fails the encoding of its bundle.
	tableSize := 0
	for index, current := range files {
		if size := measureWindowTable(pieces[index]); tableSize+size > maxWindowTableSize {
			s.ReportFallback(fmt.Errorf("the windows of file %q exceed the item table's limit of %d bytes", current.Path, maxWindowTableSize))
			pieces[index], current.base = nil, object.Info{}
		} else {
			tableSize += size
		}
	}
	return slices.Concat(pieces...)
}

func (s splitter) isExpensiveDelta(ctx context.Context, current *file) bool {
	if current.newSize >= typicalZstdRatio*minExpensiveSize {
		return true
	}
	return current.newSize >= minExpensiveSize && hasIncompressibleSample(ctx, s.source, current)
}

// measureWindowTable bounds the bytes that the pieces of one file add to the item table, beyond those of one item.
func measureWindowTable(pieces []piece) (size int) {
	const maxFieldsSize, maxExtentSize = 24, 13
	for _, current := range pieces {
		size += maxFieldsSize + maxExtentSize*(len(current.Base.Extents)+len(current.otherBases))
	}
	return max(size-maxEncodedItemSize, 0)
}

func (s splitter) splitFile(ctx context.Context, current *file) (pieces []piece, err error) {
	if current.fixedPieces != nil {
		return current.fixedPieces, nil
	}
	defer bundle.RecoverPanic(&err)
	if current.gpuUnits != nil {
		if pieces = s.splitGPUUpdate(current); s.canExpand && len(current.gpuUnits) > 0 && max(current.Size, current.base.Size) <= s.Limits.MaxIndexedSize {
			pieces = s.expandFinalSections(ctx, current, pieces)
		}
		return pieces, nil
	}
	size := max(current.Size, current.base.Size)
	var signature []byte
	hasOtherBases := current.hasOtherBases()
	if size >= s.Limits.MinIndexedSize || hasOtherBases {
		format, err := readFormat(ctx, s.source, current.Digest)
		if err != nil {
			return nil, err
		}
		signature = format.header
	}
	isExecutable := bytes.HasPrefix(signature, elfSignature)
	hasPrefix := func(prefix []byte) bool { return bytes.HasPrefix(signature, prefix) }
	isArchive := slices.ContainsFunc(archiveSignatures, hasPrefix) || (s.hasArchiveCodec && slices.ContainsFunc(extendedSignatures, hasPrefix))
	if s.hasArchiveCodec && member.IsKernelImage(signature) && size <= maxMemberBaseSize {
		return []piece{{Item: bundle.NewItem(current.Object(), current.base), workSize: current.Size}}, nil
	}
	// The codecs of executables and archives need the whole file and one base.
	needsWholeFile := isExecutable || isArchive
	if hasOtherBases && (!needsWholeFile || isMostlyHoles(ctx, s.source, current)) {
		return s.splitRegions(current), nil
	}
	canExpand := s.canExpand && size <= s.Limits.MaxIndexedSize
	if isArchive && s.canExpand && !canExpand {
		s.ReportFallback(fmt.Errorf("archive %q has %d bytes, beyond the limit of %d bytes for its expansion", current.Path, size, s.Limits.MaxIndexedSize))
	}
	var alignment chunkAlignment
	var expandedSize int64
	if isExecutable && s.canSplitExecutable(current) && (size > s.Limits.MaxWholeSize || len(current.listOtherBases()) > 0) {
		pieces = splitExecutable(current, bundle.Extent{Length: current.Size})
	} else if size <= s.Limits.MaxWholeSize || (isExecutable && size <= bundle.MaxBaseSize) {
		expandedSize = s.measureWholeExpansion(ctx, current, isExecutable)
		pieces = []piece{{Item: bundle.NewItem(current.Object(), current.base), workSize: s.estimateWholeWork(current, expandedSize)}}
	} else if pieces, alignment, err = s.splitByChunks(ctx, current); err != nil {
		return nil, err
	}
	// In a mostly unchanged archive, chunks align the changed members better than container.Split does.
	isMostlyChanged := measureWork(pieces) > size/2 || (isArchive && alignment.chunks == nil)
	if canExpand && (isArchive || (isExecutable && (size > s.Limits.MaxWholeSize || hasOtherBases))) && isMostlyChanged {
		return s.splitContainer(ctx, current, isExecutable, pieces), nil
	} else if expandedSize > s.Limits.MaxWholeSize {
		return s.splitContainer(ctx, current, true, pieces), nil
	}
	if canExpand && alignment.chunks != nil {
		pieces = s.expandCutStreams(ctx, current, alignment, pieces)
	}
	return pieces, nil
}

func (f *file) estimateWorkSize() int64 {
	if f.isBaseWeak && f.base.Size > 0 {
		return min(deltaSpeedup*f.Size, max(f.Size, maxBundleCapacity))
	}
	if slices.Contains(archiveTypes, f.fileType) {
		return typicalDeflateRatio * f.Size
	}
	return f.Size
}

func measureWork(pieces []piece) (size int64) {
	for _, current := range pieces {
		size += current.workSize
	}
	return size
}

func measureContent(pieces []piece) (size int64) {
	for _, current := range pieces {
		size += current.ContentSize()
	}
	return size
}

// readBothSides calls read concurrently for the base and the content of current.
func readBothSides[Result any](current *file, read func(object.Digest) (Result, error)) (base, target Result, err error) {
	var group parallel.Group
	group.Go(func() (err error) {
		base, err = read(current.base.Digest)
		return err
	})
	group.Go(func() (err error) {
		target, err = read(current.Digest)
		return err
	})
	err = group.Wait()
	return base, target, err
}

func (s splitter) loadChunks(ctx context.Context, current *file) (base, target *chunkList, err error) {
	if base, target = s.chunks[current.base.Digest], s.chunks[current.Digest]; base != nil && target != nil {
		return base, target, nil
	}
	meanSize := selectMeanChunkSize(max(current.Size, current.base.Size))
	return readBothSides(current, func(digest object.Digest) (*chunkList, error) { return readChunks(ctx, s.source, digest, meanSize) })
}

// chunkAlignment has the chunks of a file with their positions in its base, and both lists.
type chunkAlignment struct {
	chunks       []alignedChunk
	base, target *chunkList
}

func (s splitter) splitByChunks(ctx context.Context, current *file) ([]piece, chunkAlignment, error) {
	base, target, err := s.loadChunks(ctx, current)
	if err != nil {
		return nil, chunkAlignment{}, err
	}
	aligned, hasMembers := base.alignChunks(target.chunks), s.hasArchiveCodec && len(target.memberOffsets) > 0 && !target.isExecutable
	if hasMembers {
		joinChangedMembers(aligned, s.listMembers(ctx, current.Digest, target))
	}
	markRepeats(target.chunks, aligned)
	pieces := listAlignedWindows(current.Object(), current.base, aligned, s.Limits.WindowSize)
	if hasMembers {
		completeBaseMembers(pieces, s.listMembers(ctx, current.base.Digest, base))
	}
	return pieces, chunkAlignment{base.alignChunks(target.chunks), base, target}, nil
}

func (f *file) hasOtherBases() bool {
	return slices.ContainsFunc(f.regions, func(part region) bool { return part.base != f.base })
}

func (s splitter) splitRegions(current *file) (pieces []piece) {
	for _, next := range current.regions {
		pieces = append(pieces, splitRegion(current, next, s.chunks[next.base.Digest])...)
	}
	return pieces
}

func splitRegion(current *file, part region, base *chunkList) []piece {
	aligned := base.alignChunks(part.chunks)
	markRepeats(part.chunks, aligned)
	return listAlignedPieces(current.Object(), part.base, aligned)
}
