package lz

import "slices"

// Matcher finds the sequences that a known compressor finds. It is only a prediction: whatever it returns is a
// valid parse, and a block that it mispredicts leaves later blocks nearly unaffected. Matchers are part of the format.
type Matcher interface {
	// FindSequences must be called for each block, in order. repeats applies at start. The result is valid until
	// the next call.
	FindSequences(start, end int, repeats Repeats) []Sequence
}

// MatcherID identifies a Matcher and its parameters, within one Format. Zero is none.
type MatcherID int

// NewMatcher returns the Matcher id for a stream with the content plain.
func NewMatcher(format Format, id MatcherID, plain []byte) (Matcher, error) {
	if format == FormatZstd {
		return newZstdMatcher(id, plain)
	} else if id > lz4LinkedID {
		return nil, newInvalidError("LZ4 matcher %d does not exist", id)
	}
	return &lz4Matcher{plain: plain, isLinked: id == lz4LinkedID}, nil
}

// ListMatchers returns the matchers that may have produced frame, the most likely first.
func ListMatchers(format Format, frame *Frame) []MatcherID {
	switch {
	case len(frame.Sequences) == 0:
		return nil
	case format != FormatZstd && slices.ContainsFunc(frame.Blocks, func(b Block) bool { return b.End-b.Start > maxLZ4MatcherBlockSize }):
		return nil
	case format != FormatZstd:
		return []MatcherID{lz4IndependentID, lz4LinkedID}
	case slices.ContainsFunc(frame.Sequences, func(s Sequence) bool { return s.Length < 4 || s.RepeatCode > 1 }):
		return nil
	}
	return listZstdMatchers(frame)
}
