package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// interruptRestore replaces the cluster, and restores its metadata up to the point at which only the tokens are missing.
// It returns the context of a job that began before the restore.
func (f *fixture) interruptRestore() (pausedJob context.Context) {
	exported, err := f.Nodes[0].Metadata.Backups.ExportRecords(f.t.Context())
	require.NoError(f.t, err)
	records, _ := metadata.SplitTokenRecords(exported, f.AdminToken)
	f.replaceCluster()
	pausedJob, err = f.Nodes[0].Metadata.Backups.ExcludeRestore(f.t.Context())
	require.NoError(f.t, err)
	for index, step := range []protocol.RestoreStep{{CallerKey: metadata.GetTokenRecordKey(f.AdminToken)}, {Records: records}, {CounterFloor: metadata.ComputeCounterFloor(0)}} {
		step.RestoreID, step.Index = "interrupted", index
		servertest.CallRoute(f.t, f.NewClient(f.AdminToken), protocol.ApplyRestoreStep, step)
	}
	return pausedJob
}

func TestUnfinishedRestoreExcludesCollectionAndOtherWrites(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, t.TempDir()), t.Context()
	pausedJob := f.interruptRestore()
	store := f.Nodes[0].Metadata

	_, err := f.Nodes[0].Collector.CollectGarbage(ctx, protocol.CollectionRequest{})
	require.ErrorIs(t, err, metadata.ErrRestoring)
	require.True(t, servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.GetClusterStatus, protocol.Empty{}).IsRestoring)
	deletion := protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: f.images[0].Reference("app")}
	require.ErrorIs(t, store.Versions.DeleteVersion(ctx, deletion), metadata.ErrRestoring)

	f.restoreSnapshot(0)
	require.ErrorIs(t, store.Versions.DeleteVersion(pausedJob, deletion), metadata.ErrRestoring)
	require.Equal(t, 2, f.checkStorage().VersionCount)
	require.NoError(t, store.Versions.DeleteVersion(ctx, deletion))
	_, err = f.Nodes[0].Collector.CollectGarbage(ctx, protocol.CollectionRequest{})
	require.NoError(t, err)
}

func TestRestoreReplacesInterruptedRestoreOfAnotherSnapshot(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, t.TempDir()), t.Context()
	servertest.CallRoute(t, f.NewClient(f.AdminToken), protocol.SetTag,
		protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: stableTag, Target: protocol.Reference{Repository: "app", Tag: "later"}})
	f.createSnapshot()
	f.interruptRestore()

	// A node must be able to start in the middle of a restore.
	f.StopNode(0)
	f.StartStoppedNodes()
	f.restoreSnapshot(1)

	tags, err := f.Nodes[0].Metadata.Tags.ListTags(ctx, "")
	require.NoError(t, err)
	require.Len(t, tags, 1)
	require.Equal(t, f.images[0].Version, tags[0].Version)
	report := f.checkStorage()
	require.Equal(t, 1, report.VersionCount)
	require.Empty(t, report.DamagedVersions)
}

func TestSnapshotIsRestoredFromAFullDisk(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	mountPoint := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	f := newFixture(t, mountPoint)
	require.ErrorIs(t, os.WriteFile(filepath.Join(mountPoint, "filler"), make([]byte, 1<<20), 0o600), unix.ENOSPC)

	f.replaceCluster()
	require.True(t, f.restoreSnapshot(0).IsEmpty())
}
