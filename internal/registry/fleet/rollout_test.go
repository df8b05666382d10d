package fleet

import (
	"cmp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// rolloutFleet has one arm64 robot at each of the sites "lab" and "depot".
type rolloutFleet struct {
	*testFleet
	robots map[string]testRobot
}

func newRolloutFleet(t *testing.T, commands ...string) rolloutFleet {
	t.Parallel()
	f := openRolloutFleet(t)
	f.completeUpgrade()
	f.runCommands(commands...)
	return f
}

// completeUpgrade converts the tags, which have the format of release 3 until then.
func (f rolloutFleet) completeUpgrade() {
	require.NoError(f, f.store.Format.CompleteUpgrade(f.Context()))
}

func openRolloutFleet(t *testing.T) rolloutFleet {
	f := rolloutFleet{newTestFleet(t), map[string]testRobot{}}
	for _, site := range []string{"lab", "depot"} {
		f.robots[site] = f.enrollRobot(newTestRobot(site, "picker"))
	}
	return f
}

// pushVersion commits a version for arm64, unless name is "amd64" or "artifact". tag may be empty.
func (f rolloutFleet) pushVersion(name, tag string) protocol.Reference {
	platform := map[string]string{"amd64": "linux/amd64", "artifact": manifest.ArtifactPlatform}[name]
	var objects object.MemoryStore
	platforms := []manifest.PlatformManifest{{Platform: cmp.Or(platform, "linux/arm64"), Manifest: object.ComputeDigest([]byte(name))}}
	digest, err := manifest.StoreVersion(f.Context(), &objects, &manifest.Version{Platforms: platforms})
	require.NoError(f, err)
	content, err := object.ReadAll(f.Context(), &objects, digest, manifest.MaxVersionSize)
	require.NoError(f, err)
	_, err = f.store.Versions.CommitVersion(f.Context(), metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: stableTag.Repository, Tag: tag, Content: content})
	require.NoError(f, err)
	return protocol.Reference{Repository: stableTag.Repository, Digest: digest}
}

// tryCommand runs "push VERSION", "delete", or a rollout action with any of a version, "@SITE", "50%", "100%" and "--force".
func (f rolloutFleet) tryCommand(command string) error {
	words := strings.Fields(command)
	change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutAction(words[0]), Tag: stableTag}
	switch words[0] {
	case "push":
		f.pushVersion(words[1], stableTag.Tag)
		return nil
	case "delete":
		return f.store.Tags.DeleteTag(f.Context(), protocol.DeleteRequest{RequestID: change.RequestID, Reference: stableTag})
	}
	for _, word := range words[1:] {
		if site, isSite := strings.CutPrefix(word, "@"); isSite {
			change.Sites = append(change.Sites, site)
		} else if percent, err := strconv.Atoi(strings.TrimSuffix(word, "%")); err == nil {
			change.Percent = percent
		} else if word == "--force" {
			change.IsForced = true
		} else {
			change.Source = f.pushVersion(word, "")
		}
	}
	_, err := f.changeRollout(access.WithPrincipal(f.Context(), access.Principal{Scope: protocol.ScopeAdmin}), change)
	return err
}

func (f rolloutFleet) runCommands(commands ...string) {
	for _, command := range commands {
		require.NoError(f, f.tryCommand(command), command)
	}
}

// resolveTag returns the record that the robots of site receive.
func (f rolloutFleet) resolveTag(site string) protocol.TagRecord {
	resolution, err := f.store.Tags.ResolveForSite(f.Context(), stableTag, site)
	require.NoError(f, err)
	record, err := resolution.Record.Verify(metadatatest.Trust)
	require.NoError(f, err)
	return record
}

// reportVersion reports that the robot of site has its site's version, and returns the record of that.
func (f rolloutFleet) reportVersion(site, healthFailure string) protocol.TagRecord {
	return f.reportRecord(site, f.resolveTag(site), healthFailure)
}

func (f rolloutFleet) reportRecord(site string, record protocol.TagRecord, healthFailure string) protocol.TagRecord {
	image := protocol.ImageStatus{Reference: stableTag, Digest: record.Version, Sequence: record.Sequence, HealthFailure: healthFailure}
	report := buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, f.robots[site])
	report.Status[0].Agent.Platform = "linux/arm64"
	f.openSession(f.robots[site], 1).HandleMessage(report)
	f.flushReports()
	return record
}

