package xz

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// recompressor runs the predictor over the chunks of one block, to analyze or to rebuild it.
type recompressor struct {
	predictor
	// filtered is the input of LZMA2.
	filtered       []byte
	chunks         []chunk
	dictionarySize int
	directory      string
}

// newRecompressor keeps a filtered copy of plain in arena, if the block has a branch filter.
func newRecompressor(parsed block, plain []byte, arena *scratch.Arena) (*recompressor, error) {
	if parsed.branchFilter != 0 {
		filtered, err := scratch.Make[byte](arena, len(plain))
		if err != nil {
			return nil, err
		}
		copy(filtered, plain)
		branchFilters[parsed.branchFilter](filtered, toAbsolute)
		plain = filtered
	}
	result := &recompressor{filtered: plain, chunks: parsed.chunks, dictionarySize: parsed.dictionarySize, directory: arena.Directory}
	result.coder = new(tokenCoder)
	return result, nil
}

// visitChunks calls finishChunk after each chunk, and for a compressed one first codeToken until the coder reaches its end.
func (r *recompressor) visitChunks(ctx context.Context, preset settings, codeToken func(*tokenOptions) error, finishChunk func(chunk) error) error {
	if r.coder.prices, r.prices.niceLength = nil, preset.niceLength; preset.isOptimal {
		r.coder.prices = &r.prices
	}
	return visitSegments(r.filtered, r.chunks, func(plain []byte, chunks []chunk) error {
		arena := scratch.Arena{Directory: r.directory}
		defer arena.Close()
		if err := r.finder.resetFinder(plain, preset, r.dictionarySize, &arena); err != nil {
			return err
		}
		r.coder.plain, r.coder.position, r.searchStart, r.matchEnds = plain, 0, 0, r.matchEnds[:0]

		for _, current := range chunks {
			if current.isStored() {
				r.coder.position += current.plainSize
			} else if err := r.codeChunk(current, codeToken); err != nil {
				return err
			}
			if err := cmp.Or(ctx.Err(), finishChunk(current)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *recompressor) codeChunk(current chunk, codeToken func(*tokenOptions) error) error {
	if current.control >= controlResetState {
		r.discardPlan()
	}
	var options tokenOptions
	for r.coder.startChunk(current); r.coder.position < r.coder.chunkEnd; {
		options.position, options.distances, options.predicted = r.coder.position, r.coder.distances, r.predictToken()
		options.matches = r.getMatches(options.position)
		if err := codeToken(&options); err != nil {
			return err
		}
	}
	return nil
}

// readTokens calls visit with each token of the payloads. It fails unless they yield r.filtered.
func (r *recompressor) readTokens(ctx context.Context, preset settings, visit func(options *tokenOptions, actual token) error) error {
	return r.visitChunks(ctx, preset, func(options *tokenOptions) error {
		actual, err := r.coder.codeToken(token{})
		if err != nil {
			return err
		}
		isEqual := r.coder.literal == r.coder.plain[options.position]
		if length := int(actual.length); actual != literalToken {
			isEqual = extendMatch(r.coder.plain, options.position-r.coder.distances.getDistance(0), options.position, 0, length) == length
		}
		if !isEqual {
			return fmt.Errorf("%w: the token at position %d differs from the plain bytes", ErrInvalid, options.position)
		}
		return visit(options, actual)
	}, func(current chunk) error {
		if current.isStored() {
			return nil
		}
		return r.coder.finishDecoding()
	})
}

// appendChunks appends the LZMA2 data to output, and fails once that exceeds maxSize. corrections is nil if there are none.
func (r *recompressor) appendChunks(ctx context.Context, output []byte, preset settings, corrections *correctionCoder, maxSize int) ([]byte, error) {
	err := r.visitChunks(ctx, preset, func(options *tokenOptions) (err error) {
		next := options.predicted
		if corrections != nil {
			next, err = corrections.codeCorrection(&r.predictor, options, token{})
		} else if next.length == 0 {
			err = fmt.Errorf("%w: no token is predicted at position %d", ErrInvalid, options.position)
		}
		if err == nil {
			_, err = r.coder.codeToken(next)
		}
		return err
	}, func(current chunk) error {
		payload := r.coder.plain[r.coder.position-current.plainSize : r.coder.position]
		if !current.isStored() {
			payload = r.coder.finishEncoding()
		}
		if len(payload) > min(maxPayloadSize, maxSize-len(output)) {
			return fmt.Errorf("%w: chunk of %d bytes at offset %d, expected at most %d bytes in all", ErrInvalid, len(payload), len(output), maxSize)
		}
		output = current.appendChunk(output, payload)
		return nil
	})
	return append(output, controlEnd), err
}
