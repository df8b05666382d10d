package scenario

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

var benchmarkLayout = flag.String("layout", "", "absolute path of a corpus for BenchmarkLayerPull")

// BenchmarkLayerPull measures the update of scenarios/code-change.toml as one robot's pull from docker-registry.
func BenchmarkLayerPull(b *testing.B) {
	if *benchmarkLayout == "" {
		b.Skip("requires -layout")
	}
	testenv.RequireRoot(b)
	network, directory := link.NewNetwork(1), b.TempDir()
	defer network.Close()
	lan, err := network.AddSite(Uplink{LinkSettings: LinkSettings{Mbps: 2, RTTMilliseconds: 600, LossPercent: 1}}.buildConfig(), link.LANConfig{})
	require.NoError(b, err)
	robot, err := lan.AddHost()
	require.NoError(b, err)
	server, err := network.DataCenter().AddHost()
	require.NoError(b, err)
	runProgram := func(host *link.Host, name string, arguments ...string) error {
		return host.Run(exec.CommandContext(b.Context(), name, arguments...).Run)
	}
	copyTag := func(host *link.Host, source, destination, tag string) error {
		return runProgram(host, "env", "NO_PROXY=*", "skopeo", "copy", "--src-tls-verify=false", "--dest-tls-verify=false", source+":"+tag, destination+":"+tag)
	}

	configPath := filepath.Join(directory, "registry.yml")
	config := fmt.Appendf(nil, "version: 0.1\nstorage: {filesystem: {rootdirectory: %q}}\nhttp: {addr: ':5000'}\n", directory)
	require.NoError(b, os.WriteFile(configPath, config, 0o600))
	go func() { _ = runProgram(server, "docker-registry", "serve", configPath) }() // It runs until it is killed.
	remote := fmt.Sprintf("docker://%s:5000/app", server.Address())
	for _, tag := range []string{"build-0", "build-1"} {
		require.NoError(b, testbed.WaitUntil(b.Context(), time.Second, func() error { return copyTag(server, "oci:"+*benchmarkLayout, remote, tag) }))
	}
	for b.Loop() {
		b.StopTimer()
		local, initial := "oci:"+b.TempDir(), lan.Uplink().Traffic()
		require.NoError(b, copyTag(server, remote, local, "build-0"))
		b.StartTimer()
		require.NoError(b, copyTag(robot, remote, local, "build-1"))
		b.ReportMetric(float64(lan.Uplink().Traffic().Sub(initial).Total().IPBytes), "ip-bytes")
	}
}
