package rootfs_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// waitScript reports that the shell's traps are set, and waits for a signal.
const waitScript = "echo started; sleep 300 & wait"

func buildBusyboxImage(t testing.TB, processConfig string) *storetest.Image {
	return addBusybox(t, storetest.NewImage("first"), processConfig)
}

func addBusybox(t testing.TB, image *storetest.Image, processConfig string) *storetest.Image {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "runc")
	image.Config = `{"config": ` + processConfig + `}`
	image.AddFile(manifest.Entry{Path: "bin/busybox", Mode: 0o755}, readText(t, testenv.RequireProgram(t, "busybox")))
	for _, name := range []string{"cat", "echo", "id", "sh", "sleep"} {
		image.AddEntry(manifest.Entry{Path: "bin/" + name, Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "busybox"})
	}
	// The absolute symlink must be resolved inside the image.
	image.AddEntry(manifest.Entry{Path: "etc/passwd", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "/accounts/passwd"})
	image.AddFile(manifest.Entry{Path: "accounts/passwd", Mode: 0o644}, "root:x:0:0::/root:/bin/sh\nrobot:x:1234:2345::/home/robot:/bin/sh\n")
	image.AddFile(manifest.Entry{Path: "etc/group", Mode: 0o644}, "robot:x:2345:\ndialout:x:20:robot\n")
	return image
}

func (f *fixture) newRunCommand(t testing.TB, arguments ...string) *exec.Cmd {
	arguments = append([]string{testenv.BuildWisp(t), "run", reference, "--data-dir", f.dataDirectory, "--network", "none"}, arguments...)
	return exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
}

// startScript runs a shell script in a container and returns once waitScript has started.
func (f *fixture) startScript(t *testing.T, script string, flags ...string) *exec.Cmd {
	command := f.newRunCommand(t, append(flags, "--", "sh", "-c", script)...)
	command.Stderr = os.Stderr
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	line, err := bufio.NewReader(pipe).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "started\n", line)
	return command
}

