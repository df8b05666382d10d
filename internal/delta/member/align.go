package member

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
)

const (
	// MinSize is the size below which a member saves less than its description.
	MinSize        = 8 << 10
	maxMemberCount = 1 << 13
	// maxRejectedCount bounds the time that signatures without a member take.
	maxRejectedCount = 64
	// A base must have 1/minSharedDivisor of the samples of a member.
	minSharedDivisor = 16
)

// Archive is a base or a target.
type Archive struct {
	Content []byte
	// Separators are ascending extents of framing that interrupt members, such as that of the blocks of squashfs.
	Separators []Extent
}

// removeExtents returns content without the ascending extents.
func removeExtents(content []byte, extents iter.Seq[Extent]) []byte {
	var remainder []byte
	position := 0
	for removed := range extents {
		remainder, position = append(remainder, content[position:removed.Start]...), removed.End
	}
	if position == 0 {
		return content
	}
	return append(remainder, content[position:]...)
}

// findMembers returns the members of a in order, within the limits of a table.
func (a Archive) findMembers() (members []member) {
	if IsKernelImage(a.Content) {
		return []member{describeKernel(a.Content)}
	} else if bytes.HasPrefix(a.Content, []byte(Signature)) && MeasureELF(bytes.NewReader(a.Content), int64(len(a.Content)), 0) > int64(len(a.Content)/2) {
		return nil // The delta codec recognizes it.
	}

	content, restorer := removeExtents(a.Content, slices.Values(a.Separators)), separatorRestorer{separators: a.Separators}
	sizeBudget, partBudget, rejectedCount := getSizeBudget(len(a.Content)), maxPartCount, 0
	for offset := 0; len(members) < maxMemberCount && rejectedCount < maxRejectedCount+len(members); offset++ {
		distance := bytes.Index(content[offset:], []byte(Signature))
		if distance < 0 {
			break
		}
		offset += distance
		parts := locateELF(bytes.NewReader(content), len(content), offset)
		if len(parts) == 0 {
			rejectedCount++
			continue
		}

		offset = parts[len(parts)-1].End - 1
		found := member{parts: restorer.divideParts(parts)}
		if size := found.measureSize(); size >= MinSize && size <= sizeBudget && len(found.parts) <= partBudget {
			members, sizeBudget, partBudget = append(members, found), sizeBudget-size, partBudget-len(found.parts)
		}
	}
	return members
}

// separatorRestorer converts ascending offsets in the content without separators to those in the archive.
type separatorRestorer struct {
	// separators are those that are not yet part of shift.
	separators []Extent
	shift      int
}

func (r *separatorRestorer) divideParts(parts []part) (divided []part) {
	for _, current := range parts {
		for current.Size() > 0 {
			end := current.End
			if len(r.separators) > 0 {
				end = min(end, r.separators[0].Start-r.shift)
			}
			if end <= current.Start {
				r.separators, r.shift = r.separators[1:], r.shift+r.separators[0].Size()
				continue
			}
			divided = append(divided, part{current.holeSize, Extent{current.Start + r.shift, end + r.shift}})
			current.holeSize, current.Start = 0, end
		}
	}
	return divided
}

func (m member) computeHash(archive []byte) uint64 {
	hash := xxhash.New()
	for _, current := range m.parts {
		_, _ = hash.Write(archive[current.Start:current.End]) // It never fails.
	}
	return hash.Sum64()
}

// listSamples returns distinct hashes of 8 bytes, at about every 256th offset of m, which their content selects.
func (m member) listSamples(archive []byte) (samples []uint64) {
	for _, current := range m.parts {
		for offset := current.Start; offset+8 <= current.End; offset++ {
			if hash := (binary.LittleEndian.Uint64(archive[offset:]) + 1) * 0x9E3779B97F4A7C15; hash>>56 == 0 && len(samples) < (offset-m.parts[0].Start)/64+16 {
				samples = append(samples, hash)
			}
		}
	}
	slices.Sort(samples)
	return slices.Compact(samples)
}

