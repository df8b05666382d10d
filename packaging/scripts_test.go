package packaging_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// TestMaintainerScriptsControlServices runs each script below a root in which systemctl and systemd-run only log.
func TestMaintainerScriptsControlServices(t *testing.T) {
	testenv.RequireProgram(t, "deb-systemd-invoke")
	const restartAgent = "systemctl --quiet --system restart wisp-agent.service"
	for name, test := range map[string]struct{ command, path, content, expected, unexpected string }{
		"upgrade":     {command: "postinst configure", expected: restartAgent, unexpected: "systemd-run"},
		"policy-rc.d": {"postinst configure", "usr/sbin/policy-rc.d", "#!/bin/sh\nexit 101", "daemon-reload", "restart"},
		"in a hook":   {"postinst configure", "proc/self/cgroup", "0::/system.slice/wisp-agent.service\n", "/usr/bin/wisp lock --", restartAgent},
		"in a scope":  {"postinst configure", "proc/self/cgroup", "0::/system.slice/wisp-hook-A2.scope\n", "/usr/bin/wisp lock --", restartAgent},
		"removal":     {command: "prerm remove", expected: "systemctl stop wisp-agent.service", unexpected: "disable"},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			const logCall = "#!/bin/sh\necho \"${0##*/} $*\" >>$DPKG_ROOT/log"
			files := map[string]string{
				"bin/systemctl": logCall, "bin/systemd-run": logCall, "etc/passwd": "wisp-registry:", "run/systemd/system/unit": "", "proc/self/cgroup": "0::/\n",
			}
			if test.path != "" {
				files[test.path] = test.content
			}
			for path, content := range files {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o755))
			}

			command := exec.CommandContext(t.Context(), "sh", strings.Fields("root/DEBIAN/"+test.command)...)
			command.Env = []string{"DPKG_ROOT=" + root, "PATH=" + root + "/bin:" + os.Getenv("PATH")}
			testenv.RunCommand(t, command)
			log := runProgram(t, root, "cat", "log")
			require.Contains(t, log, test.expected)
			require.NotContains(t, log, test.unexpected)
		})
	}
}
