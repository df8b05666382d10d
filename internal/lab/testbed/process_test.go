package testbed

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

// startScript runs a shell script as the only process of a testbed in directory.
func startScript(t *testing.T, directory, script string) *Process {
	t.Helper()
	testenv.RequireRoot(t)
	testbed := &Testbed{Network: link.NewNetwork(1), config: Config{Executable: "sh", Directory: directory}}
	testbed.lifetime, testbed.cancel = context.WithCancelCause(t.Context())
	t.Cleanup(func() { require.NoError(t, testbed.Close()) })
	require.NoError(t, os.Mkdir(testbed.getPath(LogDirectory), 0o755))
	client, err := testbed.addHost(testbed.Network.DataCenter())
	require.NoError(t, err)
	process := testbed.newProcess(client, "script", "-c", script)
	require.NoError(t, process.Start())
	return process
}

// waitForState waits until /proc shows state for pid. A process that no longer exists counts as a zombie.
func waitForState(t *testing.T, pid int, state string) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "status"))
		return strings.Contains(string(status), "("+state+")") || (state == "zombie" && errors.Is(err, os.ErrNotExist))
	}, time.Minute, 10*time.Millisecond)
}

func TestPauseKillAndRestart(t *testing.T) {
	t.Parallel()
	process := startScript(t, t.TempDir(), "exec sleep 300")
	pid := process.running.command.Process.Pid

	require.NoError(t, process.Pause())
	waitForState(t, pid, "stopped")
	require.False(t, process.IsActive())
	require.NoError(t, process.Resume())
	waitForState(t, pid, "sleeping")
	require.NoError(t, process.Kill(t.Context()))
	waitForState(t, pid, "zombie")
	require.NoError(t, process.Start())
	require.True(t, process.IsActive())
	require.NoError(t, process.Stop(t.Context()))
	require.NoError(t, process.testbed.Context().Err())
}

func TestUnexpectedExitCancelsTheTestbed(t *testing.T) {
	t.Parallel()
	ctx := startScript(t, t.TempDir(), "echo last line; exit 3").testbed.Context()
	<-ctx.Done()
	require.ErrorContains(t, context.Cause(ctx), "script exited unexpectedly (exit status 3); its log ends with:\nlast line")
}

func TestProcessesExitWithTheRunner(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const directoryVariable = "TESTBED_RUNNER_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		_, err := os.Stdout.WriteString(strconv.Itoa(startScript(t, directory, "exec sleep 300").running.command.Process.Pid))
		require.NoError(t, errors.Join(err, syscall.Kill(os.Getpid(), syscall.SIGKILL)))
	}

	runner := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	runner.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
	output, err := runner.Output()
	require.ErrorContains(t, err, "killed")
	pid, err := strconv.Atoi(string(output))
	require.NoError(t, err)
	waitForState(t, pid, "zombie")
}