func TestRunAppliesImageConfigAndFlags(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{"User": "robot", "Env": ["MODE=image", "DISPLAY", ""], "WorkingDir": "/workspace",
		"Entrypoint": ["sh", "-c"], "Cmd": ["echo $(id -u) $(id -G) $HOME $PWD $MODE"]}`))
	volume := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(volume, "file"), []byte("from the host"), 0o600))
	zeroDevice := filepath.Join(volume, "zero")
	require.NoError(t, unix.Mknod(zeroDevice, unix.S_IFCHR|0o600, int(unix.Mkdev(1, 5))))
	hostIPCNamespace, err := os.Readlink("/proc/self/ns/ipc")
	require.NoError(t, err)
	for name, testCase := range map[string]struct {
		arguments        []string
		expectedOutput   string
		expectedExitCode int
	}{
		"defaults":        {nil, "1234 2345 20 /home/robot /workspace image\n", 0},
		"overrides":       {[]string{"--user", "root:dialout", "--env", "MODE=a,b"}, "0 20 /root /workspace a,b\n", 0},
		"exit code":       {[]string{"--", "cat; exit 42"}, "standard input", 42},
		"entrypoint":      {[]string{"--entrypoint", "cat", "--", "/first"}, "first", 0},
		"no entrypoint":   {[]string{"--entrypoint", "", "--", "cat", "/first"}, "first", 0},
		"no capabilities": {[]string{"--", "cat /proc/self/status"}, "CapEff:\t0000000000000000", 0},
		"writable root":   {[]string{"--user", "0", "--", "echo +more >> /first; cat /first"}, "first+more", 0},
		"read-only root":  {[]string{"--user", "0", "--read-only", "--", "echo > /first"}, "Read-only file system", 1},
		"volume":          {[]string{"--user", "0", "--volume", volume + ":/data:ro", "--", "cat /data/file; echo > /data/file"}, "from the host", 1},
		"device":          {[]string{"--device", zeroDevice, "--", "test -c " + zeroDevice + " && echo present"}, "present", 0},
		"renamed device":  {[]string{"--user", "0", "--device", zeroDevice + ":/dev/sensor:r", "--", "busybox head -c3 /dev/sensor | busybox wc -c"}, "3\n", 0},
		"device tree":     {[]string{"--device", volume + ":/dev/bus", "--", "echo /dev/bus/*"}, "/dev/bus/zero\n", 0},
		"absent GPU":      {[]string{"--gpus", "device=0", "--cdi-spec-dir", volume}, "nvidia.com/gpu=0", 1},
		"capabilities":    {[]string{"-u", "0", "--cap-drop", "ALL", "--cap-add", "net_raw,CAP_CHOWN", "--", "cat /proc/self/status"}, "CapEff:\t0000000000002001", 0},
		"bad capability":  {[]string{"--cap-add", "FLY"}, `unknown capability "FLY"`, 1},
		"groups":          {[]string{"--user", "0", "--group-add", "dialout", "--group-add", "44", "--", "id -G"}, "0 20 44\n", 0},
		"shm size":        {[]string{"--shm-size", "3m", "--", "cat /proc/mounts"}, "size=3072k", 0},
		"host IPC":        {[]string{"--ipc", "host", "--", "busybox readlink /proc/self/ns/ipc"}, hostIPCNamespace, 0},
		"ulimit":          {[]string{"--ulimit", "nofile=9", "--ulimit", "nofile=100:200", "--", "ulimit -Sn; ulimit -Hn"}, "100\n200\n", 0},
		"unconfined":      {[]string{"--security-opt", "seccomp=unconfined", "--", "cat /proc/self/status"}, "Seccomp:\t0", 0},
		"masked path":     {[]string{"--", "busybox grep -c ' /sys/firmware ' /proc/mounts"}, "1\n", 0},
		"unmasked volume": {[]string{"-u", "0", "-v", volume + ":/sys/firmware/:ro", "--", "cat /sys/firmware/file"}, "from the host", 0},
		"unmasked paths":  {[]string{"--security-opt", "systempaths=unconfined", "--", "busybox grep -cE ' /(sys/firmware|proc/sys) ' /proc/mounts"}, "0\n", 1},
		"bad device rule": {[]string{"--device-cgroup-rule", "c 189 rwm"}, "expected TYPE MAJOR:MINOR PERMISSIONS", 1},
		"wildcard rule":   {[]string{"--device-cgroup-rule", "a 189:* r"}, "allows every access to every device", 1},
		"terminal":        {[]string{"-it", "--rm", "-w", "/bin", "--", "test -t 0 && echo $TERM $PWD; exit 3"}, "xterm /bin\r\n", 3},
		"absent runtime":  {[]string{"--runtime", "absent"}, "install the runtime absent", 1},
		"no command":      {[]string{"--entrypoint", ""}, "has no Entrypoint or Cmd", 1},
		"absent program":  {[]string{"--entrypoint", "absent"}, "executable file not found", 1},
		"absent user":     {[]string{"--user", "absent"}, `resolve user "absent"`, 1},
		"invalid volume":  {[]string{"--volume", volume}, "expected HOST_PATH:CONTAINER_PATH", 1},
		"invalid env":     {[]string{"--env", "=value"}, "expected NAME=VALUE", 1},
		"removed env":     {[]string{"--env", "MODE", "--", "echo ${MODE-unset} ${DISPLAY-unset}"}, "unset unset\n", 0},
		"seccomp":         {[]string{"--", "cat /proc/self/status"}, "Seccomp:\t2", 0},
		"reopened stream": {[]string{"--", "echo reopened > /dev/stdout"}, "reopened", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := f.newRunCommand(t, testCase.arguments...)
			command.Stdin = strings.NewReader("standard input")
			output, err := command.CombinedOutput()
			require.Equal(t, testCase.expectedExitCode, command.ProcessState.ExitCode(), "error %v, output %s", err, output)
			require.Contains(t, string(output), testCase.expectedOutput)
			require.NotContains(t, string(output), "WARN")
		})
	}
	t.Cleanup(func() { f.waitUntilReleased(t) })
}

func TestRunPassesSignals(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{"StopSignal": "SIGUSR2"}`))
	for signal, expectedExitCode := range map[unix.Signal]int{unix.SIGINT: 11, unix.SIGUSR1: 12, unix.SIGTERM: 13} {
		command := f.startScript(t, `trap "exit 11" INT; trap "exit 12" USR1; trap "exit 13" USR2; `+waitScript, "--stop-timeout", "1m")
		require.NoError(t, command.Process.Signal(signal))
		require.Error(t, command.Wait())
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "signal %s", signal)
	}
}

func TestRunKillsContainerAfterStopTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{}`))
	command := f.startScript(t, `trap "" TERM; `+waitScript, "--stop-timeout", "10ms")
	require.NoError(t, command.Process.Signal(unix.SIGTERM))
	require.Error(t, command.Wait())
	require.Equal(t, 128+int(unix.SIGKILL), command.ProcessState.ExitCode())
}

func TestContainerDiesWithWisp(t *testing.T) {
	t.Parallel()
	f, volume := newFixture(t, buildBusyboxImage(t, `{}`)), t.TempDir()
	fifoPath := filepath.Join(volume, "fifo")
	require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
	fifo, err := os.OpenFile(fifoPath, os.O_RDONLY|unix.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer fifo.Close()

	command := f.startScript(t, `trap "" TERM; exec 5> /data/fifo; `+waitScript, "--volume", volume+":/data")
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())

	// The FIFO ends when the shell and its child have both exited.
	require.NoError(t, fifo.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadAll(fifo)
	require.NoError(t, err)
	f.waitUntilReleased(t)
}

func TestRunningContainerKeepsItsImage(t *testing.T) {
	t.Parallel()
	f, volume := newFixture(t, buildBusyboxImage(t, `{}`)), t.TempDir()
	command := f.startScript(t, `trap "cat /first /written > /data/result; exit 0" TERM; echo " and written" > /written; `+waitScript,
		"--volume", volume+":/data", "--stop-timeout", "1m")
	require.NoError(t, f.newRunCommand(t, "--", "echo").Run()) // Its cleanup must skip the running container.
	f.replaceImage(t)

	require.NoError(t, command.Process.Signal(unix.SIGTERM))
	require.NoError(t, command.Wait())
	require.Equal(t, "first and written\n", readText(t, volume, "result"))
}

func TestRunWorksIfDataDirectoryCannotHoldLayers(t *testing.T) {
	t.Parallel()
	image := buildBusyboxImage(t, `{}`)
	for _, name := range []string{"objects/file", "objects/link"} {
		image.AddFile(manifest.Entry{Path: name, Mode: 0o4750, UID: 7, HardlinkGroup: "group"}, "content")
	}
	for filesystem, options := range map[string]string{
		"overlay": fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), t.TempDir(), t.TempDir()), "tmpfs": "size=8m",
	} {
		mountPoint := t.TempDir()
		require.NoError(t, unix.Mount(filesystem, mountPoint, filesystem, 0, options))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
		f := newFixtureAt(t, mountPoint, image)
		if filesystem == "tmpfs" {
			require.ErrorIs(t, os.WriteFile(filepath.Join(mountPoint, "filler"), make([]byte, 8<<20), 0o600), unix.ENOSPC)
		}

		output := f.getRunOutput(t, "--", "sh", "-c", `echo +more >> /first; cat /first /objects/link;
			busybox stat -c " %a %u %h %s %Y" /objects/file; echo /objects/*; test ! -e /proc/1/fd/3`)
		require.Equal(t, "first+more\ncontent 4750 7 2 7 1700000000\n/objects/file /objects/link\n", output, filesystem)

		imageMountPoint := f.mountImage(t, rootfs.MountOptions{})
		requireEqualTrees(t, f.exportImage(t), imageMountPoint)
		f.removeMount(t, imageMountPoint)
		f.waitUntilReleased(t)
	}
}

func TestRootDirectoryAdmitsEveryUser(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage()
	image.AddEntry(manifest.Entry{Path: ".", Type: manifest.TypeDirectory, Mode: 0o700, UID: 501})
	f := newFixture(t, addBusybox(t, image, `{"User": "robot"}`))
	require.Equal(t, "755 0\n", f.getRunOutput(t, "--", "busybox", "stat", "-c", "%a %u", "/"))
}

func TestContainerOutlivesAFullOutputFile(t *testing.T) {
	t.Parallel()
	command := newFixture(t, buildBusyboxImage(t, `{}`)).newRunCommand(t, "--", "sh", "-c", "cat /bin/busybox; exit $?")
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer output.Close()
	command.Stdout = output
	require.NoError(t, command.Run())
}

// hybridRuntime imitates runc with hybrid cgroups, which creates a container outside of its caller's v2 cgroup.
const hybridRuntime = `#!/bin/sh
case $1 in
create)
	mkfifo "$0.start"
	cat "$0.start" /proc/self/cgroup &
	echo $! > "$5"
	mkdir "$CGROUP" && echo $! > "$CGROUP/cgroup.procs";;
start) : > "$0.start";;
esac
`

func TestContainerStaysInTheHybridCgroupOfItsCaller(t *testing.T) {
	t.Parallel()
	f, runtimePath := newFixture(t, buildBusyboxImage(t, `{}`)), filepath.Join(t.TempDir(), "runtime")
	require.NoError(t, os.WriteFile(runtimePath, []byte(hybridRuntime), 0o755))
	requireSameCgroup := func(setup string, flags ...string) {
		arguments := f.newRunCommand(t, append(flags, "--", "cat", "/proc/self/cgroup")...).Args
		arguments = append([]string{"--mount", "sh", "-ec", setup + `; cat /proc/self/cgroup; "$@"`, "sh"}, arguments...)
		cgroups := regexp.MustCompile("(?m)^0::.*").FindAllString(testenv.RunCommand(t, exec.CommandContext(t.Context(), "unshare", arguments...)), -1)
		require.Len(t, cgroups, 2)
		require.Equal(t, cgroups[0], cgroups[1])
	}

	requireSameCgroup(`mount -t tmpfs tmpfs /sys/fs/cgroup; mount --mkdir -t cgroup2 cgroup2 /sys/fs/cgroup/unified -o "$(findmnt -fnt cgroup2 -o FS-OPTIONS)"
		export CGROUP=/sys/fs/cgroup/unified$(sed -n s/^0:://p /proc/self/cgroup)/wisp-test-$$; trap 'rmdir $CGROUP' EXIT`, "--runtime", runtimePath)
	if _, err := os.Stat("/sys/fs/cgroup/unified/cgroup.procs"); err == nil { // runc also needs the v1 controllers.
		requireSameCgroup("true")
	}
}
