package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func applyRestoreStep(t *testing.T, store *metadata.Store, step protocol.RestoreStep) error {
	_, err := store.Backups.ApplyRestoreStep(t.Context(), step)
	return err
}

func exportRecords(t *testing.T, store *metadata.Store) []protocol.MetadataRecord {
	records, err := store.Backups.ExportRecords(t.Context())
	require.NoError(t, err)
	return records
}

// restoreRecords returns a new store that results from a restore of records.
func restoreRecords(t *testing.T, records []protocol.MetadataRecord) *metadata.Store {
	store := metadatatest.NewStore(t)
	require.NoError(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id", Records: records, IsLast: true}))
	return store
}

func commitBuild(t *testing.T, store *metadata.Store, content string) {
	_, err := store.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: "app", Content: []byte(content)})
	require.NoError(t, err)
}

func putRecord[V any](t *testing.T, store *metadata.Store, table, key string, value V) {
	_, err := store.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{kv.NewTable[V](store.KV, table).Put(key, value)}})
	require.NoError(t, err)
}

func TestDelayedRestoreStepHasNoEffect(t *testing.T) {
	t.Parallel()
	source, target := metadatatest.NewStore(t), metadatatest.NewStore(t)
	record, err := source.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: "push", Repository: "app", Tag: "stable"})
	require.NoError(t, err)
	records, err := source.Backups.ExportRecords(t.Context())
	require.NoError(t, err)
	require.NoError(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "interrupted", Records: records}))

	steps := []protocol.RestoreStep{{RestoreID: "id", Records: records}, {RestoreID: "id", Index: 1, CounterFloor: 1000, IsLast: true}}
	require.NoError(t, applyRestoreStep(t, target, steps[0]))
	require.ErrorContains(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "interrupted", Index: 1}), "another restore")
	require.NoError(t, applyRestoreStep(t, target, steps[1]))
	require.NoError(t, applyRestoreStep(t, target, steps[0]))
	actual, err := target.Tags.GetTag(t.Context(), record.Reference())
	require.NoError(t, err)
	require.EqualValues(t, 1001, actual.Sequence)
}

func TestRestoreSkipsClusterLocalRecords(t *testing.T) {
	t.Parallel()
	var records []protocol.MetadataRecord
	for _, key := range []string{"counters/kept", "pack-history/id", "retired-replicas/id", "job-attempts/id", "format/version"} {
		records = append(records, protocol.MetadataRecord{Key: key, Value: protocol.Marshal(2)})
	}
	store := restoreRecords(t, records)
	require.Equal(t, records[:1], exportRecords(t, store))
	history, err := kv.NewTable[int](store.KV, "pack-history").Get(t.Context(), "id")
	require.NoError(t, err)
	require.False(t, history.Exists())
}

func TestRestoreRefusesSnapshotThatANodeWouldMisread(t *testing.T) {
	t.Parallel()
	source, target := metadatatest.NewStore(t), metadatatest.NewStore(t)
	require.NoError(t, source.Format.CompleteUpgrade(t.Context()))
	putRecord(t, target, "nodes", "old", metadata.Node{Name: "old", FormatVersion: metadata.FormatVersion - 1})
	require.ErrorContains(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "id", Records: exportRecords(t, source)}), "upgrade or remove old")

	putRecord(t, source, "format", "version", metadata.FormatVersion+1)
	require.ErrorContains(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "id", Records: exportRecords(t, source)}), "needs a later release")
}

func TestRestoreRefusesNodeThatIgnoresSuspensions(t *testing.T) {
	t.Parallel()
	for _, version := range []int{0, 2} {
		store := metadatatest.NewStore(t)
		putRecord(t, store, "nodes", "old", metadata.Node{Name: "old", FormatVersion: version})
		require.ErrorContains(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id"}), "upgrade or remove old")
	}
}

func TestUnfinishedRestoreRefusesRobotRevocation(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	// The robot's token follows in a later step.
	robot := protocol.MetadataRecord{Key: "robots/depot/picker", Value: protocol.Marshal(metadata.Robot{Site: "depot", Name: "picker", PublicKey: []byte{1}, TokenID: "id"})}
	require.NoError(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id", Records: []protocol.MetadataRecord{robot}}))
	_, err := store.Robots.RevokeRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "picker"})
	require.ErrorIs(t, err, metadata.ErrRestoring)
}

