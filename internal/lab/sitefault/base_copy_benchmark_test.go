package sitefault_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

// BenchmarkBaseCopy times a small update whose bases are on one or two of 16 robots. Their sizes are those of a typical build,
// after compression and at about half the scale.
func BenchmarkBaseCopy(b *testing.B) {
	switched := link.LANConfig{Conditions: link.Conditions{BitsPerSecond: 40e6}, MTU: 9000}
	shared := link.LANConfig{Conditions: link.Conditions{BitsPerSecond: 300e6}, MTU: 9000, IsShared: true}
	b.Run("one-holder", func(b *testing.B) { measureBaseCopy(b, switched, 1) })
	b.Run("two-holders", func(b *testing.B) { measureBaseCopy(b, switched, 2) })
	b.Run("shared", func(b *testing.B) { measureBaseCopy(b, shared, 1) })
}

// listTypicalFiles returns files that are addedSize bytes longer than in the first build, and the sum of their sizes.
func listTypicalFiles(addedSize int) (files fileSizes, totalSize float64) {
	files = fileSizes{}
	sizes := slices.Concat([]int{7 << 20, 4 << 20, 4 << 20, 3 << 20}, slices.Repeat([]int{2 << 20}, 20), slices.Repeat([]int{10 << 10}, 600))
	for index, size := range sizes {
		files[fmt.Sprint("file-", index)] = size + addedSize
		totalSize += float64(size)
	}
	return files, totalSize
}

func measureBaseCopy(b *testing.B, lan link.LANConfig, holderCount int) {
	const robotCount, otherTag = 16, "app:other"
	s := newSiteWithLinks(b, selectWisp, link.Conditions{BitsPerSecond: 200e6}, lan, benchmarkTimeout)
	bases, baseSize := listTypicalFiles(0)
	other := s.pushImage(otherTag, bases)
	s.releaseImage(fileSizes{"small": 1})
	s.startRobot("") // The leader lacks the bases.
	s.findLeader(0)
	for range holderCount {
		require.NoError(b, s.startRobot("", "--follow", otherTag).WaitForImage(s.lifetime, other))
	}
	for range robotCount - holderCount - 1 {
		s.startRobot("")
	}
	s.findLeader(robotCount - 1)
	s.requireImage(s.robots...)

	sentCopies := make([]float64, robotCount)
	for index, r := range s.robots {
		sentCopies[index] = -float64(r.Host.CountSentBytes()) / baseSize
	}
	files, _ := listTypicalFiles(10)
	files["added"] = 300_000 // The update does not arrive with its plan.
	s.releaseImage(files)
	startTime := time.Now()
	for _, r := range s.robots {
		require.NoError(b, r.WaitForImage(s.lifetime, s.image))
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "seconds")
	b.ReportMetric(float64(s.countPayload()), "uplink-bytes")

	totalCopies := 0.0
	for index, r := range s.robots {
		sentCopies[index] += float64(r.Host.CountSentBytes()) / baseSize
		totalCopies += sentCopies[index]
	}
	if lan.IsShared {
		totalCopies = sentCopies[0]
	} else {
		b.ReportMetric(slices.Max(sentCopies[1:holderCount+1]), "holder-copies")
		b.ReportMetric(slices.Max(sentCopies[holderCount+1:]), "max-other-copies")
	}
	b.ReportMetric(totalCopies, "total-copies")
	s.requireImage(s.robots...)
}
