package telemetry

import (
	"io/fs"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDebugSocketIsPrivateAndReplacesOnlyASocket(t *testing.T) {
	t.Chdir(t.TempDir()) // A socket's path has at most 108 bytes.
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: "socket"})
	require.NoError(t, err)
	stale.SetUnlinkOnClose(false)
	require.NoError(t, stale.Close())
	require.NoError(t, os.WriteFile("file", nil, 0o600))

	server, err := ServeDebugSocket("socket")
	require.NoError(t, err)
	defer server.Close()
	_, err = ServeDebugSocket("file")

	require.Error(t, err)
	require.FileExists(t, "file")
	info, err := os.Lstat("socket")
	require.NoError(t, err)
	require.Equal(t, fs.ModeSocket|0o600, info.Mode())
}
