package arith

// MaxLogit bounds logits, which are in units of 1/256.
const MaxLogit = 3071

var squashTable, stretchTable = buildLogisticTables()

func buildLogisticTables() (squash [2*MaxLogit + 1]uint16, stretch [4096]int16) {
	const decay = 4278222805 // exp(-1/256) in 32-bit fixed point
	exponential := uint64(1) << 32
	for logit := range MaxLogit + 1 {
		probability := min(1<<48/(1<<32+exponential), 65535)
		squash[MaxLogit+logit], squash[MaxLogit-logit] = uint16(probability), uint16(65536-probability)
		exponential = exponential * decay >> 32
	}
	index := 0
	for probability := range stretch {
		for int(squash[index]) < probability<<4+8 {
			index++
		}
		stretch[probability] = int16(index - MaxLogit)
	}
	return squash, stretch
}

// Squash is the logistic function. It returns a probability from 1 to 65535.
func Squash(logit int32) uint32 {
	return uint32(squashTable[max(-MaxLogit, min(MaxLogit, logit))+MaxLogit])
}

// Stretch is the inverse of Squash, at a resolution of 12 bits.
func Stretch(probability uint16) int32 { return int32(stretchTable[probability>>4]) }
