package protocol_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var testPartSizes = []int64{5*protocol.SegmentSize + 1, 0, protocol.SegmentSize, 9 * protocol.SegmentSize}

type segmentKey struct{ part, segment int }

func drawSegmentSet(random *rand.Rand) (set protocol.SegmentSet, members map[segmentKey]bool) {
	members = map[segmentKey]bool{}
	for part, size := range testPartSizes {
		for segment := range protocol.CountSegments(size) {
			if members[segmentKey{part, segment}] = random.IntN(3) > 0; members[segmentKey{part, segment}] {
				set = set.Union(protocol.NewSegmentSet(protocol.SegmentRange{Part: part, FirstSegment: segment, SegmentCount: 1}, size))
			}
		}
	}
	return set, members
}

func TestSegmentSetAgreesWithAMap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		left, isInLeft := drawSegmentSet(random)
		right, isInRight := drawSegmentSet(random)

		var expectedBytes int64
		for key := range isInLeft {
			require.Equal(t, isInLeft[key] || isInRight[key], left.Union(right).HasSegment(key.part, key.segment))
			require.Equal(t, isInLeft[key] && isInRight[key], left.Intersection(right).HasSegment(key.part, key.segment))
			if isInLeft[key] && !isInRight[key] {
				expectedBytes += min(protocol.SegmentSize, testPartSizes[key.part]-int64(key.segment)*protocol.SegmentSize)
			}
		}
		require.Equal(t, expectedBytes, left.Difference(right).CountBytes(testPartSizes))
		require.Equal(t, expectedBytes == 0, left.Difference(right).IsEmpty())
	}
}

func TestCompletePartsNeedTwoNumbers(t *testing.T) {
	t.Parallel()
	first := protocol.NewSegmentSet(protocol.SegmentRange{Part: 2, SegmentCount: 1}, testPartSizes[2])
	second := protocol.NewSegmentSet(protocol.SegmentRange{Part: 3, SegmentCount: 9}, testPartSizes[3])
	require.Equal(t, protocol.NewPartSet(2, 4), first.Union(second))
}

// FuzzSegmentSet checks that a set from a peer, in any order, yields only ranges that are inside the plan.
func FuzzSegmentSet(f *testing.F) {
	f.Add(protocol.Marshal(protocol.SegmentSet{9, 3, 0}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var set protocol.SegmentSet
		if protocol.Unmarshal(encoded, &set) != nil {
			return
		}
		require.LessOrEqual(t, set.CountBytes(testPartSizes), protocol.NewFullSegmentSet().CountBytes(testPartSizes))
		for segments := range protocol.NewFullSegmentSet().Difference(set).Ranges(testPartSizes) {
			require.LessOrEqual(t, segments.FirstSegment+segments.SegmentCount, protocol.CountSegments(testPartSizes[segments.Part]))
		}
	})
}
