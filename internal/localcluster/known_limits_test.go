package localcluster_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// expectStall ends the test of a known issue in which r reports reason instead of installing release.
func (r *robotProcess) expectStall(reason string, release tagResult) {
	r.cluster.t.Helper()
	isReady := false
	status := r.waitForStatus(func(status robotStatus) bool {
		isReady = len(status.Images) == 1 && status.Images[0] == release
		return isReady || strings.Contains(status.StallReason, reason)
	})
	testenv.ExpectFailure(r.cluster.t, isReady, "stall reason:", status.StallReason)
}

func TestKnownIssueNodeDoesNotStartOnAFullFilesystem(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	filesystem := mountDisk(t, filepath.Join(root, "node1"))
	cluster := startCluster(t, root, "--nodes", "1")
	cluster.stopAllNodes()
	require.NoError(t, filesystem.ConsumeFreeSpace())

	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	node := exec.CommandContext(t.Context(), cluster.Nodes[0].Command[0], cluster.Nodes[0].Command[1:]...)
	node.Stderr = log
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The context has killed it.

	testenv.WaitUntil(t, func() bool {
		output, err := os.ReadFile(log.Name())
		return err == nil && regexp.MustCompile("no space left on device|registry node is ready").Match(output)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = client.Call(ctx, cluster.newClient(), protocol.GetTrust, protocol.Empty{})
	testenv.ExpectFailure(t, err == nil, err)
}
