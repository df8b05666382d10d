package recompress

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// sampleSize is the number of plain bytes on which each known compressor is tried first.
const sampleSize = 32 << 10

// Analysis is an encoder's knowledge of a stream that a decoder can rebuild.
type Analysis struct {
	frame *lz.Frame
	// At most one of compressor and matcherID is set.
	compressor lz.LZ4Compressor
	matcherID  lz.MatcherID
}

// IsCompressorKnown reports whether the stream needs no base to be described in a few bytes for each block.
func (a *Analysis) IsCompressorKnown() bool { return a.compressor != 0 || a.matcherID != 0 }

// IsExtended reports whether a needs Coder.AllowsExtended.
func (a *Analysis) IsExtended() bool { return a.matcherID.IsExtended() }

// Analyze finds how data, which decompresses to stream.Plain, was made. The error wraps lz.ErrInvalid if a decoder
// could not rebuild it. Analyze codes nothing, and its result is valid while stream.Arena and data are.
func (c *Coder) Analyze(stream Stream, data []byte) (*Analysis, error) {
	output, err := scratch.Make[byte](stream.Arena, len(data))
	if err != nil {
		return nil, err
	}
	analysis := &Analysis{frame: &lz.Frame{Blocks: []lz.Block{{Kind: lz.BlockCompressed, End: len(stream.Plain)}}}}
	if stream.Format == lz.FormatLZ4Block && c.findCompressor(stream, analysis, data, output) {
		return analysis, nil
	}

	if analysis.frame, err = lz.Parse(stream.Format, data, stream.Arena); err != nil {
		return nil, err
	}
	if analysis.frame.PlainSize() != len(stream.Plain) || !analysis.isReproduced(stream, data, output) {
		return nil, fmt.Errorf("%w: rewriting %d bytes changes them", lz.ErrInvalid, len(data))
	}
	if stream.Format != lz.FormatLZ4Frame || !c.findCompressor(stream, analysis, data, output) {
		analysis.matcherID = c.findMatcher(stream, analysis.frame)
	}
	return analysis, nil
}

// isReproduced reports whether writing a yields data. It overwrites output.
func (a *Analysis) isReproduced(stream Stream, data, output []byte) bool {
	writer := lz.NewWriter(stream.Format, output[:0], a.frame.Header, stream.Plain)
	writer.Compressor = a.compressor
	for index := range a.frame.Blocks {
		block, start, isCodable := &a.frame.Blocks[index], len(writer.Output), true
		err := writer.WriteBlock(block, index == len(a.frame.Blocks)-1, func(histograms *lz.Histograms) {
			isCodable = isEntropyCodable(&block.Entropy, histograms)
		})
		if err != nil || !isCodable || !bytes.HasPrefix(data[start:], writer.Output[start:]) {
			return false
		}
	}
	return len(writer.Output) == len(data)
}

// findCompressor sets analysis.compressor if one reproduces data.
func (c *Coder) findCompressor(stream Stream, analysis *Analysis, data, output []byte) bool {
	const blockHeaderSize = 4
	first, firstData := analysis.frame.Blocks[0], data
	if stream.Format == lz.FormatLZ4Frame {
		firstData = data[len(analysis.frame.Header)+blockHeaderSize:]
	}

	for attempt := range lz.LastLZ4Compressor {
		analysis.compressor = (c.lastCompressor-1+attempt)%lz.LastLZ4Compressor + 1
		sample := analysis.compressor.AppendBlock(output[:0], stream.Plain[:min(first.End, sampleSize)])
		// The end of a sample differs from the same range of a longer block.
		isPossible := first.Kind != lz.BlockCompressed || len(sample) < 1<<10 || match.CountEqual(sample, firstData) >= len(sample)/2
		if isPossible && analysis.isReproduced(stream, data, output) {
			c.lastCompressor = analysis.compressor
			return true
		}
	}
	analysis.compressor = 0
	return false
}

// MatcherLosses counts, for each matcher, the consecutive small streams for which it was a candidate and not selected.
// Trying all matchers takes milliseconds, however small a stream is, because each one allocates its tables.
type MatcherLosses map[lz.MatcherID]int

// admitAttempt reports whether the matcher id is tried on stream. It counts a loss in advance.
func (l MatcherLosses) admitAttempt(id lz.MatcherID, stream Stream) bool {
	const maxLossCount, maxSmallSize = 256, 4 << 10
	if l == nil || len(stream.Plain) > maxSmallSize {
		return true
	}
	l[id]++
	// The periodic attempt finds a compressor that only the later streams have.
	return l[id] <= maxLossCount || l[id]%maxLossCount == 0
}

// findMatcher returns the matcher that predicts most sequences of frame, or 0 if none predicts nearly all.
func (c *Coder) findMatcher(stream Stream, frame *lz.Frame) (best lz.MatcherID) {
	const maxMissDivisor = 16
	fewestMisses := len(frame.Sequences)/maxMissDivisor + 1
	for _, id := range lz.ListMatchers(stream.Format, frame) {
		if (id.IsExtended() && !c.AllowsExtended) || !c.Losses.admitAttempt(id, stream) {
			continue
		}
		if missCount := countMatcherMisses(stream, frame, id, fewestMisses); missCount < fewestMisses {
			best, fewestMisses = id, missCount
		}
		if fewestMisses == 0 {
			break
		}
	}
	delete(c.Losses, best)
	return best
}

// countMatcherMisses returns the number of sequences that a matcher lacks, or limit if that is reached or the
// matcher fails from the start.
func countMatcherMisses(stream Stream, frame *lz.Frame, id lz.MatcherID, limit int) (missCount int) {
	matcher, err := lz.NewMatcher(stream.Format, id, stream.Plain)
	repeats, sequenceCount := lz.InitialRepeats, 0
	for index := range frame.Blocks {
		if err != nil || missCount >= limit || missCount > 64+sequenceCount/4 {
			return limit
		}

		block := &frame.Blocks[index]
		predicted := matcher.FindSequences(block.Start, block.End, repeats)
		for _, actual := range block.Sequences {
			if next := slices.IndexFunc(predicted, func(s lz.Sequence) bool { return s.Start >= actual.Start }); next >= 0 {
				predicted = predicted[next:]
			} else {
				predicted = nil
			}
			if len(predicted) == 0 || predicted[0] != actual {
				missCount++
			}
		}
		repeats.AddBlock(block)
		sequenceCount += len(block.Sequences)
	}
	return missCount
}
