package fleet

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// applyRandomChange changes one input of the summaries. Many of the commands are refused in the current state.
func (f rolloutFleet) applyRandomChange(random *rand.Rand) {
	site := []string{"lab", "depot", "harbor"}[random.IntN(3)]
	robot, isEnrolled := f.robots[site]
	request := protocol.RobotRequest{Site: site, Robot: robot.Robot}
	switch choice := random.IntN(16); {
	case !isEnrolled || choice == 0:
		f.robots[site] = f.enrollRobot(newTestRobot(site, fmt.Sprint("picker-", random.IntN(3))))
	case choice == 1:
		_ = f.store.Robots.RemoveRobot(f.Context(), request)
	case choice == 2:
		_, _ = f.store.Robots.RevokeRobot(f.Context(), request)
		delete(f.robots, site)
	case choice == 3:
		delete(f.robots, site)
		robot.Site = "lab"
		f.robots["lab"] = f.enrollRobot(robot)
	case choice == 4:
		_, err := f.store.Tokens.CreateToken(f.Context(), protocol.CreateTokenRequest{
			Hash: protocol.HashToken(fmt.Sprint(random.Int())), Scope: protocol.ScopeSite, Site: fmt.Sprint("empty-", random.IntN(3)),
		})
		require.NoError(f, err)
	case choice == 5 && random.IntN(4) == 0:
		require.NoError(f, f.store.Counters.RaiseCounterFloor(f.Context(), f.resolveTag(site).Sequence+1))
	case choice < 10:
		version := fmt.Sprint("v", random.IntN(4))
		commands := []string{"push " + version, "start " + version + " @" + site, "expand 100%", "pause", "resume", "rollback", "pin " + version + " @" + site, "unpin @" + site}
		_ = f.tryCommand(commands[random.IntN(len(commands))])
	default:
		f.reportVersion(site, []string{"", "", "exit status 1"}[random.IntN(3)])
		require.NoError(f, f.pauseIfFailing(f.Context(), stableTag))
	}
}

func TestRunningTotalsEqualANewComputation(t *testing.T) {
	f, random := newRolloutFleet(t, "push v0"), rand.New(rand.NewPCG(1, 1))
	distinctTotals := map[string]bool{}
	for step := range 300 {
		f.applyRandomChange(random)
		actual, err := f.summarizeFleet(t.Context())
		require.NoError(t, err)
		expected := f.updateSummary(fleetSummary{}, siteChanges{}, f.newAssessor(t.Context(), actual.assessor.counterFloor))
		require.Equal(t, expected.sites, actual.sites, "step %d", step)
		require.Equal(t, expected.totals, actual.totals, "step %d", step)
		withActivity, _ := f.describeSites(actual.sites, actual.assessor, true)
		require.Equal(t, withActivity, actual.sites, "step %d", step)
		distinctTotals[fmt.Sprint(actual.totals)] = true
	}
	require.Greater(t, len(distinctTotals), 30)
}

func TestPagesListEachRobotOnceAndHaveTheTotalsOfAll(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	for siteIndex, robotCount := range []int{1, 4, 1, 1, 2} {
		for index := range robotCount {
			f.enrollRobot(newTestRobot(fmt.Sprint("site-", siteIndex), fmt.Sprint("robot-", index)))
		}
	}
	whole := f.getStatus()
	require.Equal(t, protocol.FleetTotals{SiteCount: 5, RobotCount: 9, OfflineSiteCount: 5}, whole.Totals)

	var robots protocol.RobotList
	var pageSizes []int
	for query := (protocol.FleetQuery{PageSize: 2}); len(pageSizes) == 0 || query.AfterSite != ""; {
		page, err := f.GetStatus(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, whole.Totals, page.Totals)
		require.Equal(t, whole.Tags, page.Tags)
		robots, pageSizes, query.AfterSite = append(robots, page.Robots...), append(pageSizes, len(page.Robots)), page.LastSite
	}
	require.Equal(t, []int{5, 2, 2}, pageSizes)
	require.Equal(t, whole.Robots, robots)

	summary, err := f.GetStatus(t.Context(), protocol.FleetQuery{Detail: protocol.DetailTotals})
	require.NoError(t, err)
	require.Equal(t, protocol.FleetStatus{Sites: []protocol.SiteStatus{}, Tags: whole.Tags, Totals: whole.Totals, UnixTime: summary.UnixTime}, summary)

	_, err = f.GetStatus(t.Context(), protocol.FleetQuery{PageSize: -1})
	require.True(t, protocol.HasCode(err, protocol.CodeInvalid))
}
