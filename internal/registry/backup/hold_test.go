package backup_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func (f *fixture) confirmRestore() (wasHeld bool) {
	return servertest.CallRoute(f.t, f.NewClient(f.AdminToken), protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{}).WasHeld
}

// readResponse returns the body of the response to a request without a body.
func (f *fixture) readResponse(token, pattern string) string {
	method, path, _ := strings.Cut(pattern, " ")
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Endpoints[0]+path, nil)
	require.NoError(f.t, err)
	response, err := f.newTransport(token).RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return string(body)
}

func TestHoldCoversEveryRouteToTagsAndContent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	downloadPatterns := []string{
		protocol.Resolve.Pattern(), protocol.CreatePlan.Pattern(), protocol.GetPlan.Pattern(), protocol.GetDescriptor.Pattern(),
		protocol.ComparePlans.Pattern(), protocol.ReadPage.Pattern(), protocol.ReadManifestDiff.Pattern(), protocol.StreamSegments.Pattern(),
		protocol.OpenChannel.Pattern(),
	}
	pullPatterns := append([]string{
		protocol.ListTags.Pattern(), protocol.GetTagHistory.Pattern(), protocol.DescribeTagHistory.Pattern(), protocol.ListImages.Pattern(),
		protocol.GetRolloutStatus.Pattern(), protocol.GetFleetStatus.Pattern(), protocol.DiffImages.Pattern(), "GET /fleet", "GET /metrics",
		"GET /v2/app/manifests/stable", "GET /v2/app/tags/list", "GET /v2/app/blobs/" + f.images[0].Version.String(),
	}, downloadPatterns...)
	patternsByToken := map[string][]string{f.CreateToken(protocol.ScopePull, ""): pullPatterns, f.EnrollRobot("depot", "picker").Token: downloadPatterns}
	f.createSnapshot()
	f.replaceCluster()
	f.restoreWithoutConfirmation(0)
	patternsByToken[f.CreateToken(protocol.ScopePull, "")] = pullPatterns

	for token, patterns := range patternsByToken {
		for _, pattern := range patterns {
			require.Contains(t, f.readResponse(token, pattern), "wisp backup confirm", pattern)
		}
		servertest.CallRoute(t, f.NewClient(token), protocol.GetTrust, protocol.Empty{})
	}
	require.NoError(t, f.resolveTag(f.AdminToken))
	require.Contains(t, f.readResponse(f.AdminToken, "GET /fleet"), "No robot updates: the registry was restored")

	require.True(t, f.confirmRestore())
	for token, patterns := range patternsByToken {
		require.NoError(t, f.resolveTag(token))
		for _, pattern := range patterns {
			require.NotContains(t, f.readResponse(token, pattern), "wisp backup confirm", pattern)
		}
	}
}

func TestHoldLastsUntilConfirmation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	pullToken, pushToken := f.CreateToken(protocol.ScopePull, ""), f.CreateToken(protocol.ScopePush, "")
	require.False(t, f.confirmRestore())
	f.createSnapshot()
	f.replaceCluster()
	require.False(t, f.confirmRestore(), "a confirmation does not apply to a later restore")
	f.restoreWithoutConfirmation(0)

	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{IsDryRun: true})
	f.StopNode(0)
	f.StartStoppedNodes()
	require.ErrorContains(t, f.resolveTag(pullToken), protocol.RestoreHoldReason)

	for range 2 { // The first snapshot is of a held registry, and the second of a confirmed one.
		f.createSnapshot()
		f.replaceCluster()
		f.restoreWithoutConfirmation(0)
		require.ErrorContains(t, f.resolveTag(pullToken), protocol.RestoreHoldReason)
		require.True(t, f.confirmRestore())
	}

	f.StopNode(0)
	f.StartStoppedNodes()
	require.NoError(t, f.resolveTag(pullToken))
	require.ErrorContains(t, f.setTag(pushToken), "suspended")
	require.False(t, f.confirmRestore())
}

