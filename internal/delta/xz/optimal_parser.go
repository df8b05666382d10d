package xz

// The optimal parser finds the cheapest path through the positions ahead, at the prices of the coder's present state. Which
// edges it tries, in which order, and how it breaks ties are all needed to predict liblzma.

// maxPlanLength bounds the bytes that one plan covers.
const maxPlanLength = 1 << 12

// edge is a token, or a literal and a repeat of the latest distance, or all three.
type edge struct {
	// source and length are those of the first token. length is 0 if there is none.
	source uint32
	length uint16
	// tailLength is that of the final repeat, or 0.
	tailLength uint16
}

func (e edge) getToken() token { return token{uint32(e.length), e.source} }

func (e edge) getSize() int {
	if e.tailLength > 0 {
		return int(e.length) + 1 + int(e.tailLength)
	}
	return int(e.length)
}

func (e edge) endsWithLongRepeat() bool { return e.tailLength > 0 || (e.source == 0 && e.length > 1) }

// parseNode is the cheapest known path to a position. state and distances are set when the parser reaches it.
type parseNode struct {
	price     uint32
	last      edge
	distances recentDistances
	state     state
}

func (n *parseNode) offerEdge(price uint32, last edge) {
	if price < n.price {
		n.price, n.last = price, last
	}
}

func (p *predictor) planOptimalTokens(start int) {
	coder, matches, niceLength := p.coder, p.getMatches(start), uint32(p.finder.niceLength)
	longest, repeat := p.getLongestMatch(start, matches), p.findLongestRepeat(start, maxMatchLength)
	switch {
	case repeat.length >= niceLength:
		p.plan = append(p.plan, repeat)
		return
	case longest.length >= niceLength:
		p.plan = append(p.plan, longest)
		return
	case start == len(coder.plain)-1:
		p.plan = append(p.plan, literalToken)
		return
	}

	p.nodes[0], p.lastNode = parseNode{distances: coder.distances, state: coder.state}, 0
	p.extendNodes(1)
	p.offerEdges(0, start, matches)
	index := 1
	for ; index < p.lastNode; index++ {
		if matches = p.searchNextPosition(); len(matches) > 0 && matches[len(matches)-1].length >= niceLength {
			break
		}
		p.settleNode(index)
		p.offerEdges(index, start+index, matches)
	}

	for ; index > 0; index -= p.nodes[index].last.getSize() {
		last := p.nodes[index].last
		if last.tailLength > 0 {
			p.plan = append(p.plan, token{uint32(last.tailLength), 0}, literalToken)
		}
		if last.length > 0 {
			p.plan = append(p.plan, last.getToken())
		}
	}
}

func (p *predictor) extendNodes(lastNode int) {
	for p.lastNode < lastNode {
		p.lastNode++
		p.nodes[p.lastNode].price = infinitePrice
	}
}

// settleNode sets the state and the distances of a node whose path is final.
func (p *predictor) settleNode(index int) {
	node := &p.nodes[index]
	origin := &p.nodes[index-node.last.getSize()]
	node.state, node.distances = origin.state, origin.distances
	if node.last.length > 0 {
		if node.state = node.state.addToken(node.last.getToken()); node.last.source != sourceLiteral {
			node.distances.useSource(node.last.source)
		}
	}
	if node.last.tailLength > 0 {
		node.state = node.state.addLiteral().addToken(token{minMatchLength, 0})
	}
}

// edgeOrigin is the node whose edges are being offered.
type edgeOrigin struct {
	*parseNode
	index, position, phase int
	// available is the number of bytes that an edge may cover.
	available int
}

// offerEdges tries the edges from the node at index. Those of the first node have no tails.
func (p *predictor) offerEdges(index, position int, matches []token) {
	coder, plain := p.coder, p.coder.plain
	from := edgeOrigin{&p.nodes[index], index, position, position & coder.phaseMask % maxPhaseCount, min(len(plain)-position, maxPlanLength-1-index)}
	current, next := from.state%stateCount, &p.nodes[index+1]
	value, predicted := plain[position], plain[position-from.distances.getDistance(0)]

	literals, literalPrice := coder.selectLiteralModel(position, plain[position-1]), from.price+coder.isMatch[current][from.phase].getPrice(0)
	if current.followsMatch() {
		literalPrice += literals.computeMatchedPrice(value, predicted)
	} else {
		literalPrice += literals.computePlainPrice(value)
	}
	isLiteralCheapest := literalPrice < next.price
	next.offerEdge(literalPrice, edge{source: sourceLiteral, length: 1})

	matchPrice := from.price + coder.isMatch[current][from.phase].getPrice(1)
	repeatPrice := matchPrice + coder.isRepeat[current].getPrice(1)
	if value == predicted && !next.last.endsWithLongRepeat() {
		price := repeatPrice + coder.isOlderThan0[current].getPrice(0) + coder.isLongRepeat[current][from.phase].getPrice(0)
		if price < next.price || (price == next.price && index > 0) {
			next.price, next.last = price, edge{length: 1}
		}
	}
	if from.available < minMatchLength {
		return
	}

	if value != predicted && !isLiteralCheapest {
		if length := p.measureTail(&from, 0, from.distances.getDistance(0)); length >= minMatchLength {
			p.offerTail(&from, edge{tailLength: uint16(length)}, current, literalPrice)
		}
	}
	minLength := p.offerRepeats(&from, repeatPrice)
	if len(matches) > 0 {
		p.offerMatches(&from, matches, minLength, matchPrice+coder.isRepeat[current].getPrice(0))
	}
}