func (f rolloutFleet) checkRollout() protocol.RolloutStatus {
	require.NoError(f, f.pauseIfFailing(f.Context(), stableTag))
	status, err := f.getRolloutStatus(f.Context(), stableTag)
	require.NoError(f, err)
	return status
}

// runScenarios runs a subtest for each key of scenarios, which has commands before and after " | ". Between them, the
// robot of "lab" reports its version with healthFailure. Each runs with the tag converted before the commands, between them, and never.
func runScenarios[Result any](t *testing.T, healthFailure string, scenarios map[string]Result, observe func(f rolloutFleet, reported protocol.TagRecord) Result) {
	t.Parallel()
	for scenario, expected := range scenarios {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			before, after, _ := strings.Cut(scenario, " | ")
			for _, conversion := range []string{"before", "between", "never"} {
				f := openRolloutFleet(t)
				if conversion == "before" {
					f.completeUpgrade()
				}
				f.runCommands(strings.Split(before, ", ")...)
				reported := f.reportVersion("lab", healthFailure)
				if conversion == "between" {
					f.completeUpgrade()
				}
				f.runCommands(strings.Split(after, ", ")...)
				require.Equal(t, expected, observe(f, reported), "conversion: %s", conversion)
			}
		})
	}
}

func TestOnlyAReleaseToItsSiteMakesARobotRetry(t *testing.T) {
	runScenarios(t, "failed", map[string]bool{
		"push v1, push v2 | push v2":                            true,
		"push v1, push v2 | start v2 100%":                      true,
		"push v1, push v2 | rollback, push v2":                  true,
		"push v1, push v2 | push v3, rollback":                  true,
		"push v1, start v2 @lab | rollback, start v2 @lab":      true,
		"push v1, start v2 @lab | start v2 @depot, expand @lab": true,
		"push v1, start v2 @lab | rollback, start v2 100%":      true,
		"push v1, pin v2 @lab | pin v2 @lab":                    true,
		"push v1 | start v2 @depot, push v1":                    true,
		"push v1, start v2 @lab | pause, resume":                false,
		"push v1, start v2 @lab | pause, resume, expand 100%":   false,
		"push v1, pin v2 @lab | push v1, push v3":               false,
		"push v1 | pin @lab, unpin @lab, pin v2 @depot":         false,
		"push v1 | start v2 @lab, pause, resume, rollback":      false,
	}, func(f rolloutFleet, reported protocol.TagRecord) bool {
		return f.resolveTag("lab").RetrySequence > reported.Sequence
	})
}

func TestOnlyAWithdrawalFromItsSiteCancelsAnUpdate(t *testing.T) {
	runScenarios(t, "failed", map[string]bool{
		"push v1, start v2 @lab | push v3":          true,
		"push v1, start v2 @lab | start v3 100%":    true,
		"push v1, start v2 @lab | start v3 @lab":    true,
		"push v1, start v2 @lab | pause":            true,
		"push v1, start v2 @lab | rollback":         true,
		"push v1, pin v2 @lab | unpin @lab":         true,
		"push v1, push v2 | pin v1 @lab":            true,
		"push v1, push v2 | push v1":                true,
		"push v1, push v2 | rollback":               true,
		"push v1, start v2 @lab | push v2, push v3": false,
		"push v1 | start v2 @depot, pause, push v3": false,
	}, func(f rolloutFleet, reported protocol.TagRecord) bool {
		return f.resolveTag("lab").RollbackSequence > reported.Sequence
	})
}

func TestReportCountsOnlyIfItsSiteHasKeptTheVersion(t *testing.T) {
	runScenarios(t, "", map[string]int{
		"push v2 | pin v1 @lab, unpin @lab":                     0,
		"push v2 | pin v1 @lab, pin v2 @lab":                    0,
		"push v2 | delete, push v2":                             0,
		"push v1, start v2 @lab | start v2 @depot, expand 100%": 0,
		"push v2 | pin v1 @depot, unpin @depot, push v2":        1,
		"push v1, start v2 @lab | pause, resume, expand 100%":   1,
	}, func(f rolloutFleet, _ protocol.TagRecord) int { return f.checkRollout().ActiveCount })
}

