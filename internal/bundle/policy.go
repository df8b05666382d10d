package bundle

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/delta/weights"
)

// The policy selects the codec with the fewest bytes whose decoding takes no longer than the download of the
// same content as zstd. All times are estimates from the content, never from a clock.
// See journal/delta-policy.md.
const (
	// linkTimePerByte is that of 5 Mbit/s, the fastest uplink that the policy assumes.
	linkTimePerByte = 1600 * time.Nanosecond
	// slowLinkTimePerByte is that of 1 Mbit/s. It gives the separate budget for compressing xz again, which is slower than
	// the fastest uplink, but saves nearly all bytes.
	slowLinkTimePerByte = 8000 * time.Nanosecond
	// matchedTimePerByte is the budget for content that a base predicts, however well zstd compresses it.
	matchedTimePerByte = 200 * time.Nanosecond
	// minTimeBudget is below one round trip of an uplink.
	minTimeBudget = 100 * time.Millisecond
	// highLevelDivisor reduces the budget of the levels above delta.LevelFast. They save a few percent, and a
	// site may have to wait for encoding and verification as well as for decoding.
	highLevelDivisor = 4
	// minMatchedDivisor gives the fraction of its content that a base must predict below EffortFull.
	minMatchedDivisor = 8
	// Content is not modelled if zstd saves less than this fraction of it, and a base predicts under minMatchedSize bytes.
	minGainDivisor = 32
	minMatchedSize = 1 << 10

	// smallItemSize is the size below which consecutive items get one decision, so that they share state.
	smallItemSize = 128 << 10

	sampleCount = 16
	sampleSize  = 128 << 10
)

// selection is a run with its codec, which is CodecZstd, CodecDelta or CodecWeights.
type selection struct {
	run
	codec Codec
	// zstdSize is the result of estimateZstdSize. It may be unset for CodecZstd.
	zstdSize int
}

// mayZstdBeShorter assumes that the best level of zstd saves at most a quarter of the fastest level's output.
func (s selection) mayZstdBeShorter(size int) bool {
	return (s.codec != CodecWeights && size > s.zstdSize*3/4) || size > s.zstdSize
}

// selectZstdEffort avoids the set-up time of the stronger levels for incompressible content.
func (s selection) selectZstdEffort(effort Effort) Effort {
	if s.zstdSize >= len(s.content) && len(s.content) <= sampleCount*sampleSize {
		return EffortLow
	}
	return effort
}

// divideRun returns the runs that each get one decision.
func divideRun(all run) (selections []selection) {
	for len(all.inputs) > 0 {
		count, size := 1, len(all.inputs[0].target)
		for ; count < len(all.inputs) && max(len(all.inputs[0].target), len(all.inputs[count].target)) < smallItemSize; count++ {
			size += len(all.inputs[count].target)
		}
		selections = append(selections, selection{run: run{all.inputs[:count], all.content[:size]}, codec: CodecZstd})
		all = run{all.inputs[count:], all.content[size:]}
	}
	return selections
}

// selectCodecs partitions all into the runs that become sections.
func (e *encoder) selectCodecs(ctx context.Context, all run) (selections []selection) {
	parts := divideRun(all)
	failures := make([]error, len(parts))
	var tasks []func()
	for index := range parts {
		var isCandidate bool
		if isCandidate, failures[index] = e.prepareSelection(ctx, &parts[index]); isCandidate {
			tasks = append(tasks, func() { failures[index] = e.selectDelta(ctx, &parts[index]) })
		}
	}
	parallel.RunTasks(tasks...)

	for index, selected := range parts {
		e.recordFallback(failures[index])
		if last := len(selections) - 1; last >= 0 && selections[last].codec == selected.codec && selected.codec != CodecWeights {
			previous := &selections[last]
			previous.run = run{previous.inputs[:len(previous.inputs)+len(selected.inputs)], previous.content[:len(previous.content)+len(selected.content)]}
			previous.zstdSize += selected.zstdSize
		} else {
			selections = append(selections, selected)
		}
	}
	return selections
}

// prepareSelection selects CodecWeights, or reports whether selected is a candidate for selectDelta and expands it.
func (e *encoder) prepareSelection(ctx context.Context, selected *selection) (isCandidate bool, err error) {
	defer RecoverPanic(&err)
	hasBase := slices.ContainsFunc(selected.inputs, func(current *input) bool { return current.base != nil })
	if e.isOffered(CodecWeights) && (hasBase || e.effort <= EffortHigh) && len(selected.inputs) == 1 &&
		measureWeightsMemory(selected.inputs[0].Item) <= DecoderMemory && isWeightsFile(selected.content) {
		selected.codec, selected.zstdSize = CodecWeights, estimateZstdSize(selected.content)
		return false, nil
	}
	if !e.isOffered(CodecDelta) || (!hasBase && e.effort != EffortFull) {
		return false, nil
	}
	e.expandInputs(ctx, selected.inputs)
	return true, nil
}

