package recipe

import (
	"context"
	"slices"
	"sort"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/object"
)

// This file keeps each changed executable within a large file in one window, with all of its base, as package member needs.

const (
	// maxMemberSize limits such an executable, and its window.
	maxMemberSize = 40 << 20
	// maxMemberBaseSize limits a base that is extended for members.
	maxMemberBaseSize = 120 << 20
)

// listMembers returns the extents of the executables of an object.
func (s splitter) listMembers(ctx context.Context, digest object.Digest, list *chunkList) (members []bundle.Extent) {
	reader, err := s.source.OpenObject(ctx, digest)
	if err != nil {
		return nil // An unreadable file fails the encoding of its bundle.
	}
	defer reader.Close()

	var end int64
	for _, offset := range list.memberOffsets {
		if offset < end || ctx.Err() != nil {
			continue
		}
		if end = member.MeasureELF(reader, reader.Size(), offset); end-offset >= member.MinSize && end-offset <= maxMemberSize {
			members = append(members, bundle.Extent{Offset: offset, Length: end - offset})
		}
	}
	return members
}

// joinChangedMembers makes the chunks of each of members that has a changed chunk indivisible.
func joinChangedMembers(chunks []alignedChunk, members []bundle.Extent) {
	original := slices.Clone(chunks)
	for _, extent := range members {
		first, last := findChunk(chunks, extent.Offset), findChunk(chunks, extent.End()-1)
		if !slices.ContainsFunc(original[first:last+1], func(current alignedChunk) bool { return !current.isEqual }) {
			continue
		}
		for index := first; index <= last; index++ {
			chunks[index].isEqual, chunks[index].isJoined = false, index > first
		}
	}
}

// completeBaseMembers extends the base of each window to all of each of members of which it has over a quarter.
func completeBaseMembers(pieces []piece, members []bundle.Extent) {
	for index := range pieces {
		base, budget := &pieces[index].Base, int64(maxMemberSize)
		if pieces[index].Kind != bundle.KindEncoded || len(base.Extents) == 0 {
			continue
		}
		extents := slices.Clone(base.Extents)
		for _, extent := range members {
			missingSize := extent.Length - measureOverlap(base.Extents, extent)
			if missingSize > 0 && missingSize < extent.Length*3/4 && missingSize <= budget {
				extents, budget = append(extents, extent), budget-missingSize
			}
		}
		if completed := (bundle.Base{Digest: base.Digest, Extents: mergeExtents(extents)}); completed.Size() <= maxMemberBaseSize && len(completed.Extents) <= bundle.MaxExtentCount {
			*base = completed
		}
	}
}

// mergeExtents returns the union of extents, in ascending order.
func mergeExtents(extents []bundle.Extent) (merged []bundle.Extent) {
	for _, extent := range sortByOffset(extents) {
		if last := len(merged) - 1; last >= 0 && extent.Offset <= merged[last].End() {
			merged[last].Length = max(merged[last].End(), extent.End()) - merged[last].Offset
		} else {
			merged = append(merged, extent)
		}
	}
	return merged
}

// measureOverlap returns how many bytes of extent the ascending, disjoint extents cover.
func measureOverlap(extents []bundle.Extent, extent bundle.Extent) (size int64) {
	first := sort.Search(len(extents), func(index int) bool { return extents[index].End() > extent.Offset })
	for index := first; index < len(extents) && extents[index].Offset < extent.End(); index++ {
		size += intersectExtents(extents[index], extent).Length
	}
	return size
}
