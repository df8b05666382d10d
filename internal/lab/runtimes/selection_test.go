package runtimes_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

var canarySiteCount = flag.Int("canary-sites", 1, "the number of sites, each with three Docker daemons, in the test of canaries")

// composeSite is three robots that each run Compose on their own Docker daemon.
type composeSite struct {
	name, endpoint string
	robots         []*engine
	agents         [3]*exec.Cmd
	uplink         relay.Counter
}

func startComposeSite(t *testing.T, cluster *servertest.Cluster, name string) *composeSite {
	s := &composeSite{name: name}
	countBytes := func(output io.Writer, input io.Reader) { _, _ = io.Copy(output, io.TeeReader(input, &s.uplink)) }
	var err error
	s.endpoint, err = relay.Listen(t.Context(), "127.0.0.1:0", func(robot net.Conn) { relay.ForwardConnection(robot, cluster.Endpoints[0], countBytes, countBytes) })
	require.NoError(t, err)
	for index := range s.agents {
		s.robots = append(s.robots, newRobotFixture(t, cluster, name).startEngine("docker"))
		s.startAgent(index)
	}
	return s
}

func (s *composeSite) startAgent(index int) {
	s.agents[index] = s.robots[index].startComposeAgent("--registry", s.endpoint, "--name", fmt.Sprint("picker-", index), "--hardware-id-file", os.DevNull)
}

// findLeader returns the index of the robot that leads, once there is one.
func (s *composeSite) findLeader() (index int) {
	s.robots[0].waitUntil(func(t *assert.CollectT) {
		index = slices.IndexFunc(s.robots, func(e *engine) bool {
			var status agent.Status
			output, err := e.newCommand("wisp", "status", "--json").Output()
			return err == nil && json.Unmarshal(output, &status) == nil && status.IsSiteLeader
		})
		require.GreaterOrEqual(t, index, 0)
	})
	return index
}

// listBuilds returns what the container of each robot has logged.
func (s *composeSite) listBuilds() (builds []string) {
	for _, e := range s.robots {
		output, _ := e.newCommand("docker", "logs", "robot_app_1").Output() // It fails while Compose replaces the container.
		builds = append(builds, strings.TrimSpace(string(output)))
	}
	return builds
}

func TestComposeRunsACandidateOnOneRobotOfEachSite(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	cluster := servertest.Start(t, 1)
	var sites []*composeSite
	for index := range *canarySiteCount {
		sites = append(sites, startComposeSite(t, cluster, fmt.Sprint("site-", index)))
	}
	operator := newRobotFixture(t, cluster, "unused")
	operator.environment = append(operator.environment, "WISP_TOKEN="+cluster.AdminToken)
	waitForFleet := func() {
		operator.waitUntil(func(t *assert.CollectT) {
			var status struct{ Tags []protocol.TagCounts }
			require.NoError(t, json.Unmarshal([]byte(operator.runProgram("wisp", "fleet", "status", "--json")), &status))
			require.Len(t, status.Tags, 1)
			require.Equal(t, 3*len(sites), status.Tags[0].UpToDateCount-status.Tags[0].InactiveCount)
		})
	}
	waitForBuilds := func(site *composeSite, expected ...string) (builds []string) {
		operator.waitUntil(func(t *assert.CollectT) {
			builds = site.listBuilds()
			require.ElementsMatch(t, expected, builds)
		})
		return builds
	}
	operator.pushBuild("build-1")
	operator.pushBuildTo("build-2", "app:candidate")
	waitForFleet()

	operator.runProgram("wisp", "rollout", "start", "app:candidate", reference, "--robots-per-site", "1")
	waitForFleet()
	for _, site := range sites {
		builds, leaderIndex := waitForBuilds(site, "build-1", "build-1", "build-2"), site.findLeader()
		killDaemon(site.agents[leaderIndex])
		require.NotEqual(t, leaderIndex, site.findLeader())
		site.startAgent(leaderIndex)
		site.robots[leaderIndex].waitForOutput(`"peer_count":2`, "wisp", "status", "--json")
		require.Equal(t, builds, site.listBuilds())
	}

	waitForFleet()
	for _, site := range sites {
		site.uplink.Store(0)
	}
	operator.runProgram("wisp", "rollout", "expand", reference, "--percent", "100")
	waitForFleet()
	for _, site := range sites {
		t.Logf("completion at %s: %d bytes", site.name, site.uplink.Load())
		require.Less(t, site.uplink.Load(), int64(10_000))
		waitForBuilds(site, "build-2", "build-2", "build-2")
	}

	operator.pushBuildTo("build-3", "app:fix")
	operator.runProgram("wisp", "rollout", "pin", "app:fix", reference, "--site", sites[0].name, "--robot", "picker-1", "--expires", "4h")
	require.Equal(t, "build-3", waitForBuilds(sites[0], "build-2", "build-3", "build-2")[1])
	metadatatest.AdvanceUptime(t, cluster.Nodes[0].Metadata, 4*time.Hour+time.Minute)
	waitForBuilds(sites[0], "build-2", "build-2", "build-2")
	for _, site := range sites {
		for _, e := range site.robots {
			e.runProgram("docker", "rm", "--force", "robot_app_1")
		}
	}
}
