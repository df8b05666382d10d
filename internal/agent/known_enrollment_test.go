package agent

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestKnownIssueFirstPullGivesUpWhileTheRegistryRestarts(t *testing.T) {
	t.Parallel()
	config := Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), HardwareIDFile: os.DevNull}
	config.Registry = client.Config{Endpoints: []string{"https://" + servertest.FindFreeAddress(t)}, Token: "token", RetryTimeout: time.Minute}
	require.NoError(t, os.Mkdir(getStateDirectory(config.DataDirectory), 0o700))
	startTime := time.Now()
	_, err := Command{DataDirectory: config.DataDirectory, LoadConfig: func() (Config, error) { return config, nil }}.newTransientRobot(t.Context())
	require.ErrorContains(t, err, "unreachable")
	testenv.ExpectFailure(t, time.Since(startTime) >= config.Registry.RetryTimeout, "the command has failed after", time.Since(startTime))
}
