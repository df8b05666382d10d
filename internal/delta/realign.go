package delta

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

// realignTypeLinks replaces the matches in the .typelink section of a Go executable. That section holds
// only offsets into .rodata, so it resembles its base only after the other matches have translated them.
func (a *Alignment) realignTypeLinks(ctx context.Context) error {
	baseStart, baseEnd := executable.LocateSection(a.base, ".typelink")
	start, end := executable.LocateSection(a.target, ".typelink")
	if baseStart == baseEnd || start == end {
		return nil
	}
	baseOrigin, _ := executable.LocateSection(a.base, ".rodata")
	origin, _ := executable.LocateSection(a.target, ".rodata")
	offsets, translated := newOffsetMap(a.matches, len(a.base)), bytes.Clone(a.base[baseStart:baseEnd])
	for word := translated; len(word) >= 4; word = word[4:] {
		offset := uint32(baseOrigin) + binary.LittleEndian.Uint32(word)
		shift, _ := offsets.findShift(offset)
		binary.LittleEndian.PutUint32(word, offset+shift-uint32(origin))
	}
	matches, err := match.Find(ctx, translated, a.target[start:end])
	for index := range matches {
		matches[index].BaseStart += baseStart
		matches[index].TargetStart += start
	}
	for _, m := range a.matches {
		if length := min(m.Length, start-m.TargetStart); length > 0 {
			matches = append(matches, match.Match{TargetStart: m.TargetStart, BaseStart: m.BaseStart, Length: length})
		}
		if skipped := max(end-m.TargetStart, 0); skipped < m.Length {
			matches = append(matches, match.Match{TargetStart: m.TargetStart + skipped, BaseStart: m.BaseStart + skipped, Length: m.Length - skipped})
		}
	}
	slices.SortFunc(matches, func(left, right match.Match) int { return cmp.Compare(left.TargetStart, right.TargetStart) })
	a.matches = matches
	return err
}
