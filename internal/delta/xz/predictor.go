package xz

import "slices"

// predictor plans the tokens that the compressor would choose from the state of coder. A plan stays in use after a
// misprediction until the coder reaches the match finder, so the time is linear in the plain size for any tokens.
type predictor struct {
	coder  *tokenCoder
	finder matchFinder
	// plan has the remaining tokens, last first. They start at planPosition.
	plan         []token
	planPosition int
	// matches has the results of the searches from searchStart on. Those of each position end at its element of matchEnds.
	matches     []token
	matchEnds   []int
	searchStart int
	prices      priceTables
	nodes       [maxPlanLength]parseNode
	// lastNode is the highest index of nodes with a valid price.
	lastNode int
}

// predictToken returns the token at the coder's position, or the zero token if that is within a planned one.
func (p *predictor) predictToken() token {
	position := p.coder.position
	for len(p.plan) > 0 && p.planPosition < position {
		p.plan, p.planPosition = p.plan[:len(p.plan)-1], p.planPosition+int(p.plan[len(p.plan)-1].length)
	}
	if len(p.plan) == 0 || p.planPosition != position {
		if p.finder.position > position+1 {
			return token{}
		}
		p.planTokens(position)
	}
	return p.plan[len(p.plan)-1]
}

func (p *predictor) discardPlan() { p.plan = p.plan[:0] }

// planTokens replaces the plan. The match finder is at most one position ahead.
func (p *predictor) planTokens(position int) {
	p.plan, p.planPosition = p.plan[:0], position
	isSearched := p.finder.position > position
	p.matches = append(p.matches[:0], p.getMatches(position)...)
	if p.searchStart, p.matchEnds = position, p.matchEnds[:0]; isSearched {
		p.matchEnds = append(p.matchEnds, len(p.matches))
	} else {
		p.finder.skipTo(position)
		p.searchNextPosition()
	}

	switch {
	case position == 0:
		p.plan = append(p.plan, literalToken)
	case !p.finder.isOptimal:
		p.plan = append(p.plan, p.selectGreedyToken(position))
	case isSearched:
		p.planOptimalTokens(position)
	default:
		p.prices.refreshDistances(&p.coder.tokenModel)
		p.planOptimalTokens(position)
	}
}

// searchNextPosition returns the matches at the position of the match finder, and advances it.
func (p *predictor) searchNextPosition() []token {
	start := len(p.matches)
	p.matches = p.finder.insertPosition(p.matches, true)
	p.matchEnds = append(p.matchEnds, len(p.matches))
	return p.matches[start:]
}

// getMatches returns nil for a position that the current plan has not searched.
func (p *predictor) getMatches(position int) []token {
	index, start := position-p.searchStart, 0
	if index >= len(p.matchEnds) {
		return nil
	} else if index > 0 {
		start = p.matchEnds[index-1]
	}
	return slices.Clip(p.matches[start:p.matchEnds[index]])
}

// measureMatch returns the length of the match at position and distance, which is at most position.
func (p *predictor) measureMatch(position, distance int) int {
	plain := p.coder.plain
	return extendMatch(plain, position-distance, position, 0, min(len(plain)-position, maxMatchLength))
}

// getLongestMatch returns the last of the matches at position, extended beyond the nice length, or the zero token.
func (p *predictor) getLongestMatch(position int, matches []token) (longest token) {
	if len(matches) > 0 {
		if longest = matches[len(matches)-1]; int(longest.length) == p.finder.niceLength {
			longest.length = uint32(p.measureMatch(position, longest.getDistance()))
		}
	}
	return longest
}

// findLongestRepeat returns the first longest repeat at position, or the first that reaches sufficientLength, or the zero token.
func (p *predictor) findLongestRepeat(position, sufficientLength int) (longest token) {
	for index := 0; index < repeatCount && int(longest.length) < sufficientLength; index++ {
		if length := uint32(p.measureMatch(position, p.coder.distances.getDistance(index))); length >= minMatchLength && length > longest.length {
			longest = token{length, uint32(index)}
		}
	}
	return longest
}
