package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
)

// fleetSite is one drawn site.
type fleetSite struct {
	SiteGroup
	index, shard, tagIndex int
	// initialTags has one layout tag for each robot.
	initialTags []string
}

func (s fleetSite) formatName() string { return fmt.Sprintf("site%05d", s.index+1) }

// outlierFraction is the share of robots whose initial image is drawn independently of their site's.
const outlierFraction = 0.1

// drawSites returns the same sites for every shardCount, and balances their robots over the shards.
// shardCount must exceed DedicatedSiteCount plus EmulatedShardCount.
func (f *Fleet) drawSites(shardCount int) []fleetSite {
	random := rand.New(rand.NewPCG(f.Seed, 0))
	drawUniform := func(interval [2]float64) float64 { return interval[0] + random.Float64()*(interval[1]-interval[0]) }
	sites := make([]fleetSite, f.SiteCount)
	shardSizes := make([]int, shardCount-f.DedicatedSiteCount)
	sizes := f.drawSiteSizes(random)
	oversizedCount := min(sort.Search(len(sizes), func(index int) bool { return sizes[index] <= f.MaxAgentSiteSize }), f.EmulatedSiteCount)
	for index, size := range sizes {
		s := fleetSite{index: index, shard: f.EmulatedShardCount, tagIndex: drawZipfIndex(random, f.TagCount)}
		candidates := shardSizes[f.EmulatedShardCount:]
		if index < oversizedCount || isEvenlySelected(index-oversizedCount, f.EmulatedSiteCount-oversizedCount, f.SiteCount-f.DedicatedSiteCount-oversizedCount) {
			s.shard, candidates = 0, shardSizes[:f.EmulatedShardCount]
		}
		s.shard += slices.Index(candidates, slices.Min(candidates))
		shardSizes[s.shard] += size
		if remainingCount := f.SiteCount - index; remainingCount <= f.DedicatedSiteCount {
			s.shard = shardCount - remainingCount
		}
		s.RobotCount, s.LAN.Mbps, s.LAN.MTU = size, drawUniform(f.LANMbps), f.LANMTU
		s.Uplink.LinkSettings = LinkSettings{
			Mbps: drawUniform(f.UplinkMbps), RTTMilliseconds: drawUniform(f.RTTMilliseconds), LossPercent: drawUniform(f.LossPercent),
		}
		s.initialTags = slices.Repeat([]string{f.InitialTags[drawZipfIndex(random, len(f.InitialTags))]}, size)
		for robot := range size {
			if random.Float64() < outlierFraction {
				s.initialTags[robot] = f.InitialTags[random.IntN(len(f.InitialTags))]
			}
		}
		sites[index] = s
	}
	return sites
}

// drawSiteSizes returns sizes in descending order that sum to RobotCount. LargestSiteCount sites have the maximum size,
// if RobotCount allows it. Preferential attachment makes the other sizes geometric: many small and a few large.
func (f *Fleet) drawSiteSizes(random *rand.Rand) []int {
	sizes := slices.Repeat([]int{f.SiteSize[0]}, f.SiteCount)
	candidates := random.Perm(f.SiteCount)
	remaining := f.RobotCount - f.SiteCount*f.SiteSize[0]
	for index := range f.LargestSiteCount {
		addedCount := min(remaining, f.SiteSize[1]-f.SiteSize[0])
		sizes[index] += addedCount
		remaining -= addedCount
	}
	for remaining > 0 {
		position := random.IntN(len(candidates))
		if index := candidates[position]; sizes[index] < f.SiteSize[1] {
			sizes[index]++
			remaining--
			candidates = append(candidates, index)
		} else {
			candidates[position] = candidates[len(candidates)-1]
			candidates = candidates[:len(candidates)-1]
		}
	}
	slices.Sort(sizes)
	slices.Reverse(sizes)
	return sizes
}

func drawZipfIndex(random *rand.Rand, count int) int {
	const exponent = 1.1
	return int(rand.NewZipf(random, exponent, 1, uint64(count-1)).Uint64())
}
