package backup_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestExportedSnapshotSurvivesCollectionsUntilItsPinEnds(t *testing.T) {
	t.Parallel()
	for _, isReleased := range []bool{true, false} {
		f, pinID := newFixture(t, t.TempDir()), object.Digest{1}
		registry := f.NewClient(f.AdminToken)
		servertest.CallRoute(t, registry, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
		findMissingAfter := func(duration time.Duration) []object.Digest {
			metadatatest.AdvanceUptime(t, f.Nodes[0].Metadata, duration)
			require.Equal(t, 1, servertest.CallRoute(t, registry, protocol.CollectGarbage, protocol.CollectionRequest{}).KeptVersionCount)
			return servertest.CallRoute(t, registry, protocol.ConfirmObjects, protocol.DigestList{Digests: f.images[0].Digests}).Digests
		}

		openRequest := func() io.Reader { return bytes.NewReader(protocol.Marshal(protocol.ExportRequest{PinID: pinID})) }
		require.NoError(t, registry.Do(t.Context(), protocol.ExportMetadata.Path, openRequest, func(io.Reader) error { return nil }))
		require.Empty(t, findMissingAfter(6*time.Minute))
		servertest.CallRoute(t, registry, protocol.UpdateBackupPin, protocol.BackupPinRequest{PinID: pinID})
		require.Empty(t, findMissingAfter(6*time.Minute))

		remainingTime := 6 * time.Minute
		if isReleased {
			servertest.CallRoute(t, registry, protocol.UpdateBackupPin, protocol.BackupPinRequest{PinID: pinID, IsReleased: true})
			remainingTime = 0
		}
		require.NotEmpty(t, findMissingAfter(remainingTime))
	}
}

func TestPinKeepsOnlyPacksThatFollowIt(t *testing.T) {
	t.Parallel()
	for _, isReleased := range []bool{true, false} {
		cluster, pinID, ctx := servertest.Start(t, 1), object.Digest{1}, t.Context()
		registry, service := cluster.NewClient(cluster.AdminToken), &blobService{node: cluster.Nodes[0]}
		countRemovedPacksAfter := func(duration time.Duration) int {
			metadatatest.AdvanceUptime(t, service.node.Metadata, duration)
			return servertest.CallRoute(t, registry, protocol.CollectGarbage, protocol.CollectionRequest{}).RemovedPackCount
		}
		openRequest := func() io.Reader {
			return bytes.NewReader(protocol.Marshal(protocol.ExportRequest{PinID: pinID, AcceptsPacks: true}))
		}
		// No provider lists these blobs, so each is a pack of garbage.
		for _, content := range []string{"before the first export", "between the exports"} {
			require.NoError(t, service.setBlob(ctx, content))
			require.NoError(t, registry.Do(ctx, protocol.ExportMetadata.Path, openRequest, func(io.Reader) error { return nil }))
		}
		require.Equal(t, 1, countRemovedPacksAfter(6*time.Minute))
		servertest.CallRoute(t, registry, protocol.UpdateBackupPin, protocol.BackupPinRequest{PinID: pinID})
		require.Zero(t, countRemovedPacksAfter(6*time.Minute))

		remainingTime := 6 * time.Minute
		if isReleased {
			servertest.CallRoute(t, registry, protocol.UpdateBackupPin, protocol.BackupPinRequest{PinID: pinID, IsReleased: true})
			remainingTime = 0
		}
		require.Equal(t, 1, countRemovedPacksAfter(remainingTime))
	}
}