func TestUnfinishedRestoreIsHeldAndCannotBeConfirmed(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: servertest.Start(t, 1), t: t}
	token, admin := f.CreateToken(protocol.ScopePull, ""), f.NewClient(f.AdminToken)
	checkHold := f.Nodes[0].Metadata.Backups.NewHoldCheck()
	require.NotNil(t, checkHold)
	require.NoError(t, checkHold(t.Context()))

	servertest.CallRoute(t, admin, protocol.ApplyRestoreStep, protocol.RestoreStep{RestoreID: protocol.GenerateRequestID()})
	require.ErrorContains(t, f.resolveTag(token), protocol.RestoreHoldReason)
	require.ErrorContains(t, checkHold(t.Context()), protocol.RestoreHoldReason, "a watch from before the restore must end")
	require.Nil(t, f.Nodes[0].Metadata.Backups.NewHoldCheck(), "no watch may start")
	_, err := client.Call(t.Context(), admin, protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{})
	require.ErrorContains(t, err, "unfinished")
}

func TestRecordsAfterARestoreCancelUpdatesOfTheLostHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	resolveRecord := func(tag protocol.Reference) protocol.TagRecord {
		resolution, err := f.Nodes[0].Metadata.Tags.ResolveForSite(t.Context(), tag, "depot")
		require.NoError(t, err)
		record, err := resolution.Record.DecodeUnverified()
		require.NoError(t, err)
		return record
	}
	f.pushImage(2)
	lost := resolveRecord(stableTag)
	require.Zero(t, lost.CounterFloor)
	requireCancellation := func(tag protocol.Reference) {
		record := resolveRecord(tag)
		require.Greater(t, record.CounterFloor, lost.Sequence)
		require.Equal(t, record.CounterFloor, record.RollbackSequence, "agents cancel only updates of the lost history")
		require.Greater(t, record.Sequence, record.CounterFloor)
	}

	f.replaceCluster()
	f.restoreWithoutConfirmation(0)
	requireCancellation(stableTag)
	f.pushImage(3)
	requireCancellation(stableTag)

	absentTag := protocol.Reference{Repository: stableTag.Repository, Tag: "absent-from-snapshot"}
	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: stableTag, Target: absentTag})
	requireCancellation(absentTag)
}

func TestUnconfirmedRestoreSignsNoPolicyAndNoPermit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	robot := f.EnrollRobot("depot", "picker")
	f.createSnapshot()
	f.replaceCluster()
	f.restoreWithoutConfirmation(0)
	const lostRevision = 1
	request := protocol.PermitRequest{Robot: "picker", PolicyRevision: lostRevision, NeedsSchedule: true}

	_, err := client.Call(t.Context(), f.NewClient(robot.Token), protocol.RequestPermit, request)
	require.ErrorContains(t, err, protocol.RestoreHoldReason)
	signed, _, err := f.Nodes[0].Metadata.Activation.SignPolicy(t.Context(), protocol.ActivationPolicy{Site: "depot"}, lostRevision)
	require.ErrorContains(t, err, protocol.RestoreHoldReason)
	require.True(t, signed.IsZero())

	f.confirmRestore()
	require.False(t, servertest.CallRoute(t, f.NewClient(robot.Token), protocol.RequestPermit, request).Policy.IsZero())
}

func TestRestoredStagesArePausedBeforeTheReview(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.EnrollRobot("depot", "picker")
	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.ChangeRollout, protocol.RolloutChange{
		RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: stableTag, Source: f.images[0].Reference("app"),
		StagePlan: &protocol.StagePlan{Stages: []string{"site=depot", "percent=100"}, SoakPolicy: protocol.SoakPolicy{SoakSeconds: 3600, MinActivePercent: 100}, FailurePolicy: "pause"},
	})
	f.createSnapshot()
	f.replaceCluster()
	f.restoreWithoutConfirmation(0)

	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{IsDryRun: true})
	tags := servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.ListTags, protocol.ListRequest{})
	require.Contains(t, tags[0].Rollout.PauseReason, "lost writes")
}
