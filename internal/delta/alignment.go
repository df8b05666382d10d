package delta

import (
	"context"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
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
		base, target = baseLayout.ClearReferences(base), a.targetLayout.ClearReferences(target)
	}
	var err error
	if a.matches, err = match.Find(ctx, base, target); err != nil {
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
}

// EstimateCost returns the cost of coding a at level, without coding it.
func (a *Alignment) EstimateCost(level Level) (cost Cost) {
	const matchedTime, storedTime, changedTime, matchTime = 5, 15, 150, 3000 // nanoseconds
	var changedBytes, offset int
	for _, m := range append(slices.Clip(a.matches), match.Match{TargetStart: int32(len(a.target))}) {
		for block := range slices.Chunk(a.target[offset:m.TargetStart], blockSize) {
			if len(block) >= minStoredSize && isIncompressible(block) {
				cost.IncompressibleBytes += len(block)
			}
		}
		offset = m.TargetEnd()
		changedBytes += countDifferences(a.base[m.BaseStart:], a.target[m.TargetStart:offset])
		cost.MatchedBytes += int(m.Length)
	}
	literalBytes := len(a.target) - cost.MatchedBytes - cost.IncompressibleBytes
	settings := levelSettings[min(level, LevelBest)]
	literalBytes += min(settings.primingFactor*literalBytes, settings.limitPriming(len(a.base)))
	cost.Time = time.Duration(literalBytes)*settings.literalTime + time.Duration(matchedTime*cost.MatchedBytes+
		storedTime*cost.IncompressibleBytes+changedTime*changedBytes+matchTime*len(a.matches))
	return cost
}

func countDifferences(base, target []byte) (count int) {
	for offset := match.CountEqual(base, target); offset < len(target); count++ {
		offset += 1 + match.CountEqual(base[offset+1:], target[offset+1:])
	}
	return count
}

// isIncompressible reports whether block has nearly uniform bytes and no repeated strings.
func isIncompressible(block []byte) bool {
	var counts [256]int
	equalPairs := 0
	for _, value := range block {
		equalPairs += counts[value]
		counts[value]++
	}
	uniformPairs := len(block) * (len(block) - 1) / 512
	return equalPairs < uniformPairs+uniformPairs/32+len(block)/8 && s2.EstimateBlockSize(block) < 0
}
