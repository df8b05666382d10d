package delta

import (
	"context"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
)

// Alignment is a target with its approximate matches in a base. It retains both slices.
type Alignment struct {
	base, target []byte
	targetLayout executable.Layout
	matches      []match.Match
}

// Align matches target against base, which may be empty. It is safe to call concurrently.
func Align(ctx context.Context, base, target []byte) (*Alignment, error) {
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
	if a.matches, err = match.Find(ctx, base, target); err != nil {
		return nil, err
	}
	if err := a.realignTypeLinks(ctx); err != nil {
		return nil, err
	}
	for minLength := int32(16); len(a.matches) > maxMatchCount; minLength += minLength / 4 {
		a.matches = slices.DeleteFunc(a.matches, func(m match.Match) bool { return m.Length < minLength })
	}
	return a, nil
}

// Cost is an estimate that depends only on the content, never on a clock.
type Cost struct {
	// MatchedBytes of the target have an approximate match in the base.
	MatchedBytes int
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
func (a *Alignment) EstimateCost(level Level) (cost Cost) {
	const matchedTime, modeledTime, storedTime, changedTime, matchTime = 1, 20, 15, 700, 12000 // nanoseconds
	var changedBytes, modeledBytes, literalBytes, offset int
	for _, m := range append(slices.Clip(a.matches), match.Match{TargetStart: int32(len(a.target))}) {
		for block := range slices.Chunk(a.target[offset:m.TargetStart], blockSize) {
			if len(block) >= minStoredSize && match.IsIncompressible(block) {
				cost.IncompressibleBytes += len(block)
			} else { // Long repeats are several times faster than other bytes.
				literalBytes += min(len(block), 2*match.EstimateLiteralBytes(block)+len(block)/8)
			}
		}
		offset = m.TargetEnd()
		changed, modeled := a.measureChanges(m)
		changedBytes, modeledBytes = changedBytes+changed, modeledBytes+modeled
		cost.MatchedBytes += int(m.Length)
	}
	settings := levelSettings[level]
	cost.SymbolCount = len(a.target) - cost.MatchedBytes + symbolsPerMatch*len(a.matches)
	literalBytes += settings.measurePriming(a, literalBytes)
	cost.Time = time.Duration(literalBytes)*settings.literalTime + time.Duration(matchedTime*cost.MatchedBytes+modeledTime*modeledBytes+
		storedTime*cost.IncompressibleBytes+changedTime*changedBytes+matchTime*len(a.matches))
	return cost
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
