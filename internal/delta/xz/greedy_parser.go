package xz

// isMuchFarther reports whether the distance of far has over 7 bits more than that of near.
func isMuchFarther(far, near token) bool { return (far.getDistance()-1)>>7 > near.getDistance()-1 }

// selectGreedyToken models presets 0 to 3, which look one position ahead.
func (p *predictor) selectGreedyToken(position int) token {
	matches, niceLength := p.getMatches(position), p.finder.niceLength
	best, repeat := p.getLongestMatch(position, matches), p.findLongestRepeat(position, niceLength)
	if int(repeat.length) >= niceLength {
		return repeat
	} else if int(best.length) >= niceLength {
		return best
	}

	for index := len(matches) - 2; index >= 0 && matches[index].length+1 == best.length && isMuchFarther(best, matches[index]); index-- {
		best = matches[index]
	}
	if best.length == minMatchLength && best.getDistance() > shortDistanceCount {
		best = token{}
	}
	if repeat.length > 0 && repeat.length+getRepeatAdvantage(best) >= best.length {
		return repeat
	} else if best.length == 0 || p.isNextPositionBetter(position+1, best) {
		return literalToken
	}
	return best
}

// getRepeatAdvantage returns by how many bytes a repeat may be shorter than match and still be preferred.
func getRepeatAdvantage(match token) uint32 {
	switch distance := match.getDistance() - 1; {
	case distance > 1<<15:
		return 3
	case distance > 1<<9:
		return 2
	}
	return 1
}

// isNextPositionBetter searches position, and reports whether a match or a repeat there is preferred to current, which precedes it.
func (p *predictor) isNextPositionBetter(position int, current token) bool {
	next := p.getLongestMatch(position, p.searchNextPosition())
	switch {
	case next.length == 0:
	case next.length > current.length+1,
		next.length == current.length+1 && !isMuchFarther(next, current),
		next.length >= current.length && next.source < current.source,
		next.length+1 >= current.length && current.length > minMatchLength && isMuchFarther(current, next):
		return true
	}
	return p.findLongestRepeat(position, maxMatchLength).length >= max(current.length-1, minMatchLength)
}
