package rootfs_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// faultyRuntime logs its operations, and runs a fault before the first call of one. Its parameters are the data
// directory, that operation and the fault.
const faultyRuntime = `#!/bin/sh
disk=%s
fill_disk() { for pass in 1 2; do dd if=/dev/zero of=$disk/filler$pass bs=4k 2>/dev/null; sync -f $disk; done; }
test $1 = delete || echo $1 >> "$0.log"
if test $1 = %s && mkdir "$0.once" 2>/dev/null; then %s; fi
exec runc "$@"
`

// newFaultyRunCommand returns "wisp run" with faultyRuntime on a filesystem of its own, and the path of the runtime's log.
func newFaultyRunCommand(t *testing.T, operation, fault string, arguments ...string) (command *exec.Cmd, logPath string) {
	filesystem := testenv.CreateLoopFilesystem(t, "16M", "-e", "remount-ro")
	f := newFixtureAt(t, filesystem.MountPoint, buildBusyboxImage(t, `{}`))
	runtimePath := filepath.Join(t.TempDir(), "runtime")
	require.NoError(t, os.WriteFile(runtimePath, fmt.Appendf(nil, faultyRuntime, filesystem.MountPoint, operation, fault), 0o700))
	return f.newRunCommand(t, append([]string{"--runtime", runtimePath}, arguments...)...), runtimePath + ".log"
}

func TestStartSurvivesADiskThatFillsDuringIt(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ fault, flag string }{
		"full disk":        {"fill_disk", "-i"},
		"terminal":         {`runc "$@"; fill_disk; exit 1`, "-it"},
		"space is freed":   {`fill_disk; runc "$@"; code=$?; rm $disk/filler?; sync -f $disk; exit $code`, "-i"},
		"no message":       {"fill_disk; exit 1", "-i"},
		"filesystem error": {"busybox mount -o remount,abort $disk 2>/dev/null", "-i"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command, logPath := newFaultyRunCommand(t, "create", testCase.fault, testCase.flag, "--", "sh", "-c", `read -t 60 line; echo "+$line" >> /first; cat /first`)
			command.Stdin = strings.NewReader("input\n")
			output, err := command.CombinedOutput()
			require.NoError(t, err, string(output))
			require.Contains(t, string(output), "first+input")
			require.Equal(t, "create\ncreate\nstart\n", readText(t, logPath))
		})
	}
}

func TestOtherFailuresDoNotRepeatAStart(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ operation, fault, expectedLog string }{
		"create fails with free space": {"create", "exit 7", "create\n"},
		"start fails on a full disk":   {"start", `fill_disk; runc "$@"; exit 7`, "create\nstart\n"},
		"program fails on a full disk": {"start", "fill_disk", "create\nstart\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command, logPath := newFaultyRunCommand(t, testCase.operation, testCase.fault, "--", "sh", "-c", "echo no space left on device >&2; exit 7")
			output, err := command.CombinedOutput()
			require.Equal(t, 7, command.ProcessState.ExitCode(), "error %v, output %s", err, output)
			require.Equal(t, testCase.expectedLog, readText(t, logPath))
		})
	}
}
