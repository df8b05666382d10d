package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// stageFleet has a rollout that a push token has started. Its sites confirm every soak.
type stageFleet struct {
	rolloutFleet
	tokenID  string
	askCount atomic.Int64
	// whileAsking, unless nil, runs before the sites answer.
	whileAsking func()
}

func startStages(t *testing.T, soakSeconds int64, failurePolicy protocol.FailurePolicy, stages ...string) *stageFleet {
	f := &stageFleet{rolloutFleet: newRolloutFleet(t, "push v1")}
	f.askSites = func(_ context.Context, sites []string, _ protocol.HealthQuery) (map[string]rollout.SiteAnswer, error) {
		if f.askCount.Add(1); f.whileAsking != nil {
			f.whileAsking()
		}
		answers := map[string]rollout.SiteAnswer{}
		for _, site := range sites {
			answers[site] = rollout.SiteAnswer{Health: &[]protocol.RobotHealth{{Name: "picker"}}}
		}
		return answers, nil
	}
	plan := protocol.StagePlan{Stages: stages, FailurePolicy: failurePolicy, SoakPolicy: protocol.SoakPolicy{SoakSeconds: soakSeconds, MinActivePercent: 100, AllowsUnchecked: true}}
	require.NoError(t, f.changeWithNewToken(protocol.RolloutChange{Action: protocol.RolloutStart, Source: f.pushVersion("v2", ""), StagePlan: &plan}))
	return f
}

func (f *stageFleet) changeWithNewToken(change protocol.RolloutChange) error {
	token, err := f.store.Tokens.CreateToken(f.Context(), protocol.CreateTokenRequest{Hash: protocol.HashToken(rand.Text()), Scope: protocol.ScopePush})
	require.NoError(f, err)
	principal, err := f.store.Tokens.GetPrincipal(f.Context(), token.ID, protocol.Identity{})
	require.NoError(f, err)
	f.tokenID, change.RequestID, change.Tag = token.ID, protocol.GenerateRequestID(), stableTag
	_, err = f.changeRollout(access.WithPrincipal(f.Context(), principal), change)
	return err
}

func (f *stageFleet) revokeToken() {
	require.NoError(f, f.store.Tokens.RevokeToken(f.Context(), protocol.RevokeTokenRequest{ID: f.tokenID}))
}

// stepWithoutDelay returns the status after a step, whose errors only make the controller repeat it.
func (f *stageFleet) stepWithoutDelay() protocol.RolloutStatus {
	_, _ = f.stepSoak(f.Context(), stableTag, func(context.Context, time.Duration) error { return nil })
	return f.checkRollout()
}

func TestConcurrentControllersCountNoTimeAndBeginNoStageTwice(t *testing.T) {
	f := startStages(t, 3, protocol.PauseOnFailure, "site=lab", "site=depot", "percent=100")
	initial, startTime := f.checkRollout(), time.Now()
	require.EqualValues(t, 9, f.reportVersion("lab", "").SoakSeconds)
	ctx, cancel := context.WithCancel(t.Context())
	var controllers sync.WaitGroup
	defer controllers.Wait()
	defer cancel()
	for range 8 {
		controllers.Go(func() {
			for notify.Sleep(ctx, time.Millisecond) == nil {
				f.controlStages(ctx, stableTag)
			}
		})
	}

	require.Eventually(t, func() bool { return f.checkRollout().Tag.StagePlan.StageIndex > 0 }, time.Minute, 50*time.Millisecond)
	require.GreaterOrEqual(t, time.Since(startTime), 3*time.Second)
	actual := f.stepWithoutDelay()
	require.Equal(t, initial.Tag.GetLastSequence()+1, actual.Tag.Sequence)
	require.EqualValues(t, 1, f.askCount.Load())
	require.Equal(t, "depot", actual.Soak.Blockers[0].Site)
}

