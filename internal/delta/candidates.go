package delta

import "github.com/wisp-registry/wisp/internal/delta/arith"

// candidates holds the values that up to 12 predictors propose for one field.
type candidates struct {
	values [12]uint32
	// mask has one bit for each predictor that made a proposal.
	mask uint32
}

func (c *candidates) proposeValue(predictor int, value uint32, isValid bool) {
	c.values[predictor] = value
	c.mask |= arith.ToBit(isValid) << predictor
}

// findVotes returns the mask of the predictors that proposed value.
func (c *candidates) findVotes(value uint32) (votes uint32) {
	for predictor := 0; predictor < len(c.values) && c.mask>>predictor != 0; predictor += 4 {
		values := (*[4]uint32)(c.values[predictor:])
		votes |= (arith.ToBit(values[0] == value) | arith.ToBit(values[1] == value)<<1 |
			arith.ToBit(values[2] == value)<<2 | arith.ToBit(values[3] == value)<<3) << predictor
	}
	return votes & c.mask
}
