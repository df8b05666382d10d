package sitefault_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	// sampleCount small updates yield one median.
	sampleCount = 5
	// unchangedFileCount files are in every version of a small tag.
	unchangedFileCount = 100
	// buildInterval separates the releases of BenchmarkFrequentBuilds.
	buildInterval = 10 * time.Second
)

var (
	smallTags      = []string{"first:stable", "second:stable", "third:stable", "fourth:stable"}
	smallFileSizes = []int{6, 5_000, 40_000, 200_000}
)

func startSiteWithSmallTags(b *testing.B) *testSite {
	b.Helper()
	var arguments []string
	for _, tag := range smallTags {
		arguments = append(arguments, "--follow", tag)
	}
	s := startFieldSite(b, 4, arguments...)
	s.timeSmallUpdates(smallTags, 1)
	return s
}

// timeSmallUpdates moves tags together, each to a new file of fileSize bytes, and returns the seconds until all robots are ready.
func (s *testSite) timeSmallUpdates(tags []string, fileSize int) float64 {
	s.Helper()
	for _, tag := range tags {
		files := fileSizes{fmt.Sprint(tag, s.site.Uplink().Traffic().Total().PayloadBytes): fileSize}
		for index := range unchangedFileCount {
			files[fmt.Sprint(index, tag)] = 100
		}
		s.pushImage(tag+"-next", files)
	}
	time.Sleep(4 * time.Second) // The reports of the previous update end.

	startTime := time.Now()
	require.NoError(s, testbed.RunForEach(s.lifetime, -1, tags, func(ctx context.Context, reference string) error {
		tag, err := testbed.RunJSON[testbed.Tag](ctx, s.testbed.Admin, "tag", "set", reference+"-next", reference)
		if err != nil {
			return err
		}
		return testbed.RunForEach(ctx, -1, s.robots, func(ctx context.Context, r *testRobot) error {
			return r.WaitForImage(ctx, testbed.Image{Reference: reference, Tag: tag})
		})
	}))
	return time.Since(startTime).Seconds()
}

func (s *testSite) measureMedianSeconds(tags []string, fileSize int) float64 {
	s.Helper()
	var samples []float64
	for range sampleCount {
		samples = append(samples, s.timeSmallUpdates(tags, fileSize))
	}
	slices.Sort(samples)
	return samples[sampleCount/2]
}

func BenchmarkSmallUpdateDuringALargeOne(b *testing.B) {
	const largeBytes = 16 * megabyte
	for _, fileSize := range smallFileSizes {
		b.Run(fmt.Sprint(fileSize, "_bytes"), func(b *testing.B) {
			s := startSiteWithSmallTags(b)
			aloneSeconds := s.measureMedianSeconds(smallTags[:1], fileSize)
			s.releaseImage(fileSizes{"model": largeBytes})
			s.waitForPayload(megabyte)
			b.ReportMetric(s.measureMedianSeconds(smallTags[:1], fileSize)-aloneSeconds, "later-s")
			require.Less(b, s.countPayload(), int64(largeBytes), "the large update has ended before the small ones")

			s.requireImage(s.robots...)
			b.ReportMetric(aloneSeconds, "alone-s")
			b.ReportMetric(float64(s.countPayload()-largeBytes-int64(sampleCount*fileSize)), "extra-bytes")
		})
	}
}

func BenchmarkFourTags(b *testing.B) {
	for _, fileSize := range smallFileSizes {
		b.Run(fmt.Sprint(fileSize, "_bytes"), func(b *testing.B) {
			s := startSiteWithSmallTags(b)
			oneSeconds := s.measureMedianSeconds(smallTags[:1], fileSize)
			b.ReportMetric(oneSeconds, "one-s")
			b.ReportMetric(s.measureMedianSeconds(smallTags, fileSize)/oneSeconds, "four/one")
		})
	}
}

// BenchmarkSupersededBuild reports what the site receives after the second tag move, beyond the files of that build.
func BenchmarkSupersededBuild(b *testing.B) {
	const fixBytes = 200_000
	for name, sharedBytes := range map[string]int{"independent": 0, "shared": 3 * megabyte} {
		b.Run(name, func(b *testing.B) {
			s := startFieldSite(b, 4)
			s.releaseImage(fileSizes{"library": megabyte, "dump": 30 * megabyte, "model": sharedBytes})
			s.waitForPayload(2 * megabyte)
			s.releaseImage(fileSizes{"library": megabyte, "fix": fixBytes, "model": sharedBytes})
			arrivedBytes := s.countPayload()
			s.requireImage(s.robots...)
			s.waitForIdleUplink()
			b.ReportMetric(float64(s.countPayload()-arrivedBytes-fixBytes-int64(sharedBytes)), "wasted-bytes")
		})
	}
}

// BenchmarkFrequentBuilds releases 100 MB, and then a build with another file of 200 KB every buildInterval.
func BenchmarkFrequentBuilds(b *testing.B) {
	s := startFieldSite(b, 4)
	initialSequence, startTime := s.image.Sequence, time.Now()
	isOutdated := func(r *testRobot) bool { return s.getStatus(r).Images[0].Sequence == initialSequence }
	for buildCount := 0; slices.ContainsFunc(s.robots, isOutdated); time.Sleep(time.Second) {
		if time.Since(startTime) >= time.Duration(buildCount)*buildInterval {
			s.releaseImage(fileSizes{"model": 100 * megabyte, fmt.Sprint("program-", buildCount): 200_000})
			buildCount++
		}
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "ready-s")
	s.requireImage(s.robots...)
}