// pairMembers gives each changed member of target the most similar changed member of base, if there is one.
func pairMembers(base, target Archive) (pairs []pair) {
	members := target.findMembers()
	if len(members) == 0 {
		return nil
	}
	baseMembers := base.findMembers()
	changedBases, members := removeEqualMembers(base, baseMembers, target, members), removeEqualMembers(target, members, base, baseMembers)

	// A sample that many members have, such as one of start-up code, identifies none.
	const maxOwnerCount = 4
	owners := map[uint64][]int{}
	for index, candidate := range changedBases {
		for _, sample := range candidate.listSamples(base.Content) {
			if len(owners[sample]) <= maxOwnerCount {
				owners[sample] = append(owners[sample], index)
			}
		}
	}
	sizeBudget, partBudget := getSizeBudget(len(base.Content)), maxPartCount
	for _, current := range members {
		samples, counts, best := current.listSamples(target.Content), map[int]int{}, -1
		for _, sample := range samples {
			for _, index := range owners[sample] {
				if counts[index] += arith.ToInt(len(owners[sample]) <= maxOwnerCount); counts[index] > counts[best] {
					best = index
				}
			}
		}
		if counts[best] <= len(samples)/minSharedDivisor {
			continue
		}
		if found := changedBases[best]; found.measureSize() <= sizeBudget && len(found.parts) <= partBudget {
			pairs, sizeBudget, partBudget = append(pairs, pair{found, current}), sizeBudget-found.measureSize(), partBudget-len(found.parts)
		}
	}
	return pairs
}

// removeEqualMembers returns the members of archive that differ from all otherMembers.
func removeEqualMembers(archive Archive, members []member, other Archive, otherMembers []member) []member {
	hashes := map[uint64]bool{}
	for _, current := range otherMembers {
		hashes[current.computeHash(other.Content)] = true
	}
	return slices.DeleteFunc(slices.Clone(members), func(current member) bool { return hashes[current.computeHash(archive.Content)] })
}

// Align returns the files to encode for target, in order, and the table for Decode. The table is empty if the only file is target.
func Align(ctx context.Context, base, target Archive) (files []*delta.Alignment, table []byte, err error) {
	if len(base.Content) > 0 {
		if pairs := pairMembers(base, target); len(pairs) > 0 {
			return alignPairs(ctx, base.Content, target.Content, pairs)
		}
	}
	whole, err := delta.Align(ctx, base.Content, target.Content)
	if err != nil {
		return nil, nil, err
	}
	columns, hasColumns := pairColumns(base.Content, target.Content, whole.ListDataMatches())
	if !hasColumns {
		return []*delta.Alignment{whole}, nil, nil
	}

	if files, table, err = alignPairs(ctx, base.Content, target.Content, []pair{columns}); err != nil {
		return nil, nil, err
	}
	// No estimate can tell how well the models learn regular matches.
	if size := len(table) + measureEncoding(ctx, files, math.MaxInt); measureEncoding(ctx, []*delta.Alignment{whole}, size) <= size {
		files, table = []*delta.Alignment{whole}, nil
	}
	return files, table, ctx.Err()
}

// measureEncoding returns the size of files at the fastest level. It stops early above limit.
func measureEncoding(ctx context.Context, files []*delta.Alignment, limit int) int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, size := delta.NewEncoder(delta.LevelFast), 0
	stream.StreamOutput(func(output []byte) {
		if size += len(output); size > limit {
			cancel()
		}
	})
	for _, file := range files {
		if stream.Encode(ctx, file) != nil { // It fails only if ctx ends.
			break
		}
	}
	return stream.Len()
}

func alignPairs(ctx context.Context, base, target []byte, pairs []pair) (files []*delta.Alignment, table []byte, err error) {
	remainder := removeExtents(target, func(yield func(Extent) bool) {
		for _, current := range pairs {
			for index := range current.target.countParts() {
				if !yield(current.target.getPart(index).Extent) {
					return
				}
			}
		}
	})
	files, failures := make([]*delta.Alignment, 1+len(pairs)), make([]error, 1+len(pairs))
	tasks := []func(){func() { files[0], failures[0] = delta.Align(ctx, base, remainder) }}
	for index, current := range pairs {
		tasks = append(tasks, func() { files[1+index], failures[1+index] = current.alignContents(ctx, base, target) })
	}
	parallel.RunTasks(tasks...)
	return files, encodeTable(pairs), cmp.Or(failures...)
}

func (p pair) alignContents(ctx context.Context, base, target []byte) (*delta.Alignment, error) {
	allocate := func(size int) ([]byte, error) { return make([]byte, size), nil }
	base, baseErr := p.base.loadContent(base, allocate)
	target, targetErr := p.target.loadContent(target, allocate)
	if err := cmp.Or(baseErr, targetErr); err != nil {
		return nil, err
	}
	return delta.Align(ctx, base, target)
}
