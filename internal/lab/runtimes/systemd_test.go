package runtimes_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

const (
	exampleUnitPath = "../../../packaging/root/usr/share/doc/wisp/examples/application.service"
	// systemdScript runs a user instance of systemd in a new cgroup $0 of a private cgroup v2 mount, and removes that cgroup.
	systemdScript = `set -e
mount -t tmpfs tmpfs /run && mkdir -p /run/systemd/system
umount -R /sys/fs/cgroup && mount -t cgroup2 cgroup2 /sys/fs/cgroup
cgroup=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/$0
mkdir "$cgroup"
sh -c 'echo 0 > "$0/cgroup.procs" && exec systemd --user --log-level warning --log-target console' "$cgroup" &
trap 'kill $!' TERM
wait $! || wait $!
# A killed process stays in its cgroup until the kernel has released its mounts, which waits for the disk.
timeout 120 sh -c 'until grep -q "populated 0" "$0/cgroup.events"; do sleep 0.1; done' "$cgroup"
find "$cgroup" -depth -type d -delete`
	// applicationScript logs its signals, and ignores them.
	applicationScript = `trap "echo INT >> /data/signals" INT; trap "echo TERM >> /data/signals" TERM; echo start >> /data/starts; while :; do busybox sleep 0.1 & wait; done`
)

// startSystemd returns a fixture whose unit "app" is the packaged example, with overrides for its service section.
func startSystemd(t *testing.T, stopSignal, overrides string) *fixture {
	f := newFixture(t)
	testenv.RequireProgram(t, "systemd")
	image := newBusyboxImage(t, storetest.NewImage(), "first")
	image.Config = fmt.Sprintf(`{"config": {"StopSignal": %q, "Cmd": ["busybox", "sh", "-c", %q, %q]}}`, stopSignal, applicationScript, f.directory)
	image.MakeReady(t, f.store, reference, 1)

	example, err := os.ReadFile(exampleUnitPath)
	require.NoError(t, err)
	command := fmt.Sprintf("%s run --data-dir %[2]s/data --network none --volume %[2]s:/data", f.prefixes["wisp"][0], f.directory)
	f.writeFile("units/app.service", strings.Replace(string(example), "/usr/bin/wisp run", command, 1)+"[Service]\n"+overrides)
	f.startSystemdManager("--net")
	f.waitForOutput("", "systemctl", "start", "app")
	f.waitForOutput("start", "cat", "starts")
	return f
}

// startSystemdManager starts a manager that loads the directory "units". It may not yet accept commands.
func (f *fixture) startSystemdManager(unshareFlags ...string) {
	t := f.t
	f.writeFile("runtime/empty", "")
	f.environment = append(f.environment, "XDG_RUNTIME_DIR="+f.directory+"/runtime", "SYSTEMD_UNIT_PATH="+f.directory+"/units:", "HOME="+f.directory)

	manager := f.newCommand("unshare", slices.Concat(unshareFlags, []string{"--mount", "sh", "-c", systemdScript, filepath.Base(f.directory)})...)
	require.NoError(t, manager.Start())
	t.Cleanup(func() {
		require.NoError(t, manager.Process.Signal(syscall.SIGTERM))
		require.NoError(t, manager.Wait())
	})
	// systemctl tests whether the machine was booted with systemd.
	f.prefixes["systemctl"] = []string{"nsenter", "--mount", "--target", fmt.Sprint(manager.Process.Pid), "systemctl", "--user"}
}

// listApplicationCgroups returns the cgroup v2 of each copy of the application's shell and its subshells.
func (f *fixture) listApplicationCgroups() (cgroups []string) {
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(f.t, err)
	for _, path := range paths {
		arguments, _ := os.ReadFile(path) // Both reads fail if the process has exited.
		content, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "cgroup"))
		if _, cgroup, found := strings.Cut(string(content), "0::"); found && strings.HasSuffix(string(arguments), applicationScript+"\x00"+f.directory+"\x00") {
			cgroups = append(cgroups, strings.TrimSpace(cgroup))
		}
	}
	slices.Sort(cgroups)
	return slices.Compact(cgroups)
}

func TestContainerStaysInItsUnitAndDiesWithIt(t *testing.T) {
	t.Parallel()
	f := startSystemd(t, "SIGTERM", "TimeoutStopSec=1")
	for _, expected := range []string{"start\nstart\n", "start\nstart\nstart\n"} {
		f.runProgram("systemctl", "restart", "app")
		f.waitForOutput(expected, "cat", "starts")
		cgroups := f.listApplicationCgroups()
		require.Len(t, cgroups, 1)
		require.Contains(t, cgroups[0], "/app.service/")
	}

	f.runProgram("systemctl", "stop", "app")
	f.waitUntil(func(t *assert.CollectT) { require.Empty(t, f.listApplicationCgroups()) })
}

func TestContainerReceivesOneStopSignal(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ stopSignal, overrides, expected string }{
		"example unit":                     {"SIGINT", "", "INT"},
		"default KillMode":                 {"SIGTERM", "KillMode=control-group", "TERM"},
		"default KillMode and stop signal": {"SIGINT", "KillMode=control-group", "TERM"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSystemd(t, testCase.stopSignal, "TimeoutStopSec=5\n"+testCase.overrides)
			f.runProgram("systemctl", "stop", "app")
			require.Equal(t, testCase.expected, f.runProgram("cat", "signals"))
		})
	}
}