func TestAbandonedRestoreOfRelease1IsIgnored(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	putRecord(t, store, "restore", "state", map[int]any{1: "abandoned", 2: 1})
	commitBuild(t, store, "live")

	require.ErrorContains(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id"}), "holds 1 versions")
	_, err := store.Backups.ExcludeRestore(t.Context())
	require.NoError(t, err)
	requireBuildOrder(t, store, "live")
}

func TestRestoredTokenIsRefusedUntilTheLastStep(t *testing.T) {
	t.Parallel()
	source, target := metadatatest.NewStore(t), metadatatest.NewStore(t)
	for token, store := range map[string]*metadata.Store{"restored": source, "own": target} {
		_, err := store.Tokens.CreateToken(t.Context(), protocol.CreateTokenRequest{Hash: protocol.HashToken(token), Scope: protocol.ScopePull})
		require.NoError(t, err)
	}

	require.NoError(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "id", Records: exportRecords(t, source)}))
	_, err := target.Tokens.AuthenticateToken(t.Context(), "restored")
	require.True(t, protocol.HasCode(err, protocol.CodeUnauthenticated), err)
	_, err = target.Tokens.AuthenticateToken(t.Context(), "own")
	require.NoError(t, err)

	require.NoError(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "id", Index: 1, IsLast: true}))
	_, err = target.Tokens.AuthenticateToken(t.Context(), "restored")
	require.NoError(t, err)
}

func TestRevocationListHasEveryRevokedToken(t *testing.T) {
	t.Parallel()
	const tokenCount = 100
	store := metadatatest.NewStore(t)
	for index := range tokenCount {
		info, err := store.Tokens.CreateToken(t.Context(), protocol.CreateTokenRequest{Hash: protocol.HashToken(fmt.Sprint("token", index)), Scope: protocol.ScopePush})
		require.NoError(t, err)
		require.NoError(t, store.Tokens.RevokeToken(t.Context(), protocol.RevokeTokenRequest{ID: info.ID}))
	}
	require.NoError(t, store.Robots.SyncRobots(t.Context()))
	list, err := store.Trust.GetTrustUpdate("depot").Revocations.Verify(metadatatest.Trust)
	require.NoError(t, err)
	require.Len(t, list.TokenIDs, tokenCount)
}

func TestRepeatedCounterFloorsStayNearTheClock(t *testing.T) {
	t.Parallel()
	var floor uint64
	for range 5 {
		previous := floor
		floor = metadata.ComputeCounterFloor(previous)
		require.Greater(t, floor, previous)
	}

	// The backup knows none of these floors, so only the nodes' clock covers them.
	store := metadatatest.NewStore(t)
	store.Clock.SetClock(func() time.Time { return time.Now().Add(10 * time.Second) })
	response, err := store.Backups.ApplyRestoreStep(t.Context(), protocol.RestoreStep{RestoreID: "id"})
	require.NoError(t, err)
	require.Greater(t, response.MinCounterFloor, floor)
}

func TestRobotThatRelease1RenamedIsListedOnceAfterARestore(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	for _, name := range []string{"former", "current"} {
		putRecord(t, store, "robots", "depot/"+name, metadata.Robot{Site: "depot", Name: name, PublicKey: []byte("key")})
	}
	store = restoreRecords(t, exportRecords(t, store))
	require.NoError(t, store.Robots.SyncRobots(t.Context()))
	robots := store.Robots.ListRobots("depot")
	require.Len(t, robots, 1)
	require.Equal(t, "current", robots[0].Name)
}

func TestRestoreDeletesNoConcurrentPush(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartFaultyBackend(t)
	store, other := metadatatest.OpenStore(t, backend, "node1"), metadatatest.OpenStore(t, backend.Backend, "node2")
	backend.Interceptors <- func(clientv3.Op) { commitBuild(t, other, "concurrent") }
	require.ErrorContains(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id"}), "holds 1 versions")
	requireBuildOrder(t, store, "concurrent")
}
