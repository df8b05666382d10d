package runtimes_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

const (
	agentUnitPath = "../../../packaging/root/lib/systemd/system/wisp-agent.service"
	// daemonHook leaves a process running, which exits with the test's directory.
	daemonHook = `(while test -e hook.sh; do sleep 0.1; done) & echo $! > daemon.tmp && mv daemon.tmp daemon.pid`
)

// startAgentUnit runs the packaged unit, with overrides for its service section, until its hook has started a daemon.
// It returns the daemon's directory in /proc.
func startAgentUnit(t *testing.T, overrides string) (f *fixture, daemonDirectory string) {
	f = newFixture(t)
	testenv.RequireProgram(t, "systemd")
	f.writeFile("hook.sh", daemonHook)
	f.writeFile("image/version", "1")
	f.writeFile("admin-token", f.cluster.AdminToken)
	f.runProgram("wisp", "push", "--token-file", "admin-token", "rootfs:image", reference)

	packaged, err := os.ReadFile(agentUnitPath)
	require.NoError(t, err)
	command := fmt.Sprintf(`%s agent --follow %s --listen 127.0.0.1:0 --on-activate "sh hook.sh"`, f.prefixes["wisp"][0], reference)
	unit := strings.NewReplacer("/usr/bin/wisp agent", command, "RequiresMountsFor=", "#").Replace(string(packaged))
	f.writeFile("units/wisp-agent.service", unit+"[Service]\nWorkingDirectory="+f.directory+"\n"+overrides)
	f.startSystemdManager()
	t.Cleanup(func() { require.NoError(t, os.Remove(f.directory+"/hook.sh")) })

	f.waitForOutput("", "systemctl", "start", "wisp-agent")
	f.waitForOutput("", "cat", "daemon.pid")
	f.waitForOutput(`"healthy"`, "cat", "data/store/state.json")
	return f, "/proc/" + f.runProgram("cat", "daemon.pid")
}

func TestDaemonOfAHookOutlivesTheAgentUnit(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ overrides, expectedCgroup string }{
		"packaged unit":     {"", `/wisp-hook-\w+\.scope`},
		"unit of release 3": {"KillMode=control-group", `/wisp-hook-\w+\.scope`},
		// The hooks of release 3 have also left their processes in the agent's unit.
		"failing systemd-run": {"Environment=XDG_RUNTIME_DIR=/absent DBUS_SESSION_BUS_ADDRESS=unix:path=/absent", `/wisp-agent\.service`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, daemonDirectory := startAgentUnit(t, testCase.overrides)
			for _, action := range []string{"restart", "stop"} {
				f.runProgram("systemctl", action, "wisp-agent")
				require.Contains(t, f.runProgram("cat", daemonDirectory+"/cmdline"), "hook.sh", action)
			}
			require.Regexp(t, testCase.expectedCgroup, f.runProgram("cat", daemonDirectory+"/cgroup"))
		})
	}
}

func TestShutdownDuringAHookDoesNotFailTheVersion(t *testing.T) {
	t.Parallel()
	f, _ := startAgentUnit(t, "")
	// The agent stops after this unit, and the hook's scope at once.
	f.writeFile("units/containerd.service", "[Service]\nExecStart=/bin/sleep infinity\nExecStop=/bin/sleep 4\n")
	f.runProgram("systemctl", "start", "containerd")
	f.writeFile("hook.sh", "touch hook-started; sleep 600")
	f.writeFile("image/version", "2")
	f.runProgram("wisp", "push", "--token-file", "admin-token", "rootfs:image", reference)
	f.waitForOutput("", "cat", "hook-started")

	f.writeFile("units/shutdown.target", "[Unit]\nDefaultDependencies=no\n") // The packaged one refuses a manual start.
	f.runProgram("systemctl", "daemon-reload")
	f.runProgram("systemctl", "start", "shutdown.target")
	f.waitForOutput("inactive", "systemctl", "show", "--property", "ActiveState", "wisp-agent")
	require.NotContains(t, f.runProgram("cat", "data/store/state.json"), "--on-activate")
}