// selectDelta selects CodecDelta if that is within the budgets. It does not modify e. Its error is a fallback.
func (e *encoder) selectDelta(ctx context.Context, selected *selection) (err error) {
	defer RecoverPanic(&err)
	selected.zstdSize = estimateZstdSize(selected.content)
	isExpanded := slices.ContainsFunc(selected.inputs, func(current *input) bool { return current.expansion != nil })
	isAccepted, err := e.evaluateDelta(ctx, *selected)
	var budgetErr error
	if err == nil && !isAccepted && isExpanded {
		if selected.estimateCost(delta.LevelFast).MatchedBytes >= max(len(selected.content), smallItemSize) {
			budgetErr = fmt.Errorf("the expanded delta at object %s exceeds the budget for decoding time", selected.inputs[0].Target.Digest)
		}
		for _, current := range selected.inputs {
			current.expansion = nil
		}
		isAccepted, err = e.evaluateDelta(ctx, *selected)
	}
	if isAccepted {
		selected.codec = CodecDelta
	}
	return cmp.Or(err, budgetErr)
}

// mayDeltaBeShorter aligns the input of selected, and reports whether fewer than size bytes differ from its base. CodecWeights
// aligns a tensor only as a whole, so it misses the unchanged rows of one that was resized.
func (e *encoder) mayDeltaBeShorter(ctx context.Context, selected selection, size int) bool {
	if !e.isOffered(CodecDelta) || selected.inputs[0].base == nil || size < minMatchedSize {
		return false
	}
	if e.recordFallback(e.selectDelta(ctx, &selected)); selected.codec != CodecDelta {
		return false
	}
	cost := selected.estimateCost(delta.LevelFast)
	return cost.SymbolCount+cost.ChangedBytes < size
}

// isWeightsFile excludes executables, whose tables can resemble weights.
func isWeightsFile(content []byte) bool {
	return weights.Detect(content) && len(executable.ParseLayout(content).Segments) == 0
}

// evaluateDelta aligns the inputs of selected and reports whether their delta is useful and within the budgets.
func (e *encoder) evaluateDelta(ctx context.Context, selected selection) (isAccepted bool, err error) {
	var size int
	var xzTime time.Duration
	for _, current := range selected.inputs {
		if err := e.alignInput(ctx, current); err != nil {
			return false, err
		}
		if current.expansion != nil {
			size, xzTime = size+len(current.expansion.Target), xzTime+current.expansion.XZTime
		} else {
			size += len(current.target)
		}
	}
	if xzTime > minTimeBudget+slowLinkTimePerByte*time.Duration(selected.zstdSize) && !e.isOffered(OptionPreferBytes) {
		return false, nil
	}
	cost := selected.estimateCost(delta.LevelFast)
	if cost.IncompressibleBytes == size || (e.effort != EffortFull && cost.MatchedBytes < size/minMatchedDivisor) {
		return false, nil
	}
	// Modelling a stream that stays compressed, such as one of bzip2 or brotli, would save about 2%.
	if size == len(selected.content) && size >= smallItemSize && size-selected.zstdSize < size/minGainDivisor && cost.MatchedBytes < minMatchedSize {
		return false, nil
	}
	return cost.Time <= e.computeTimeBudget(cost, selected.zstdSize, 1), nil
}

// selectLevel returns the level for sparse changes, or else the strongest one within the budget.
func (e *encoder) selectLevel(estimateCost func(delta.Level) delta.Cost, zstdSize int) delta.Level {
	if estimateCost(delta.LevelSparse).IsSparse() {
		return delta.LevelSparse
	}
	for level := delta.LevelBest; level > delta.LevelFast && e.effort == EffortFull; level-- {
		if cost := estimateCost(level); cost.Time <= e.computeTimeBudget(cost, zstdSize, highLevelDivisor) {
			return level
		}
	}
	return delta.LevelFast
}

func (e *encoder) computeTimeBudget(cost delta.Cost, zstdSize, divisor int) time.Duration {
	if e.isOffered(OptionPreferBytes) {
		return math.MaxInt64
	}
	return minTimeBudget + max(linkTimePerByte*time.Duration(zstdSize), matchedTimePerByte*time.Duration(cost.MatchedBytes))/time.Duration(divisor)
}

// estimateCost excludes the time of xz, which has its own budget.
func (r run) estimateCost(level delta.Level) (total delta.Cost) {
	for _, current := range r.inputs {
		for _, alignment := range current.alignments {
			cost := alignment.EstimateCost(level)
			total.MatchedBytes += cost.MatchedBytes
			total.ChangedBytes += cost.ChangedBytes
			total.IncompressibleBytes += cost.IncompressibleBytes
			total.SymbolCount += cost.SymbolCount
			total.Time += cost.Time
		}
		if current.expansion != nil {
			total.Time += current.expansion.DecodeTime - current.expansion.XZTime
		}
	}
	return total
}

// estimateZstdSize returns the size of content at the fastest level of zstd, from samples if it is large.
func estimateZstdSize(content []byte) int {
	sample := content
	if len(content) > sampleCount*sampleSize {
		sample = make([]byte, 0, sampleCount*sampleSize)
		for index := range sampleCount {
			sample = append(sample, content[len(content)/sampleCount*index:][:sampleSize]...)
		}
	}
	return len(fastestCompressor.Compress(sample)) * len(content) / len(sample)
}