func TestNodeTakesOverAQuestionOnlyOnceItsRenewalsHaveEnded(t *testing.T) {
	f := startStages(t, 0, protocol.PauseOnFailure, "site=lab", "percent=100")
	f.reportVersion("lab", "")
	readRevision := func() int64 {
		stored, err := f.soaks.table.Get(t.Context(), stableTag.String())
		require.NoError(t, err)
		return stored.Revision
	}
	waitForRenewal := func(context.Context, time.Duration) error {
		previous := readRevision()
		require.Eventually(t, func() bool { return readRevision() > previous }, time.Minute, 10*time.Millisecond)
		return f.soaks.mirror.Sync(t.Context())
	}

	ctx, crash := context.WithCancel(t.Context())
	f.whileAsking = func() {
		_, err := f.stepSoak(t.Context(), stableTag, waitForRenewal)
		require.ErrorIs(t, err, kv.ErrConflict)
		crash()
	}
	_, err := f.stepSoak(ctx, stableTag, func(context.Context, time.Duration) error { return nil })
	require.Error(t, err)

	var delay time.Duration
	f.whileAsking = nil
	_, err = f.stepSoak(t.Context(), stableTag, func(_ context.Context, duration time.Duration) error {
		delay += duration
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 3*time.Second, delay)
	require.EqualValues(t, 2, f.askCount.Load())
	require.False(t, f.checkRollout().Tag.StagePlan.IsRunning())
}

func TestStageWaitsForReportsAndItsPlanEndsWithoutCompleting(t *testing.T) {
	f := startStages(t, 0, protocol.PauseOnFailure, "site=lab")
	require.True(t, f.stepWithoutDelay().Tag.StagePlan.IsRunning())
	require.Zero(t, f.askCount.Load())
	require.NotEmpty(t, f.reportVersion("lab", "").Soaking)

	actual := f.stepWithoutDelay()
	require.Equal(t, protocol.StagesExhausted, actual.Tag.StagePlan.State)
	require.Equal(t, []string{"lab"}, actual.Tag.Rollout.Sites)
	require.Empty(t, f.resolveTag("lab").Soaking)

	require.NoError(t, f.soaks.mirror.Sync(t.Context()))
	f.deleteEndedSoaks(t.Context())
	soaks, err := kv.ListValues(t.Context(), f.soaks.table, "")
	require.NoError(t, err)
	require.Empty(t, soaks)
}

func TestEventOfTheLastStageHasItsNumberAndIsNoExpansion(t *testing.T) {
	t.Parallel()
	for expectedType, stages := range map[protocol.EventType][]string{
		protocol.EventStagesPassed: {"site=lab"}, protocol.EventRolloutCompleted: {"site=lab", "percent=100"},
	} {
		t.Run(string(expectedType), func(t *testing.T) {
			f := startStages(t, 0, protocol.PauseOnFailure, stages...)
			f.reportVersion("lab", "")
			f.stepWithoutDelay()
			events := f.listEvents()
			require.Equal(t, expectedType, events[len(events)-1].Type)
			require.Equal(t, len(stages), events[len(events)-1].Stage)
		})
	}
}

func TestOnlyAnAdminCanIgnoreActivationWindows(t *testing.T) {
	f, change := startStages(t, 0, protocol.PauseOnFailure, "site=lab"), protocol.RolloutChange{Action: protocol.RolloutRollBack, IgnoresWindow: true}
	require.True(t, protocol.HasCode(f.changeWithNewToken(change), protocol.CodeForbidden))
	require.NoError(t, f.tryChange(change))
}

func TestWhatHappensWhileTheSitesAnswerPreventsThePromotion(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		interrupt      func(*stageFleet)
		expectedReason string
	}{
		"pause":      {func(f *stageFleet) { f.runCommands("pause", "resume") }, "^$"},
		"failure":    {func(f *stageFleet) { f.reportVersion("lab", "too hot") }, "too hot"},
		"revocation": {(*stageFleet).revokeToken, "token .* is no longer usable .* is revoked"},
	} {
		for _, stages := range [][]string{{"site=lab"}, {"site=lab", "percent=100"}} {
			t.Run(name, func(t *testing.T) {
				f := startStages(t, 0, protocol.PauseOnFailure, stages...)
				f.reportVersion("lab", "")
				f.whileAsking = func() { test.interrupt(f) }
				actual := f.stepWithoutDelay()
				require.EqualValues(t, 1, f.askCount.Load())
				require.True(t, actual.Tag.StagePlan.IsRunning())
				require.Zero(t, actual.Tag.StagePlan.StageIndex)
				if name == "revocation" {
					actual = f.stepWithoutDelay()
				}
				require.Regexp(t, test.expectedReason, actual.Tag.Rollout.PauseReason)
			})
		}
	}
}

func TestRolloutWithoutItsTokenPausesInsteadOfRollingBack(t *testing.T) {
	f := startStages(t, 0, protocol.RollBackOnFailure, "site=lab", "percent=100")
	f.revokeToken()
	f.reportVersion("lab", "too hot")
	require.Regexp(t, "too hot; it was not rolled back, because token .* is revoked", f.checkRollout().Tag.Rollout.PauseReason)
}

