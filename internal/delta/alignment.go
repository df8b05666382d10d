package delta

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
)

// Alignment is a target with its approximate matches in a base. It retains both slices.
type Alignment struct {
	base, target []byte
	// start is the offset from which target is coded.
	start        int
	targetLayout executable.Layout
	matches      []match.Match
	// allMatches is set if matches has only the longest of them.
	allMatches []match.Match
}

// Align matches target against base, which may be empty. It is safe to call concurrently.
func Align(ctx context.Context, base, target []byte) (*Alignment, error) {
	return alignWith(ctx, base, target, match.Find)
}

// AlignRepetitive is Align for content as in match.FindInRepetitive.
func AlignRepetitive(ctx context.Context, base, target []byte) (*Alignment, error) {
	return alignWith(ctx, base, target, match.FindInRepetitive)
}

func alignWith(ctx context.Context, base, target []byte, findMatches func(ctx context.Context, base, target []byte) ([]match.Match, error)) (*Alignment, error) {
	if err := checkSizes(len(base), len(target)); err != nil {
		return nil, err
	}
	a := &Alignment{base: base, target: target, targetLayout: executable.ParseLayout(target)}
	if len(base) == 0 {
		return a, ctx.Err()
	}
	baseLayout := executable.ParseLayout(base)
	if baseLayout.Architecture == a.targetLayout.Architecture {
		parallel.RunTasks(func() { base = baseLayout.Normalize(base) }, func() { target = a.targetLayout.Normalize(target) })
	}
	var err error
	if a.matches, err = findMatches(ctx, base, target); err != nil {
		return nil, err
	}
	if err := a.realignTypeLinks(ctx); err != nil {
		return nil, err
	}
	if len(a.matches) > maxMatchCount && !a.isExecutable() {
		a.allMatches = slices.Clone(a.matches)
	}
	a.limitMatches(maxMatchCount)
	return a, nil
}

// ListDataMatches returns all matches that Align found, or nil for an executable. The caller must not modify them.
func (a *Alignment) ListDataMatches() []match.Match {
	switch {
	case a.isExecutable():
		return nil
	case a.allMatches != nil:
		return a.allMatches
	}
	return a.matches
}

// limitMatches removes the shortest matches beyond maxCount.
func (a *Alignment) limitMatches(maxCount int) {
	for minLength := int32(16); len(a.matches) > maxCount; minLength += minLength / 4 {
		a.matches = slices.DeleteFunc(a.matches, func(m match.Match) bool { return m.Length < minLength })
	}
}

// Cost is an estimate that depends only on the content, never on a clock.
type Cost struct {
	// MatchedBytes of the target have an approximate match in the base.
	MatchedBytes int
	// ChangedBytes are the matched bytes that differ from the base.
	ChangedBytes int
	// IncompressibleBytes of the target have no match and would be stored.
	IncompressibleBytes int
	// Time is the CPU time of Encode, and equally of Decode, on one server core.
	Time time.Duration
	// SymbolCount approximates the symbols that the unmatched bytes and the list of matches need.
	SymbolCount int
}

const (
	symbolsPerMatch      = 4
	maxSparseSymbolCount = 256 << 10
	minSparsity          = 16
)

// IsSparse reports whether the changes of a stream, whose total cost is c, are few enough for LevelSparse.
func (c Cost) IsSparse() bool {
	return c.SymbolCount <= min(maxSparseSymbolCount, c.MatchedBytes/minSparsity)
}

// EstimateCost returns the cost of coding a at level, without coding it.
func (a *Alignment) EstimateCost(level Level) Cost { return a.measureWork().estimateCost(a, level) }

// work counts the target bytes by how they are coded.
type work struct {
	size, matchCount                         int
	matchedBytes, changedBytes, modeledBytes int
	literalBytes, incompressibleBytes        int
}

func (w *work) addWork(other work) {
	*w = work{
		w.size + other.size, w.matchCount + other.matchCount, w.matchedBytes + other.matchedBytes, w.changedBytes + other.changedBytes,
		w.modeledBytes + other.modeledBytes, w.literalBytes + other.literalBytes, w.incompressibleBytes + other.incompressibleBytes,
	}
}

func (a *Alignment) measureWork() work {
	result, offset := work{size: len(a.target) - a.start, matchCount: len(a.matches)}, a.start
	for _, m := range append(slices.Clip(a.matches), match.Match{TargetStart: int32(len(a.target))}) {
		for block := range slices.Chunk(a.target[offset:m.TargetStart], blockSize) {
			if len(block) >= minStoredSize && match.IsIncompressible(block) {
				result.incompressibleBytes += len(block)
			} else { // Long repeats are several times faster than other bytes.
				result.literalBytes += min(len(block), 2*match.EstimateLiteralBytes(block)+len(block)/8)
			}
		}
		offset = m.TargetEnd()
		changed, modeled := a.measureChanges(m)
		result.addWork(work{matchedBytes: int(m.Length), changedBytes: changed, modeledBytes: modeled})
	}
	return result
}

func (w work) estimateCost(a *Alignment, level Level) Cost {
	const matchedTime, modeledTime, storedTime, changedTime, matchTime = 1, 20, 15, 700, 12000 // nanoseconds
	settings := levelSettings[level]
	literalBytes := w.literalBytes + settings.measurePriming(a, w.literalBytes)
	return Cost{
		MatchedBytes: w.matchedBytes, ChangedBytes: w.changedBytes, IncompressibleBytes: w.incompressibleBytes,
		SymbolCount: w.size - w.matchedBytes + symbolsPerMatch*w.matchCount,
		Time: time.Duration(literalBytes)*settings.literalTime + time.Duration(matchedTime*w.matchedBytes+modeledTime*w.modeledBytes+
			storedTime*w.incompressibleBytes+changedTime*w.changedBytes+matchTime*w.matchCount),
	}
}

// selectRange returns the part of a that covers the target from start to end.
func (a *Alignment) selectRange(start, end int) *Alignment {
	part := &Alignment{base: a.base, start: start, targetLayout: a.targetLayout}
	if a.target != nil {
		part.target = a.target[:end]
	}

	first := sort.Search(len(a.matches), func(index int) bool { return a.matches[index].TargetEnd() > start })
	for _, m := range a.matches[first:] {
		if int(m.TargetStart) >= end {
			break
		}
		skipped := int32(max(start-int(m.TargetStart), 0))
		part.matches = append(part.matches, match.Match{
			TargetStart: m.TargetStart + skipped, BaseStart: m.BaseStart + skipped, Length: int32(min(m.TargetEnd(), end)) - m.TargetStart - skipped,
		})
	}
	return part
}

// measureChanges estimates how many bytes of m change unpredictably, and how many are not simply copied.
func (a *Alignment) measureChanges(m match.Match) (changedBytes, modeledBytes int) {
	base, target := a.base[m.BaseStart:], a.target[m.TargetStart:m.TargetEnd()]
	for offset := 0; offset < len(target); offset++ {
		length := match.CountEqual(base[offset:], target[offset:])
		if length < a.getMinCopyLength() {
			modeledBytes += length
		}
		if offset += length; offset < len(target) {
			changedBytes++
		}
	}
	if a.isExecutable() { // Most changes are moved references.
		return changedBytes / 8, modeledBytes
	}
	return changedBytes, modeledBytes
}

func (a *Alignment) isExecutable() bool { return len(a.targetLayout.Segments) > 0 }

// getMinCopyLength returns the length from which equal runs are copied without modeling.
func (a *Alignment) getMinCopyLength() int {
	if a.isExecutable() {
		return 16 << 10
	}
	return 512
}
