package backup_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func getTokenID(token string) string { return protocol.ComputeTokenID(protocol.HashToken(token)) }

func (f *fixture) revokeToken(token string) {
	servertest.CallRoute(f.t, f.NewClient(f.AdminToken), protocol.RevokeToken, protocol.RevokeTokenRequest{ID: getTokenID(token)})
}

func (f *fixture) confirmToken(callerToken, token string) error {
	_, err := client.Call(f.t.Context(), f.NewClient(callerToken), protocol.ConfirmTokens, protocol.ConfirmTokensRequest{IDs: []string{getTokenID(token)}})
	return err
}

func (f *fixture) setTag(token string) error {
	_, err := client.Call(f.t.Context(), f.NewClient(token), protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: stableTag, Target: stableTag})
	return err
}

func TestRestoreOfOlderSnapshotKeepsLaterRevocations(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	token := f.CreateToken(protocol.ScopePull, "")
	older := f.createSnapshot()
	f.revokeToken(token)
	f.createSnapshot()

	f.replaceCluster()
	f.restoreSnapshot(older.Number)
	_, err := client.Call(t.Context(), f.NewClient(token), protocol.Resolve, stableTag)
	require.ErrorContains(t, err, "is revoked")
}

func TestRestoreKeepsRevocationsThatTheLatestSnapshotLacks(t *testing.T) {
	t.Parallel()
	f, olderCopy := newFixture(t, t.TempDir()), t.TempDir()
	token := f.CreateToken(protocol.ScopePush, "")
	older := f.createSnapshot()
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(f.directory.String())))
	f.revokeToken(token)
	f.createSnapshot()
	f.replaceCluster()
	_, err := backup.OpenDirectory(olderCopy).Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{})
	require.NoError(t, err)

	for _, number := range []int{older.Number, f.createSnapshot().Number} {
		f.replaceCluster()
		f.restoreSnapshot(number)
		require.ErrorContains(t, f.setTag(token), "is revoked")
	}
}

func TestRestoredTokensAreRefusedUntilTheyAreConfirmed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	tokens := []string{f.CreateToken(protocol.ScopePush, ""), f.CreateToken(protocol.ScopeAdmin, "")}
	f.createSnapshot()
	f.replaceCluster()
	f.restoreSnapshot(0)

	for _, token := range tokens {
		require.ErrorContains(t, f.setTag(token), "wisp token confirm")
		require.True(t, protocol.HasCode(f.confirmToken(token, token), protocol.CodeForbidden))
		require.NoError(t, f.confirmToken(f.AdminToken, token))
		require.NoError(t, f.setTag(token))
	}
	require.ErrorContains(t, f.confirmToken(f.AdminToken, "unknown"), "not found")
}

func TestRestoredSiteTokenEnrollsNoRobotUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	token := f.CreateToken(protocol.ScopeSite, "depot")
	f.createSnapshot()
	f.replaceCluster()
	f.restoreSnapshot(0)

	config := f.NewClientConfig(token)
	config.RetryTimeout = time.Second
	registry, err := client.New(config)
	require.NoError(t, err)
	defer registry.Close()
	request := protocol.EnrollRequest{Robot: "picker"}.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), token)
	_, err = client.Call(t.Context(), registry, protocol.Enroll, request)
	require.ErrorContains(t, err, "wisp token confirm")
	require.True(t, protocol.IsRetryable(err), "an agent must wait for the confirmation")

	require.NoError(t, f.confirmToken(f.AdminToken, token))
	servertest.CallRoute(t, f.NewClient(token), protocol.Enroll, request)
}

func TestRestoreRefusesAdminTokenThatItWouldRevoke(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	second := f.CreateToken(protocol.ScopeAdmin, "")
	f.revokeToken(f.AdminToken)
	_, err := f.directory.CreateSnapshot(t.Context(), f.NewClient(second))
	require.NoError(t, err)
	f.replaceCluster()

	_, err = f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{})
	require.ErrorContains(t, err, "wisp token create")
	_, err = f.directory.Restore(t.Context(), f.NewClientConfig(f.CreateToken(protocol.ScopeAdmin, "")), backup.RestoreOptions{})
	require.NoError(t, err)
	require.ErrorContains(t, f.setTag(f.AdminToken), "is revoked")
}

