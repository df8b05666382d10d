// Package layerrecipe stores a tar or tar.gz layer as references to its files, plus what is needed to rebuild its
// exact bytes: the tar framing and the deflate records. See docs/reference/oci.md.
package layerrecipe

import (
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	formatVersion = 1

	maxRecipeSize   = 64 << 20
	maxPageCount    = 1 << 18
	maxPageLength   = 4096
	maxSegmentCount = 1 << 20
	// maxSegmentSize limits each size of a segment.
	maxSegmentSize = 32 << 20
)

// ErrUnsuitable reports a layer that has no recipe, or none that saves enough space.
var ErrUnsuitable = errors.New("the layer is unsuitable for a recipe")

// recipe is the root object.
type recipe struct {
	// framing is the archive without the content of its files.
	framing object.Info
	// records is the concatenation of the records of all segments.
	records object.Info
	// pages list the members. Their boundaries depend on content, so similar layers share pages.
	pages []object.Digest
	// segments is empty for an uncompressed layer.
	segments []segment
}

// member is framingSize bytes of the framing, followed by a file.
type member struct {
	framingSize int64
	file        object.Info
}

// segment is a range of the compressed layer that can be rebuilt by itself.
type segment struct {
	output object.Info
	// isLiteral marks a gzip header or trailer, whose record is its output.
	isLiteral bool
	// The segment compresses the next plainSize bytes of the archive, with the historySize bytes before them.
	plainSize, historySize, recordSize int
}

func writeInfo(output *wire.Writer, info object.Info) {
	output.WriteDigest(info.Digest)
	output.WriteUnsigned(info.Size)
}

func readInfo(input *wire.Reader, maxSize int64) object.Info {
	return object.Info{Digest: input.ReadDigest(), Size: input.ReadUnsigned(maxSize)}
}

func (r *recipe) encodeRecipe() []byte {
	var output wire.Writer
	output.WriteCount(formatVersion)
	writeInfo(&output, r.framing)
	writeInfo(&output, r.records)
	output.WriteCount(len(r.pages))
	for _, page := range r.pages {
		output.WriteDigest(page)
	}
	for _, current := range r.segments {
		literalFlag := 0
		if current.isLiteral {
			literalFlag = 1
		}
		writeInfo(&output, current.output)
		for _, count := range []int{literalFlag, current.plainSize, current.historySize, current.recordSize} {
			output.WriteCount(count)
		}
	}
	return output
}

func loadRecipe(ctx context.Context, source object.Source, root object.Digest) (*recipe, error) {
	r := &recipe{}
	return r, decodeObject(ctx, source, root, func(input *wire.Reader) {
		r.framing, r.records = readInfo(input, object.MaxSize), readInfo(input, object.MaxSize)
		for range input.ReadCount(min(maxPageCount, input.Len())) {
			r.pages = append(r.pages, input.ReadDigest())
		}
		for input.Len() > 0 {
			r.segments = append(r.segments, segment{
				readInfo(input, maxSegmentSize), input.ReadCount(1) == 1,
				input.ReadCount(maxSegmentSize), input.ReadCount(maxSegmentSize), input.ReadCount(maxSegmentSize),
			})
		}
	})
}

func encodePage(members []member) []byte {
	var output wire.Writer
	output.WriteCount(formatVersion)
	for _, current := range members {
		output.WriteUnsigned(current.framingSize)
		writeInfo(&output, current.file)
	}
	return output
}

func visitPage(ctx context.Context, source object.Source, page object.Digest, visit func(member)) error {
	return decodeObject(ctx, source, page, func(input *wire.Reader) {
		for input.Len() > 0 {
			visit(member{input.ReadUnsigned(object.MaxSize), readInfo(input, object.MaxSize)})
		}
	})
}

func decodeObject(ctx context.Context, source object.Source, digest object.Digest, decode func(*wire.Reader)) error {
	data, err := object.ReadAll(ctx, source, digest, maxRecipeSize)
	if err != nil {
		return err
	}
	input := wire.NewReader(data)
	input.ReadFormatVersion(formatVersion)
	decode(input)
	if err := input.CheckEnd(); err != nil {
		return fmt.Errorf("decode layer recipe object %s: %w", digest, err)
	}
	return nil
}

// visitedPageCapacity bounds the memory of a Lister.
const visitedPageCapacity = 1 << 18

// Lister accumulates the objects that recipes need. It skips the pages that it has read recently.
type Lister struct {
	Source object.Source
	// Objects may have duplicates.
	Objects []object.Digest
	// VisitFile, unless nil, receives the files of the layers instead of Objects.
	VisitFile func(object.Info)

	visited object.RecentSet
}

// AddRecipe adds root and everything that it references. After an error, Objects has the one that it could not read.
func (l *Lister) AddRecipe(ctx context.Context, root object.Digest) error {
	l.Objects = append(l.Objects, root)
	r, err := loadRecipe(ctx, l.Source, root)
	if err != nil {
		return err
	}
	l.visited.Capacity = visitedPageCapacity
	l.Objects = append(l.Objects, r.framing.Digest, r.records.Digest)
	for _, page := range r.pages {
		if l.visited.Contains(page) {
			continue
		}
		l.Objects = append(l.Objects, page)
		if err := visitPage(ctx, l.Source, page, l.addMember); err != nil {
			return err
		}
		l.visited.Add(page)
	}
	return nil
}

func (l *Lister) addMember(current member) {
	if l.VisitFile != nil {
		l.VisitFile(current.file)
	} else {
		l.Objects = append(l.Objects, current.file.Digest)
	}
}