func TestFailureCountsOnlyUntilItsVersionIsReleasedAgain(t *testing.T) {
	runScenarios(t, "failed", map[string]int{
		"push v1, push v2 | push v2":                       0,
		"push v1, start v2 @lab | rollback, start v2 @lab": 0,
		"push v1, push v2 | pin v1 @depot":                 1,
	}, func(f rolloutFleet, _ protocol.TagRecord) int {
		status := f.checkRollout()
		require.False(f, status.Tag.Rollout.IsPaused)
		return status.FailedCount
	})
}

func TestKnownFailureDoesNotPauseAResumedRollout(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "start v2 @lab @depot")
	f.reportVersion("lab", "failed")
	require.True(t, f.checkRollout().Tag.Rollout.IsPaused)
	f.reportVersion("lab", "") // The site has returned to v1.
	paused := f.checkRollout()

	f.runCommands("pause", "resume")
	f.reportVersion("lab", "failed")
	require.False(t, f.checkRollout().Tag.Rollout.IsPaused)
	require.Equal(t, 1, paused.FailedCount)
	f.reportVersion("depot", "failed")
	require.True(t, f.checkRollout().Tag.Rollout.IsPaused)
}

func TestAcceptedFailureIsNoAllowanceForAnotherRobot(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"lab", "depot"} {
		t.Run(site, func(t *testing.T) {
			f := newRolloutFleet(t, "push v1", "start v2 @lab @depot")
			f.reportVersion("lab", "failed")
			require.True(t, f.checkRollout().Tag.Rollout.IsPaused)
			f.reportVersion("lab", "") // The robot returns to v1, and is switched off.
			f.runCommands("resume")
			require.False(t, f.checkRollout().Tag.Rollout.IsPaused)

			f.robots[site] = f.enrollRobot(newTestRobot(site, "second"))
			f.reportVersion(site, "failed")
			require.ErrorContains(t, f.tryCommand("expand 100%"), "has failed its health check")
			require.Contains(t, f.checkRollout().Tag.Rollout.PauseReason, "2 robots, first on second")
		})
	}
}

func TestRollbackUndoesTheLatestMoveThatWasNoRollback(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "push v2", "push v3", "start v4 100%", "push v5", "pin @depot")
	for _, expected := range []string{"v4", "v3"} {
		f.runCommands("rollback")
		require.Equal(t, f.pushVersion(expected, "").Digest, f.resolveTag("lab").Version, expected)
	}
	f.runCommands("push v4", "push v5", "rollback", "start v3 @lab", "rollback")
	require.ErrorContains(t, f.tryCommand("rollback"), "was rolled back")
}

func TestRollbackReleasesNoVersionThatAPushHasWithdrawn(t *testing.T) {
	runScenarios(t, "", map[string]string{
		"push v1, push v2 | push v1":                    "v2",
		"push v1, push v2 | push v1, push v3, rollback": "v2",
		"push v1, push v2 | push v3, push v4, push v2":  "v4",
	}, func(f rolloutFleet, _ protocol.TagRecord) string {
		err := f.tryCommand("rollback")
		for _, name := range []string{"v1", "v2", "v3", "v4"} {
			if err != nil && strings.Contains(err.Error(), "wisp tag set "+f.pushVersion(name, "").String()) {
				return name
			}
		}
		return ""
	})
}

func TestEveryRolloutChangeExceedsTheCounterFloor(t *testing.T) {
	f := newRolloutFleet(t, "push v1")
	for _, command := range []string{"start v2 @lab", "pause", "resume", "expand 100%", "pin @lab", "unpin @lab", "rollback"} {
		lostSequence := f.resolveTag("lab").Sequence + 10
		require.NoError(t, f.store.Counters.RaiseCounterFloor(t.Context(), lostSequence))
		f.runCommands(command)
		require.Greater(t, f.resolveTag("depot").Sequence, lostSequence, command)
	}
}

func TestRolloutGivesRobotsOnlyVersionsThatTheyCanRun(t *testing.T) {
	f := newRolloutFleet(t, "push amd64", "push v1")
	f.reportVersion("lab", "")
	for _, command := range []string{"start amd64 @lab", "start amd64 100%", "pin amd64 @lab", "rollback"} {
		require.ErrorContains(t, f.tryCommand(command), "robots of platform linux/arm64", command)
	}
	f.runCommands("pin amd64 @depot", "start amd64 @depot --force")
	require.ErrorContains(t, f.tryCommand("expand 100%"), "robots of platform linux/arm64")
}

