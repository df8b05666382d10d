package recipe

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

// A sibling is a file of an update that is the base of an item in a later bundle group. Bundles share no state,
// so without siblings the content that several new files have in common would be sent for each.

// getSiblingDigest returns the base digest that represents the omitted object objectIndex, whose own digest
// a robot learns only by decoding.
func getSiblingDigest(objectIndex int) (digest object.Digest) {
	binary.BigEndian.PutUint64(digest[:], uint64(objectIndex)+1)
	return digest
}

// separateDependents divides pieces into those of files that use no sibling among files, and the others.
func separateDependents(files []*file, pieces []piece) (independent, dependent []piece) {
	isMissing, isDependent := make(map[object.Digest]bool, len(files)), map[object.Digest]bool{}
	for _, current := range files {
		isMissing[current.Digest] = true
	}
	for _, current := range pieces {
		hasOtherSibling := slices.ContainsFunc(current.otherBases, func(base object.Info) bool { return isMissing[base.Digest] })
		hasSiblingBase := isMissing[current.Base.Digest] && current.Base.Digest != current.Target.Digest
		if hasOtherSibling || hasSiblingBase {
			isDependent[current.Target.Digest] = true
		}
	}
	dependent = slices.DeleteFunc(slices.Clone(pieces), func(current piece) bool { return !isDependent[current.Target.Digest] })
	return slices.DeleteFunc(pieces, func(current piece) bool { return isDependent[current.Target.Digest] }), dependent
}

// siblingSource adds the siblings of an update to a source. It keeps a copy of each in file.
type siblingSource struct {
	object.Source
	file *os.File
	// extents maps results of getSiblingDigest to ranges of file.
	extents map[object.Digest]bundle.Extent
}

// teeObject returns a reader of content that also stores it, if the object objectIndex is a sibling.
func (s siblingSource) teeObject(objectIndex int, content io.Reader) io.Reader {
	if extent, found := s.extents[getSiblingDigest(objectIndex)]; found {
		return io.TeeReader(content, sparse.NewWriter(s.file, extent.Offset))
	}
	return content
}

func (s siblingSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if extent, found := s.extents[digest]; found {
		return outputReader{io.NewSectionReader(s.file, extent.Offset, extent.Length)}, nil
	}
	return s.Source.OpenObject(ctx, digest)
}
