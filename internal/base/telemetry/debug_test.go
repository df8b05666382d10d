package telemetry

import (
	"context"
	"io/fs"
	"net"
	"net/http"
	"os"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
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

func TestOnlyTheFullHandlerServesSiteCounters(t *testing.T) {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "site_counter_total"})
	require.NoError(t, SiteCounters.Register(counter))
	defer SiteCounters.Unregister(counter)
	t.Chdir(t.TempDir())
	server, err := ServeDebugSocket("socket")
	require.NoError(t, err)
	defer server.Close()

	require.HTTPBodyContains(t, NewMetricsHandler(func(context.Context, *Gauges) {}).ServeHTTP, http.MethodGet, "/metrics", nil, "site_counter_total")
	require.HTTPBodyContains(t, server.Handler.ServeHTTP, http.MethodGet, "/metrics", nil, "process_cpu_seconds_total")
	require.HTTPBodyNotContains(t, server.Handler.ServeHTTP, http.MethodGet, "/metrics", nil, "site_counter_total")
}
