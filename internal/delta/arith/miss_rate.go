package arith

// MissRate estimates how often a prediction fails, in units of 1/65536. While that is rare, its flag is coded
// without mixing, which is many times faster. The zero value is ready to use.
type MissRate uint16

const (
	// initialMissRate is the offset of the stored value.
	initialMissRate = 5536
	rareMissRate    = 1 << 16 / 32
)

// MissRates holds a MissRate for each hash of a context.
type MissRates [1 << 16]MissRate

// Find returns the estimate of context. Contexts that differ in their lowest 4 bits share a cache line.
func (r *MissRates) Find(context int) *MissRate {
	return &r[uint64(context>>4)*0x9E3779B97F4A7C15>>48^uint64(context&15)]
}

// IsRare reports whether fewer than one in 32 predictions fail.
func (r MissRate) IsRare() bool { return r+initialMissRate < rareMissRate }

// IsBelow reports whether fewer than one in period predictions fail.
func (r MissRate) IsBelow(period int) bool { return int(r+initialMissRate)*period < 1<<16 }

// CodeHit codes isHit with this estimate alone. It does not update r.
func (r MissRate) CodeHit(coder *Coder, isHit bool) bool {
	return coder.CodeBit(ToBit(isHit), 1<<16-max(uint32(r+initialMissRate), 1)) == 1
}

// Update records the result of a prediction.
func (r *MissRate) Update(isHit bool) {
	rate, shift := uint32(*r+initialMissRate), 5+2*ToBit(r.IsRare())
	if isHit {
		*r -= MissRate((rate + 31) >> shift & -ToBit(rate > 0))
	} else {
		*r += MissRate((0xFFFF - rate) >> shift)
	}
}
