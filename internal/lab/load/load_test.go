package load_test

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/load"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestEveryClientDownloadsTheContentAtItsRate(t *testing.T) {
	t.Parallel()
	executable, rootfs, content := testenv.BuildWisp(t), t.TempDir(), make([]byte, 1_000_000)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Executable: executable, Directory: t.TempDir(), NodeCount: 1, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer cluster.Stop()
	_, _ = rand.Read(content)
	require.NoError(t, os.WriteFile(filepath.Join(rootfs, "file"), content, 0o600))
	registry := testbed.RemoteRegistry{Endpoints: cluster.ClientConfig.Endpoints, CAFile: cluster.CAFile, AdminToken: cluster.AdminToken}
	_, err = registry.NewAdminClient(executable).RunCommand(t.Context(), "push", "rootfs:"+rootfs, "app:stable")
	require.NoError(t, err)

	actual, err := load.Run(t.Context(), load.Config{
		Client: cluster.ClientConfig, Reference: protocol.Reference{Repository: "app", Tag: "stable"}, ClientCount: 3, ContentBytes: 2e6, ClientMbps: 8,
	})

	require.NoError(t, err)
	require.InEpsilon(t, 3e6, actual.PayloadBytes, 0.01)
	require.Greater(t, actual.Seconds, 0.5)

	actual, err = load.Run(t.Context(), load.Config{
		Client: cluster.ClientConfig, Reference: protocol.Reference{Repository: "app", Tag: "stable"}, ClientCount: 3, ContentBytes: 2e6, HasSiteLeaders: true,
	})

	require.NoError(t, err)
	require.InEpsilon(t, 3e6, actual.PayloadBytes, 0.01)
}
