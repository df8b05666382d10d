package gpu

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// groupAligner is the encoder's search for the number of instructions of a group. It holds a majority vote on the
// kind of each opcode's records. It is no part of the format.
type groupAligner [opcodeCount]struct {
	kind      recordKind
	voteCount uint8
}

func (a *groupAligner) addVote(x *instruction, kind recordKind) {
	const maxVoteCount = 100
	if majority := &a[x.getOpcode()]; majority.voteCount == 0 || majority.kind == kind {
		majority.kind, majority.voteCount = kind, min(majority.voteCount+1, maxVoteCount)
	} else {
		majority.voteCount--
	}
}

// findGroupLength returns the length of the group at c.index after which the next records fit their instructions best.
func (a *groupAligner) findGroupLength(c *mercuryCursor) int {
	// A negative length corrects an earlier error.
	const minLength, maxLength, scoredCount = -4, 12, 48
	records, index := c.records[:min(scoredCount, len(c.records))], c.index+minLength
	for _, r := range records {
		index += arith.ToInt(!r.isMember && r.kind != kindAnnotation)
	}

	// scores[shift] is the best score of the remaining records, if they start at index+shift.
	var scores [48]int
	for _, r := range slices.Backward(records) {
		if r.isMember || r.kind == kindAnnotation {
			continue
		}
		index--
		for shift := range scores {
			if r.kind.isGroup() {
				scores[shift] = slices.Max(scores[shift:min(shift+maxLength, len(scores))])
			}
			expected := a[c.getInstruction(index+shift).getOpcode()].kind
			scores[shift] += arith.ToInt(expected == r.kind) + arith.ToInt((expected == kindNone) == (r.kind == kindNone))
		}
	}

	best := 2
	for length := minLength; length <= 2*maxLength; length++ {
		if scores[length-minLength]-3*arith.ToInt(length < 1 || length > maxLength) > scores[best-minLength] {
			best = length
		}
	}
	return best
}