func TestRollbackRefusesAnArtifact(t *testing.T) {
	require.ErrorContains(t, newRolloutFleet(t, "push artifact", "push v1").tryCommand("rollback --force"), "robots cannot run")
}

func TestPercentCountsOnlyFollowingSitesThatGetTheCandidate(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "pin @lab")
	_, err := f.store.Tokens.CreateToken(t.Context(), protocol.CreateTokenRequest{Hash: protocol.HashToken("token"), Scope: protocol.ScopeSite, Site: "empty"})
	require.NoError(t, err)
	for _, command := range []string{"start v2 @empty 50%", "start v2 @lab 50%"} {
		f.runCommands(command)
		require.Equal(t, f.pushVersion("v2", "").Digest, f.resolveTag("depot").Version, command)
	}
}

func TestPinWithoutSourceRefusesASiteThatIsBehind(t *testing.T) {
	f := newRolloutFleet(t, "push v1")
	f.reportVersion("lab", "")
	f.runCommands("push v2")
	require.ErrorContains(t, f.tryCommand("pin @lab"), f.pushVersion("v1", "").String())
	f.reportVersion("lab", "")
	f.runCommands("pin @lab")
}

func TestRepeatedPauseReleasesTheCandidateToNoFurtherSite(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "start v2 @lab")
	candidate := f.resolveTag("lab")
	f.runCommands("pause")
	f.reportRecord("lab", candidate, "")
	f.runCommands("pause")
	require.Empty(t, f.checkRollout().Tag.Rollout.ReachedSites)
}

func TestFailedRobotCountsOnceAfterAWipeOrAMove(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "start v2 @lab @depot")
	f.reportVersion("lab", "failed")
	require.True(t, f.checkRollout().Tag.Rollout.IsPaused)
	f.runCommands("resume")
	for range 2 {
		f.robots["lab"] = f.enrollRobot(newTestRobot("lab", "picker"))
		f.reportVersion("lab", "failed")
		require.False(t, f.checkRollout().Tag.Rollout.IsPaused)
	}

	moved := f.robots["lab"]
	moved.Site, moved.Robot = "depot", "moved"
	f.robots["depot"] = f.enrollRobot(moved)
	f.reportVersion("depot", "failed")
	require.False(t, f.checkRollout().Tag.Rollout.IsPaused)
}

func TestFailedAutomaticPauseIsShownUntilItSucceeds(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "start v2 @lab")
	f.reportVersion("lab", "exit status 1")
	require.Error(t, f.pauseIfFailing(access.WithPrincipal(t.Context(), access.Principal{TokenID: "cannot write"}), stableTag))
	status, err := f.getRolloutStatus(t.Context(), stableTag)
	require.NoError(t, err)
	require.False(t, status.Tag.Rollout.IsPaused)
	require.Contains(t, status.PauseFailure, "first on picker at lab: exit status 1")

	status = f.checkRollout()
	require.True(t, status.Tag.Rollout.IsPaused)
	require.Empty(t, status.PauseFailure)
}

func TestRolloutDetailsDescribeRollbacksInEitherFormat(t *testing.T) {
	t.Parallel()
	f := rolloutFleet{testFleet: openTestFleet(t, metadatatest.NewStore(t), "node")}
	f.runCommands("push a", "push b", "push c")
	describeRollout := func(visibleSite string) protocol.RolloutDetails {
		event, err := f.store.Tags.GetTag(t.Context(), stableTag)
		require.NoError(t, err)
		if visibleSite != "" {
			event = omitOtherSites(event, visibleSite)
		}
		details, err := f.DescribeRollout(access.WithPrincipal(t.Context(), access.Principal{VisibleSite: visibleSite}), event)
		require.NoError(t, err)
		return details
	}
	getDigest := func(name string) object.Digest { return f.pushVersion(name, "").Digest }
	require.Equal(t, protocol.RolloutDetails{RollbackTarget: getDigest("b")}, describeRollout(""))

	f.runCommands("rollback")
	for range 2 {
		require.Equal(t, protocol.RolloutDetails{RolledBackDigest: getDigest("c"), RollbackTarget: getDigest("a")}, describeRollout(""))
		require.Equal(t, protocol.RolloutDetails{RolledBackDigest: getDigest("c")}, describeRollout("depot"))
		f.completeUpgrade()
	}
}