func TestRevocationOfTheOnlyUsableAdminTokenFollowsAConfirmation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	second := f.CreateToken(protocol.ScopeAdmin, "")
	f.createSnapshot()
	f.replaceCluster()
	f.restoreSnapshot(0)

	id, err := hex.DecodeString(getTokenID(f.AdminToken))
	require.NoError(t, err)
	_, err = f.Nodes[0].Metadata.Robots.RecoverRevocations(t.Context(), []protocol.RevocationList{{TokenIDs: [][8]byte{[8]byte(id)}}})
	require.NoError(t, err)
	require.NoError(t, f.confirmToken(f.AdminToken, second))
	require.ErrorContains(t, f.setTag(f.AdminToken), "is revoked")
}

func TestRestoreOfOlderSnapshotKeepsRevokedNames(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.replaceCluster()
	f.restoreSnapshot(0)
	_, err := f.Nodes[0].Metadata.Robots.RevokeRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "picker"})
	require.ErrorContains(t, err, "not found")
	f.createSnapshot()

	f.replaceCluster()
	f.restoreSnapshot(1)
	record, err := kv.NewTable[any](f.Nodes[0].Metadata.KV, "revoked-robot-names").Get(t.Context(), "depot/picker")
	require.NoError(t, err)
	require.True(t, record.Exists())
}

// The command of release 2 does not check its token.
func TestNodeRefusesRestoreStepThatRevokesItsCaller(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.CreateToken(protocol.ScopeAdmin, "")
	f.revokeToken(f.AdminToken)
	records, err := f.Nodes[0].Metadata.Backups.ExportRecords(t.Context())
	require.NoError(t, err)
	f.replaceCluster()

	_, tokens := metadata.SplitTokenRecords(records, f.AdminToken)
	_, err = client.Call(t.Context(), f.NewClient(f.AdminToken), protocol.ApplyRestoreStep, protocol.RestoreStep{RestoreID: "id", Records: tokens, IsLast: true})
	require.ErrorContains(t, err, "wisp token create")
	_, err = f.directory.Restore(t.Context(), f.NewClientConfig(f.CreateToken(protocol.ScopeAdmin, "")), backup.RestoreOptions{})
	require.NoError(t, err)
}

func TestRepeatedRestoreKeepsRevocationsOfTheInterruptedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.replaceCluster()
	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.ApplyRestoreStep, protocol.RestoreStep{RestoreID: "id"})
	second := f.CreateToken(protocol.ScopeAdmin, "")
	f.revokeToken(f.AdminToken)

	_, err := f.directory.Restore(t.Context(), f.NewClientConfig(second), backup.RestoreOptions{})
	require.NoError(t, err)
	require.ErrorContains(t, f.setTag(f.AdminToken), "is revoked")
}

func (f *fixture) resolveTag(token string) error {
	_, err := client.Call(f.t.Context(), f.NewClient(token), protocol.Resolve, stableTag)
	return err
}

func TestTokenThatIsRevokedAfterTheSnapshotCannotRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	valid := f.CreateToken(protocol.ScopePush, "")
	revoked := []string{f.CreateToken(protocol.ScopePush, ""), f.CreateToken(protocol.ScopeAdmin, ""), f.CreateToken(protocol.ScopeSite, "depot")}
	f.createSnapshot()
	for _, token := range revoked {
		f.revokeToken(token)
	}
	f.replaceCluster()
	f.restoreSnapshot(0)

	require.ErrorContains(t, f.resolveTag(valid), "wisp token confirm")
	require.NoError(t, f.confirmToken(f.AdminToken, valid))
	require.NoError(t, f.resolveTag(valid))
	for _, token := range revoked {
		require.ErrorContains(t, f.resolveTag(token), "wisp token confirm")
	}
}

func TestPullTokenThatIsRevokedAfterTheSnapshotCannotRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	token := f.CreateToken(protocol.ScopePull, "")
	f.createSnapshot()
	f.revokeToken(token)
	f.replaceCluster()
	f.restoreWithoutConfirmation(0)
	require.ErrorContains(t, f.resolveTag(token), protocol.RestoreHoldReason)

	f.revokeToken(token)
	f.confirmRestore()
	require.ErrorContains(t, f.resolveTag(token), "is revoked")
}

func TestRobotThatIsRevokedAfterTheSnapshotCannotRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	siteToken := f.CreateToken(protocol.ScopeSite, "depot")
	request := protocol.EnrollRequest{Robot: "picker"}.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), siteToken)
	robot := servertest.CallRoute(t, f.NewClient(siteToken), protocol.Enroll, request)
	f.createSnapshot()
	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: "depot", Robot: "picker"})
	f.replaceCluster()
	f.restoreWithoutConfirmation(0)
	require.ErrorContains(t, f.resolveTag(robot.Token), protocol.RestoreHoldReason)

	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: "depot", Robot: "picker"})
	f.confirmRestore()
	require.ErrorContains(t, f.resolveTag(robot.Token), "is revoked")
}