func TestResumptionTakesOverAPlanAndARefusedStagePausesIt(t *testing.T) {
	f := startStages(t, 0, protocol.PauseOnFailure, "site=lab", "selector=region=none")
	f.reportVersion("lab", "")
	f.revokeToken()
	require.True(t, f.stepWithoutDelay().Tag.Rollout.IsPaused)

	require.NoError(t, f.changeWithNewToken(protocol.RolloutChange{Action: protocol.RolloutResume, MinActivePercent: 50}))
	actual := f.stepWithoutDelay().Tag
	require.Equal(t, f.tokenID, actual.StagePlan.TokenID)
	require.Equal(t, 50, actual.StagePlan.MinActivePercent)
	require.Contains(t, actual.Rollout.PauseReason, "stage 2 (selector=region=none) was refused: the selection matches no robot")

	f.runCommands("push v3")
	require.Nil(t, f.checkRollout().Tag.StagePlan)
}

func TestStartRefusesAnInvalidPlan(t *testing.T) {
	t.Parallel()
	f := &stageFleet{rolloutFleet: openRolloutFleet(t)}
	f.runCommands("push v1")
	for expected, modify := range map[string]func(*protocol.StagePlan){
		"must be the last one":     func(plan *protocol.StagePlan) { plan.Stages = []string{"percent=100", "percent=5"} },
		`site "none" not found`:    func(plan *protocol.StagePlan) { plan.Stages = []string{"percent=5", "site=none"} },
		"number of stages 17":      func(plan *protocol.StagePlan) { plan.Stages = make([]string, 17) },
		"expected pause or":        func(plan *protocol.StagePlan) { plan.FailurePolicy = "ignore" },
		"invalid soak":             func(plan *protocol.StagePlan) { plan.SoakSeconds = 1 << 62 },
		"share of active robots 0": func(plan *protocol.StagePlan) { plan.MinActivePercent = 0 },
	} {
		plan := protocol.StagePlan{Stages: []string{"percent=5"}, FailurePolicy: protocol.PauseOnFailure, SoakPolicy: protocol.SoakPolicy{MinActivePercent: 100}}
		modify(&plan)
		require.ErrorContains(t, f.changeWithNewToken(protocol.RolloutChange{Action: protocol.RolloutStart, Source: f.pushVersion("v2", ""), StagePlan: &plan}), expected)
	}
}

func TestPauseAfterARestoreLeavesTheCandidateToTheRobotsThatRunIt(t *testing.T) {
	for _, isInSnapshot := range []bool{true, false} {
		t.Run(fmt.Sprint("in_snapshot=", isInSnapshot), func(t *testing.T) {
			f := startStages(t, 3600, protocol.PauseOnFailure, "site=lab", "percent=100")
			running := f.resolveTag("lab")
			if isInSnapshot {
				f.reportVersion("lab", "")
			}
			require.NoError(t, f.store.Counters.RaiseCounterFloor(t.Context(), running.Sequence+1))
			require.True(t, f.stepWithoutDelay().Tag.Rollout.IsPaused)
			require.Equal(t, isInSnapshot, f.resolveTag("lab").Version == running.Version)

			image := protocol.ImageStatus{Reference: stableTag, Digest: running.Version, Sequence: running.Sequence}
			f.openSession(f.robots["lab"], 100).HandleMessage(buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, f.robots["lab"]))
			f.flushReports()
			require.NoError(t, f.PauseRestoredStages(t.Context()))
			paused := f.resolveTag("lab")
			require.Equal(t, running.Version, paused.Version)
			require.False(t, paused.Withdrawn.HasVersion(running.Version))
			require.Equal(t, running.RetrySequence, paused.RetrySequence)
			require.NotEqual(t, running.Version, f.resolveTag("depot").Version)
			require.True(t, f.checkRollout().Tag.Rollout.IsPaused)

			require.NoError(t, f.PauseRestoredStages(t.Context()))
			require.Equal(t, paused.Sequence, f.resolveTag("lab").Sequence)
		})
	}
}

func TestPauseAfterARestoreGivesNoRolledBackCandidateToAnOfflineRobot(t *testing.T) {
	f := startStages(t, 3600, protocol.PauseOnFailure, "site=lab", "percent=100")
	running := f.resolveTag("lab")
	f.reportVersion("lab", "")
	require.NoError(t, f.store.Counters.RaiseCounterFloor(t.Context(), running.Sequence+2))
	require.True(t, f.stepWithoutDelay().Tag.Rollout.IsPaused)
	require.Equal(t, running.Version, f.resolveTag("lab").Version)

	lost := f.resolveTag("depot")
	lost.Sequence, lost.Withdrawn = running.Sequence+1, protocol.FormatVersionPrefix(running.Version)
	require.NoError(t, f.store.Tags.RecoverWithdrawals(t.Context(), lost))
	require.NoError(t, f.PauseRestoredStages(t.Context()))
	require.Equal(t, lost.Version, f.resolveTag("lab").Version)
}
