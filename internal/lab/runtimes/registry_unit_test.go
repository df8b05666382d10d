package runtimes_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	registryUnitPath = "../../../packaging/root/lib/systemd/system/wisp-registry.service"
	// machineRoot shows the fixture's directory to the unit, whose /tmp is private.
	machineRoot = "/run/machine"
)

// hostSettingsPattern matches the lines of the unit that need its user, or would change the kernel's settings.
var hostSettingsPattern = regexp.MustCompile(`(?m)^(User=.*|ExecStartPre=.*bbr.*)$`)

// installRegistryUnit starts a manager with the packaged unit, whose paths are below machineRoot. The program "machine" runs
// its arguments in the manager's mount namespace.
func (f *fixture) installRegistryUnit(nodeDirectory string) {
	unit, err := os.ReadFile(registryUnitPath)
	require.NoError(f.t, err)
	replacer := strings.NewReplacer("/etc/wisp", machineRoot+"/etc", "/var/lib", machineRoot+"/lib", "/usr/bin/wisp", machineRoot+"/wisp", "-o wisp-registry", "")
	f.writeFile("units/registry.service", replacer.Replace(hostSettingsPattern.ReplaceAllString(string(unit), "")))
	require.NoError(f.t, os.CopyFS(f.directory+"/etc/node", os.DirFS(nodeDirectory)))
	// The node is on another machine than the permit's original, which the unit could overwrite if TMPDIR is below /dev.
	require.NoError(f.t, os.Remove(filepath.Join(nodeDirectory, "first-start-permit")))
	f.runProgram("cp", f.prefixes["wisp"][0], "wisp")

	// StateDirectory is below the first variable until systemd 253, and then below the second.
	f.environment = append(f.environment, "XDG_CONFIG_HOME="+machineRoot+"/lib", "XDG_STATE_HOME="+machineRoot+"/lib")
	f.startSystemdManager()
	systemctl := f.prefixes["systemctl"]
	f.prefixes["machine"] = systemctl[:slices.Index(systemctl, "systemctl")]
	f.waitForOutput("", "systemctl", "daemon-reload")
	f.runProgram("machine", "mkdir", "-p", machineRoot, "/run/systemd/inaccessible/dir") // ProtectHome needs the second, which a system manager creates.
	f.runProgram("machine", "mount", "--bind", f.directory, machineRoot)
}

func TestPackagedRegistryFormsNoClusterWithoutItsDisk(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name string
		// missingDirectory is empty at the second start. markerDirectories are where the first start is recorded.
		missingDirectory, markerDirectories string
		isEtcReadOnly                       bool
	}{
		{name: "missing /var", missingDirectory: "lib", markerDirectories: "etc/markers\nlib/wisp-registry-markers"},
		{name: "read-only /etc", missingDirectory: "lib", markerDirectories: "lib/wisp-registry-markers", isEtcReadOnly: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			f, cluster := newFixture(t), servertest.New(t, 1)
			testenv.RequireProgram(t, "systemd")
			tlsConfig := transport.NewTLSConfig()
			tlsConfig.RootCAs = cluster.Roots
			waitForReadiness := func(expected string) {
				f.waitUntil(func(collector *assert.CollectT) {
					roundTripper := transport.NewTransport(tlsConfig)
					defer roundTripper.CloseIdleConnections()
					_, err := server.GetReadiness.Invoke(t.Context(), roundTripper, cluster.Endpoints[0], protocol.Empty{})
					require.Contains(collector, fmt.Sprint(err), expected)
				})
			}

			f.installRegistryUnit(filepath.Dir(cluster.Directory.ConfigPath("node1")))
			if testCase.isEtcReadOnly {
				f.runProgram("machine", "mount", "--bind", "--read-only", machineRoot+"/etc", machineRoot+"/etc")
			}
			f.runProgram("systemctl", "start", "registry")
			waitForReadiness("wisp registry start-empty")
			f.runProgram("wisp", "registry", "start-empty", "--config", "etc/node/config.toml")
			waitForReadiness("<nil>")
			require.Equal(t, testCase.markerDirectories, f.runProgram("find", "etc", "lib", "-name", "first-start-*.used", "-printf", "%h\n"))

			f.runProgram("systemctl", "stop", "registry")
			f.runProgram("machine", "mount", "-t", "tmpfs", "tmpfs", filepath.Join(machineRoot, testCase.missingDirectory))
			f.runProgram("systemctl", "start", "registry")
			waitForReadiness("wisp registry start-empty")

			f.runProgram("wisp", "registry", "start-empty", "--config", "etc/node/config.toml")
			waitForReadiness("<nil>")
		})
	}
}