// offerRepeats returns the least length of a match that is not covered by a repeat of the latest distance.
func (p *predictor) offerRepeats(from *edgeOrigin, repeatPrice uint32) (minLength int) {
	plain, prices, position := p.coder.plain, &p.prices.lengths[1][from.phase], from.position
	minLength = minMatchLength
	first := [2]byte(plain[position:])
	for source := range repeatCount {
		distance := from.distances.getDistance(source)
		if [2]byte(plain[position-distance:]) != first {
			continue
		}
		maxLength := extendMatch(plain, position-distance, position, minMatchLength, min(from.available, p.finder.niceLength))
		p.extendNodes(from.index + maxLength)
		price := repeatPrice + p.coder.computeRepeatPrice(uint32(source), from.state, from.phase)
		nodes := p.nodes[from.index:][:maxLength+1]
		for length, lengthPrices := minMatchLength, prices[:len(nodes)]; length < len(nodes); length++ {
			nodes[length].offerEdge(price+lengthPrices[length], edge{source: uint32(source), length: uint16(length)})
		}
		if source == 0 {
			minLength = maxLength + 1
		}
		p.offerTokenWithTail(from, token{uint32(maxLength), uint32(source)}, distance, price+prices[maxLength])
	}
	return minLength
}

// offerMatches tries each length from minLength on with the first of matches that reaches it.
func (p *predictor) offerMatches(from *edgeOrigin, matches []token, minLength int, matchPrice uint32) {
	prices := &p.prices.lengths[0][from.phase]
	for _, match := range matches {
		maxLength := min(int(match.length), from.available)
		if maxLength < minLength {
			continue
		}
		p.extendNodes(from.index + maxLength)
		classPrices, price := p.prices.getDistancePrices(match.source - repeatCount)
		price += matchPrice
		var totalPrice uint32
		nodes := p.nodes[from.index:][:maxLength+1]
		for length, lengthPrices := minLength, prices[:len(nodes)]; length < len(nodes); length++ {
			totalPrice = price + classPrices[getLengthClass(uint32(length))] + lengthPrices[length]
			nodes[length].offerEdge(totalPrice, edge{source: match.source, length: uint16(length)})
		}
		p.offerTokenWithTail(from, token{uint32(maxLength), match.source}, match.getDistance(), totalPrice)
		minLength = maxLength + 1
	}
}

// measureTail returns the length of the repeat at distance after a token of length bytes and a literal, or 0 if it is too short.
func (p *predictor) measureTail(from *edgeOrigin, length, distance int) int {
	plain, position, limit := p.coder.plain, from.position+length+1, min(from.available-length-1, p.finder.niceLength)
	if limit < minMatchLength || from.index == 0 || [2]byte(plain[position-distance:]) != [2]byte(plain[position:]) {
		return 0
	}
	return extendMatch(plain, position-distance, position, minMatchLength, limit)
}

// offerTokenWithTail takes the price of the path up to the end of first.
func (p *predictor) offerTokenWithTail(from *edgeOrigin, first token, distance int, price uint32) {
	tailLength := p.measureTail(from, int(first.length), distance)
	if tailLength == 0 {
		return
	}
	end := from.index + int(first.length) + 1 + tailLength
	if p.extendNodes(end); price >= p.nodes[end].price { // The remaining terms are expensive to compute, and only add to price.
		return
	}
	coder, position, current := p.coder, from.position+int(first.length), from.state.addToken(first)
	price += coder.isMatch[current][position&coder.phaseMask].getPrice(0) +
		coder.selectLiteralModel(position, coder.plain[position-1]).computeMatchedPrice(coder.plain[position], coder.plain[position-distance])
	p.offerTail(from, edge{first.source, uint16(first.length), uint16(tailLength)}, current, price)
}

// offerTail takes the state before the literal of offered, and the price of the path after that literal.
func (p *predictor) offerTail(from *edgeOrigin, offered edge, current state, price uint32) {
	coder, phase := p.coder, (from.position+int(offered.length)+1)&p.coder.phaseMask
	current = current.addLiteral()
	price += coder.isMatch[current][phase].getPrice(1) + coder.isRepeat[current].getPrice(1) +
		coder.computeRepeatPrice(0, current, phase) + p.prices.lengths[1][phase][offered.tailLength]
	p.extendNodes(from.index + offered.getSize())
	p.nodes[from.index+offered.getSize()].offerEdge(price, offered)
}
