package datagram

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// Repair packets protect the last round trip of a transfer, in which a loss would cost another. They are rows of a Cauchy
// code over GF(256), so any k of them recover any k packets of their group.
const (
	// Columns and rows use distinct elements of the field.
	maxGroupSize, maxRepairCount = 200, 56
	// A shard is the size of a fragment, the fragment with its header, and zeros. That of any other packet is empty.
	shardPrefixSize = 2
	// repairProbability is how often the repair packets of a group suffice.
	repairProbability = 0.97
	// maxUnusedRepairFraction limits the repair packets of a transfer that replace no retransmission. It is below the 1.8% by
	// which TCP's headers and acknowledgments exceed those of a channel, so that no update costs more than over TCP.
	maxUnusedRepairFraction = 1.0 / 72
)

type fieldTables struct {
	products [256][256]byte
	inverses [256]byte
}

var getField = sync.OnceValue(func() *fieldTables {
	field := &fieldTables{}
	for left := range 256 {
		for right := 1; right < 256; right++ {
			product := int(field.products[left][right>>1]) << 1
			if product > 0xff {
				product ^= 0x11d
			}
			product ^= left * (right & 1)
			if field.products[left][right] = byte(product); product == 1 {
				field.inverses[left] = byte(right)
			}
		}
	}
	return field
})

func getCoefficient(row, column int) byte { return getField().inverses[(maxGroupSize+row)^column] }

// addMultiple adds factor times input to output, which it extends as needed.
func addMultiple(output []byte, factor byte, input []byte) []byte {
	output = append(output, make([]byte, max(len(input)-len(output), 0))...)
	products := &getField().products[factor]
	for index, value := range input {
		output[index] ^= products[value]
	}
	return output
}

func appendShard(output, fragmentBody []byte) []byte {
	return append(binary.BigEndian.AppendUint16(output, uint16(len(fragmentBody))), fragmentBody...)
}

// getShardBody returns the fragment in shard, or nil.
func getShardBody(shard []byte) []byte {
	if len(shard) < shardPrefixSize || int(binary.BigEndian.Uint16(shard)) > len(shard)-shardPrefixSize {
		return nil
	}
	return shard[shardPrefixSize:][:binary.BigEndian.Uint16(shard)]
}

// encodeRepair adds each shard to one sum for each bit of its coefficient, and multiplies only those eight sums. An addition
// takes a twentieth of the time of a multiplication.
func encodeRepair(shards [][]byte, row int) []byte {
	var sums [8][shardPrefixSize + maxMTU]byte
	size := shardPrefixSize
	for column, shard := range shards {
		size = max(size, len(shard))
		for remainingBits := getCoefficient(row, column); remainingBits != 0; remainingBits &= remainingBits - 1 {
			sum := sums[bits.TrailingZeros8(remainingBits)][:]
			subtle.XORBytes(sum, sum, shard)
		}
	}
	output := make([]byte, size)
	for bit := range sums {
		output = addMultiple(output, 1<<bit, sums[bit][:size])
	}
	return output
}

// recoverShards fills in the shards at missingColumns, which are nil, from as many repairs with distinct rows.
func recoverShards(shards [][]byte, missingColumns []int, repairs []repair) {
	// An equation is one coefficient for each missing shard, and then their sum.
	equations := make([][]byte, len(missingColumns))
	for index := range equations {
		row := repairs[index].row
		for _, column := range missingColumns {
			equations[index] = append(equations[index], getCoefficient(row, column))
		}
		equations[index] = slices.Concat(equations[index], addMultiple(encodeRepair(shards, row), 1, repairs[index].shard))
	}

	for pivot := range equations { // No pivot is zero, because every square part of a Cauchy matrix is invertible.
		equations[pivot] = addMultiple(nil, getField().inverses[equations[pivot][pivot]], equations[pivot])
		for index, equation := range equations {
			if index != pivot {
				equations[index] = addMultiple(equation, equation[pivot], equations[pivot])
			}
		}
	}
	for index, column := range missingColumns {
		shards[column] = equations[index][len(missingColumns):]
	}
}

// computeRepairCount returns the least count for which packetCount+count packets have at most count losses with
// repairProbability.
func computeRepairCount(packetCount int, loss float64) (count int) {
	for ; count < maxRepairCount; count++ {
		total := float64(packetCount + count)
		term, sum := math.Pow(1-loss, total), 0.0
		for lostCount := 0.0; lostCount <= float64(count); lostCount++ {
			sum += term
			term *= (total - lostCount) / (lostCount + 1) * loss / (1 - loss)
		}
		if sum >= repairProbability {
			break
		}
	}
	return count
}
