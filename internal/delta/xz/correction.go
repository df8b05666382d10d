package xz

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// A choice names the source of a token among those that the plain bytes permit.
const (
	choiceLiteral = iota
	choiceShortRepeat
	choiceFirstRepeat
	// choiceDistance is followed by a distance that the match finder did not yield.
	choiceDistance = choiceFirstRepeat + repeatCount
	// choiceLongestMatch is followed by the choices of the shorter matches.
	choiceLongestMatch = choiceDistance + 1
	// choiceNone is the context for a position without a prediction.
	choiceNone = -1
)

// Groups of the mixer.
const (
	groupPredicted = iota
	groupChoice
	groupDistance
	groupShortfall
	groupCount
)

const correctionTableSize = 1 << 20

// correctionCoder codes the tokens of a block that the predictor does not predict throughout.
type correctionCoder struct {
	mixer *arith.Mixer
	// misses has one bit for each of the latest tokens.
	misses, previousChoice int
}

func newCorrectionCoder(coder *arith.Coder) *correctionCoder {
	return &correctionCoder{mixer: arith.NewMixer(coder, groupCount, correctionTableSize)}
}

// tokenOptions describes a position before its token is coded.
type tokenOptions struct {
	position  int
	distances recentDistances
	predicted token
	matches   []token
}

func (o *tokenOptions) findChoice(next token) int {
	switch {
	case next.length == 0:
		return choiceNone
	case next == literalToken:
		return choiceLiteral
	case next == shortRepeatToken:
		return choiceShortRepeat
	case next.source < repeatCount:
		return choiceFirstRepeat + int(next.source)
	}
	for index, match := range o.matches {
		if match.source == next.source {
			return choiceLongestMatch + len(o.matches) - 1 - index
		}
	}
	return choiceDistance
}

// summarizeLengths returns contexts with the lengths of the repeats and of the longest match.
func (o *tokenOptions) summarizeLengths(p *predictor) (repeats, longest int) {
	for index := 0; index < repeatCount && o.position > 0; index++ {
		repeats = repeats<<2 | min(arith.GetBitLength(p.measureMatch(o.position, o.distances.getDistance(index))), 3)
	}
	if len(o.matches) > 0 {
		last := o.matches[len(o.matches)-1]
		longest = min(int(last.length), 15)<<6 | arith.GetBitLength(last.getDistance())/2<<2 | min(len(o.matches), 3)
	}
	return repeats, longest
}

// codeCorrection codes actual, which a decoder ignores.
func (c *correctionCoder) codeCorrection(p *predictor, options *tokenOptions, actual token) (token, error) {
	predictedChoice := options.findChoice(options.predicted)
	repeats, longest := options.summarizeLengths(p)
	selector, history := min(predictedChoice, choiceLongestMatch)+1, arith.Combine(c.previousChoice, c.misses&3)
	contexts := [...]int{
		arith.Combine(predictedChoice, c.misses&0xff), arith.Combine(predictedChoice, history), arith.Combine(predictedChoice, repeats),
		arith.Combine(predictedChoice, longest), arith.Combine(repeats, longest), arith.Combine(arith.Combine(repeats, history), int(options.predicted.length)),
	}
	if predictedChoice != choiceNone && c.mixer.CodeFlag(actual == options.predicted, groupPredicted, selector, contexts[:]...) {
		c.misses, c.previousChoice = c.misses<<1, predictedChoice
		return options.predicted, nil
	}

	choice := c.mixer.CodeNumber(max(options.findChoice(actual), 0), groupChoice, selector, contexts[:]...)
	c.misses, c.previousChoice = c.misses<<1|1, choice
	var distance int
	switch {
	case choice == choiceLiteral:
		return literalToken, nil
	case choice == choiceShortRepeat:
		return shortRepeatToken, nil
	case choice >= choiceFirstRepeat && choice < choiceDistance:
		actual.source, distance = uint32(choice-choiceFirstRepeat), options.distances.getDistance(choice-choiceFirstRepeat)
	case choice == choiceDistance:
		distance = c.mixer.CodeNumber(max(actual.getDistance(), 0), groupDistance, 0, 0, arith.GetBitLength(options.position))
		actual.source = newMatch(0, distance).source
	case choice >= choiceLongestMatch && choice-choiceLongestMatch < len(options.matches):
		match := options.matches[len(options.matches)-1-(choice-choiceLongestMatch)]
		actual.source, distance = match.source, match.getDistance()
	}
	if distance < 1 || distance > options.position {
		return token{}, fmt.Errorf("%w: correction %d with distance %d at position %d", ErrInvalid, choice, distance, options.position)
	}

	maxLength, kind := p.measureMatch(options.position, distance), min(choice, choiceLongestMatch+1)<<1|arith.ToInt(choice == predictedChoice)
	shortfall := c.mixer.CodeNumber(max(maxLength-int(actual.length), 0), groupShortfall, 0,
		kind, arith.Combine(kind, maxLength), arith.Combine(kind, maxLength-int(options.predicted.length)))
	if shortfall < 0 || maxLength-shortfall < minMatchLength {
		return token{}, fmt.Errorf("%w: correction shortens a match of %d bytes by %d", ErrInvalid, maxLength, shortfall)
	}
	return token{uint32(maxLength - shortfall), actual.source}, nil
}
