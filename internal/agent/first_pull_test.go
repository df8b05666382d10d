package agent

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestFirstPullRetriesWhileAllNodesRefuseConnections(t *testing.T) {
	t.Parallel()
	config := Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), HardwareIDFile: os.DevNull}
	config.Registry = client.Config{Endpoints: []string{"https://" + servertest.FindFreeAddress(t)}, Token: "token", RetryTimeout: 2 * time.Second}
	require.NoError(t, os.Mkdir(getStateDirectory(config.DataDirectory), 0o700))
	startTime := time.Now()
	_, err := Command{DataDirectory: config.DataDirectory, LoadConfig: func() (Config, error) { return config, nil }}.newTransientRobot(t.Context())
	require.ErrorContains(t, err, "unreachable")
	require.GreaterOrEqual(t, time.Since(startTime), config.Registry.RetryTimeout)
}
