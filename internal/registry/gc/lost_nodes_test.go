package gc_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func TestCheckAndBackupContinueWithoutTheNodesThatAForcedQuorumHasLeftOut(t *testing.T) {
	f := newFixture(t, 3)
	f.pushImage(f.newImage(1))
	f.waitForReplication()
	keptPaths := f.listReplicaFiles()
	lost := f.pushImage(f.newImage(2))
	f.waitForReplication()
	lostPaths := slices.DeleteFunc(f.listReplicaFiles(), func(path string) bool {
		return slices.Contains(keptPaths, path) || !strings.HasPrefix(path, f.DataDirectories[0])
	})
	for index := range f.Nodes {
		f.StopNode(index)
	}
	for _, path := range append(lostPaths, filepath.Join(f.DataDirectories[0], "packs/index")) {
		require.NoError(t, os.RemoveAll(path))
	}

	waitUntilServing := f.LaunchNodes(0)
	testenv.WaitUntil(t, func() bool {
		_, err := server.ForceQuorum(t.Context(), f.Configs[0])
		return err == nil
	})
	waitUntilServing()
	report := callRoute(f, protocol.CheckStorage, protocol.Empty{})
	require.Equal(t, 2, report.VersionCount)
	require.Len(t, report.DamagedVersions, 1)
	require.Equal(t, lost.Reference(testRepository), report.DamagedVersions[0].Reference)

	snapshot, err := backup.OpenDirectory(t.TempDir()).CreateSnapshot(t.Context(), f.admin)
	require.NoError(t, err)
	require.Len(t, snapshot.Versions, 1)

	_, err = f.Nodes[0].Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.True(t, protocol.HasCode(err, protocol.CodeUnavailable), "a collection still waits for those nodes: %v", err)

	f.StartStoppedNodes()
	names, err := f.Nodes[0].Metadata.Nodes.ListLostNodes(t.Context())
	require.NoError(t, err)
	require.Empty(t, names)
}
