package agent_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
)

// countComputedPlans returns the number of plans that the nodes have logged with attributes, which may be empty.
func (s *testSite) countComputedPlans(attributes string) (planCount int) {
	for _, node := range s.cluster.Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(s, err)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "computed plan") && strings.Contains(line, attributes) {
				planCount++
			}
		}
	}
	return planCount
}

func TestNoPlanIsComputedAfterTheTagMoves(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]localcluster.Options{"other node": {NodeCount: 3}, "edge": {NodeCount: 1, EdgeCount: 1}} {
		t.Run(name, func(t *testing.T) {
			const updateCount = 4
			s := startSiteInCluster(t, options)
			s.registryEndpoint = s.cluster.Nodes[len(s.cluster.Nodes)-1].Endpoint
			robots := s.startAgents(2)
			// Every two builds share a file, so the plan of a build uses all earlier ones, which the robots retain.
			listFiles := func(build int) fileSizes {
				files := fileSizes{}
				for other := range updateCount + 1 {
					files[fmt.Sprintf("shared-%d-%d", min(build, other), max(build, other))] = 20_000
				}
				return files
			}
			s.requireImage(followedTag, s.pushImage(followedTag, listFiles(0)), listFiles(0), robots...)

			tagCount := 0
			for build := 1; build <= updateCount; build++ {
				version := s.pushImage("app:staged", listFiles(build))
				s.waitUntil(fmt.Sprintf("the plan with %d bases is precomputed", build), func() bool {
					if s.countComputedPlans(fmt.Sprintf("base_count=%d is_precomputed=true", build)) > 0 {
						return true
					}
					tagCount++ // The push may precede the offer with the previous build. Each new tag reads the offers again.
					s.runAdmin("tag", "set", "app@"+version.String(), fmt.Sprint("app:staged-", tagCount))
					return false
				})
				// This waits for the plan from the previous version alone, which the tag's history needs.
				s.runAdmin("diff", followedTag, "app:staged")

				expectedCount := s.countComputedPlans("")
				s.moveTag(version)
				s.requireImage(followedTag, version, listFiles(build), robots...)
				require.Equal(t, expectedCount, s.countComputedPlans(""), "plans after the move to build %d", build)
			}
		})
	}
}

func TestPlanOfALimitedSiteWithEarlierImagesIsPrecomputed(t *testing.T) {
	s := startSite(t)
	s.runAdmin("uplink", "set", "depot", "--mbps", "100")
	robot := s.startAgents(1)[0]
	for _, name := range []string{"first", "second"} {
		s.waitForVersion(s.pushImage(followedTag, fileSizes{name: 20_000}), robot)
	}
	version := s.pushImage("app:staged", fileSizes{"first": 20_000, "second": 20_000, "third": 100})
	tagCount := 0
	s.waitUntil("the plan with both images is precomputed", func() bool {
		tagCount++ // The offer follows the update by up to a second, and only a tag move starts another precomputation.
		s.runAdmin("tag", "set", "app@"+version.String(), fmt.Sprint("app:staged-", tagCount))
		return s.countComputedPlans("base_count=2 is_precomputed=true") > 0
	})

	s.moveTag(version)
	s.waitForVersion(version, robot)
	require.Zero(t, s.countComputedPlans("base_count=2 is_precomputed=false"))
}

func TestKnownIssuePlanOfAnOfflineSiteWithEarlierImagesIsNotPrecomputed(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	for _, name := range []string{"first", "second"} {
		s.waitForVersion(s.pushImage(followedTag, fileSizes{name: 20_000}), robot)
	}
	robot.stopAgent(syscall.SIGTERM)
	s.cluster.Nodes[0].Stop() // The site's session, and with it its offer, has then ended.
	require.NoError(t, s.cluster.Nodes[0].Start(t.Context()))
	version := s.pushImage("app:staged", fileSizes{"first": 20_000, "second": 20_000, "third": 100})
	s.runAdmin("diff", followedTag, "app:staged") // This waits for the plan from the previous version alone, which is precomputed second.

	s.moveTag(version)
	s.waitForVersion(version, robot.startAgent("--follow", followedTag))
	require.Positive(t, s.countComputedPlans("base_count=2"))
	testenv.ExpectFailure(t, s.countComputedPlans("base_count=2 is_precomputed=true") > 0, "the plan with both images was computed at the site's request")
}

func TestKnownIssueImageThatASiteMayNoLongerReadDefeatsPrecomputation(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	s.pushImage("vision:stable", fileSizes{"library": 20_000})
	robot.pullImage("vision:stable")
	s.runAdmin("site", "access", "depot", "--repository", "app")
	s.waitForVersion(s.pushImage(followedTag, fileSizes{"first": 20_000}), robot)
	version := s.pushImage("app:staged", fileSizes{"first": 20_000, "library": 20_000, "second": 100})
	s.runAdmin("diff", followedTag, "app:staged")

	earlierCount := s.countComputedPlans("is_precomputed=false")
	s.moveTag(version)
	s.waitForVersion(version, robot)
	planCount := s.countComputedPlans("is_precomputed=false") - earlierCount
	testenv.ExpectFailure(t, planCount == 0, "plans computed at the site's request:", planCount)
}
