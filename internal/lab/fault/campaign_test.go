package fault

import (
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/clock"
	"github.com/wisp-registry/wisp/internal/lab/history"
)

// runShortCampaign requires that one short run of each schedule passes.
func runShortCampaign(t *testing.T, campaign *Campaign) *history.Report {
	for _, program := range []string{"mkfs.ext4", "runc", "busybox"} {
		testenv.RequireProgram(t, program)
	}
	campaign.Directory, campaign.Seed, campaign.Duration, campaign.ParallelCount = t.TempDir(), 1, 15*time.Second, max(campaign.ParallelCount, 1)
	campaign.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))

	report, err := campaign.ExecuteRuns(t.Context())

	require.NoError(t, report.WriteTable(t.Output()))
	require.NoError(t, err)
	return report
}

// clockBuildMutex lets the second build use the cache of the first, which compiles most of the standard library.
var clockBuildMutex sync.Mutex

func buildWispWithClock(t *testing.T) string {
	clockBuildMutex.Lock()
	defer clockBuildMutex.Unlock()
	executable := filepath.Join(t.TempDir(), "wisp")
	require.NoError(t, clock.BuildExecutable(t.Context(), "../../../cmd/wisp", executable))
	return executable
}

// This test is not parallel, so that it takes no cores from the other campaigns.
func TestPromisesHoldUnderSchedulesThatFoundViolations(t *testing.T) {
	testenv.RequireRoot(t)
	runShortCampaign(t, &Campaign{
		Options: Options{Executable: testenv.BuildWisp(t)}, ParallelCount: GetDefaultParallelCount(),
		Schedules: []string{"overlapping-releases", "retention", "deltas", "full-disks", "stale-majority", "unsealed-power-loss", "backup-object-damage"},
	})
}

func TestDamageIsContained(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	report := runShortCampaign(t, &Campaign{
		Options: Options{Executable: testenv.BuildWisp(t)}, Schedules: []string{"node-damage", "robot-damage", "backup-damage"},
	})
	require.GreaterOrEqual(t, len(report.DamageCounts), 3)
}

func TestFleetStatusIsTruthfulUnderFleetChanges(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	executable := buildWispWithClock(t)
	report := runShortCampaign(t, &Campaign{Options: Options{Executable: executable}, Schedules: []string{"fleet", "clock-jumps"}})
	require.Positive(t, report.OperationCounts["rollout-wait ok"])
}

var rolloutCheckers = []string{history.SelectedRobots, history.RobotViews, history.SoakedStages, history.RestartLimit, history.SignedImages}

func TestRolloutControlHoldsUnderFaults(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	executable := buildWispWithClock(t)
	report := runShortCampaign(t, &Campaign{
		Options: Options{Executable: executable, Release3Executable: testenv.BuildRelease3(t)}, Schedules: []string{"mixed-rollouts"},
	})

	for _, verdict := range report.Verdicts {
		if slices.Contains(rolloutCheckers, verdict.Checker) {
			require.Positive(t, verdict.CheckedCount, verdict.Checker)
		}
	}
}

func TestPromisesHoldUnderSeededFaults(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	report := runShortCampaign(t, &Campaign{
		Options: Options{Executable: testenv.BuildWisp(t)}, Schedules: []string{MixedSchedule}, MinFaultCount: 5, MinPowerLossCount: 1,
	})

	conditionalCheckers := []string{history.BoundedStall, history.PartitionSafety, history.ContainedDamage, history.TruthfulFleet, history.RestorableBackup}
	conditionalCheckers = append(conditionalCheckers, rolloutCheckers...)
	for _, verdict := range report.Verdicts {
		// These examine only operations that overlap a particular type of fault. For each other checker,
		// a run waits until one of its operations has succeeded, however slow the machine is.
		if !slices.Contains(conditionalCheckers, verdict.Checker) {
			require.Positive(t, verdict.CheckedCount, verdict.Checker)
		}
	}
}

func TestSchedulesNameKnownActions(t *testing.T) {
	t.Parallel()
	require.Equal(t, ListSchedules(), slices.Compact(slices.Sorted(slices.Values(DefaultSchedules))))
	for name, listed := range schedules {
		for _, actionNames := range [][]string{listed.registryActions, listed.nodeActions, listed.siteActions} {
			for _, actionName := range actionNames {
				require.Contains(t, actions, actionName, name)
			}
		}
	}
}

func TestCampaignRefusesInvalidOptions(t *testing.T) {
	t.Parallel()
	_, err := (&Campaign{Options: Options{Duration: time.Second}, Schedules: []string{"absent"}, ParallelCount: 1}).ExecuteRuns(t.Context())
	require.ErrorContains(t, err, `unknown schedule "absent"`)
	_, err = (&Campaign{Options: Options{Duration: time.Second}, Schedules: DefaultSchedules}).ExecuteRuns(t.Context())
	require.ErrorContains(t, err, "parallel count 0")
	_, err = (&Campaign{Options: Options{Duration: time.Second}, Schedules: []string{"mixed-rollouts"}, ParallelCount: 1}).ExecuteRuns(t.Context())
	require.ErrorContains(t, err, "needs the wisp binary of release 3")
}
