package recipe

import (
	"archive/tar"
	"context"
	"io"
	"sync"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// A tar archive of many held files resembles none of them, so its members are found by digest.

const (
	tarBlockSize = 512
	// minMemberSize is the size from which a copy saves clearly more than its two items cost.
	minMemberSize = 1 << 10
	// maxMemberCount limits the copied members of an update to a quarter of maxWindowTableSize.
	maxMemberCount = 1 << 15
	// maxTarSearchSize limits the archives that are read, which delays the plan.
	maxTarSearchSize = 1 << 30
	// Copies must be 1/minHeldShare of an archive, because its rest is compressed in smaller bundles.
	minHeldShare = 4
)

// selectTarMembers sets the fixedPieces of each tar archive that has no previous version, and whose held members exceed what its base has.
func selectTarMembers(ctx context.Context, source object.Source, files []*file, bases []*manifest.Manifest) {
	getHeldObjects := sync.OnceValue(manifest.Bases(bases).IndexObjects)
	remainingSize, remainingCount := int64(maxTarSearchSize), maxMemberCount
	for _, current := range files {
		canBeArchive := current.Size >= minCheckedSize && current.Size%tarBlockSize == 0 && current.Size <= remainingSize
		hasPreviousVersion := current.base.Size >= current.Size/2 && !current.isBaseWeak
		hasOtherPlan := hasPreviousVersion || current.hasOtherBases() || current.fixedPieces != nil
		if len(bases) == 0 || !canBeArchive || hasOtherPlan {
			continue
		}

		copies, readSize := findHeldMembers(ctx, source, current, getHeldObjects)
		remainingSize, copies = remainingSize-readSize, copies[:min(len(copies), remainingCount)]
		if heldSize := (bundle.Spec{Items: copies}).DecodedSize(); heldSize > max(current.Size/minHeldShare, current.Size-current.newSize) {
			if current.fixedPieces = fillGaps(ctx, source, current, copies); current.fixedPieces != nil {
				remainingCount -= len(copies)
				current.base = object.Info{Digest: copies[0].Base.Digest, Size: copies[0].Base.Size()}
			}
		}
	}
}

// findHeldMembers returns a copied item for each held member before the first invalid header or read error, and the size of all those members.
func findHeldMembers(ctx context.Context, source object.Source, current *file, getHeldObjects func() map[object.Digest]int) (copies []bundle.Item, readSize int64) {
	reader, err := source.OpenObject(ctx, current.Digest)
	if err != nil {
		return nil, 0
	}
	defer reader.Close()

	input := &io.LimitedReader{R: reader, N: current.Size}
	for archive := tar.NewReader(input); ctx.Err() == nil; {
		header, err := archive.Next()
		if err != nil || header.Size > current.Size-readSize { // A sparse member can have any size.
			break
		}
		offset, hasher := current.Size-input.N, object.NewHasher()
		if _, err := io.Copy(hasher, archive); err != nil {
			break
		}

		member := hasher.Info()
		readSize += member.Size
		isContiguous := current.Size-input.N == offset+member.Size
		if _, isHeld := getHeldObjects()[member.Digest]; isHeld && isContiguous && member.Size >= minMemberSize {
			item := bundle.NewItem(current.Object(), member)
			item.Kind, item.Target.Offset, item.Target.Length = bundle.KindCopied, offset, member.Size
			copies = append(copies, item)
		}
	}
	return copies, readSize
}

// fillGaps returns pieces that cover current, or nil if it is unreadable. Those between the copies use the base of current, if
// it has one, and its repeats.
func fillGaps(ctx context.Context, source object.Source, current *file, copies []bundle.Item) (pieces []piece) {
	meanSize := selectMeanChunkSize(max(current.Size, current.base.Size))
	target, err := readChunks(ctx, source, current.Digest, meanSize)
	if err != nil {
		return nil
	}
	base, baseChunks := object.Info{}, newChunkList(nil)
	if current.base.Size > 0 {
		if list, err := readChunks(ctx, source, current.base.Digest, meanSize); err == nil { // An unreadable base matches nothing.
			base, baseChunks = current.base, list
		}
	}
	aligned := baseChunks.alignChunks(target.chunks)
	markRepeats(target.chunks, aligned)

	var offset int64
	addGap := func(end int64) {
		if end == offset {
			return
		}
		gapBase := base
		if end-offset < minMemberSize*2 { // Padding and a header resemble the other headers more than any base.
			gapBase = object.Info{}
		}
		chunks := aligned[findChunk(aligned, offset) : findChunk(aligned, end-1)+1]
		for _, next := range clipPieces(listAlignedPieces(current.Object(), gapBase, chunks), offset, end) {
			next.workSize *= deltaSpeedup
			pieces = append(pieces, next)
		}
	}
	for _, item := range copies {
		addGap(item.Target.Offset)
		pieces, offset = append(pieces, piece{Item: item}), item.Target.Offset+item.Target.Length
	}
	addGap(current.Size)
	return pieces
}
