package rootfs_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// gpuSpecification has the kinds of edits that "nvidia-ctk cdi generate" writes. Its device is /dev/zero under another name.
const gpuSpecification = `cdiVersion: 0.6.0
kind: nvidia.com/gpu
devices:
  - name: all
    containerEdits:
      deviceNodes: [{path: /dev/nvidia0, hostPath: %[1]s/device}]
containerEdits:
  env: [NVIDIA_VISIBLE_DEVICES=void]
  mounts: [{hostPath: %[1]s/library, containerPath: /usr/lib/libcuda.so.1, options: [ro, bind]}]
  hooks: [{hookName: createContainer, path: /bin/sh, args: [sh, -c, "cat > %[1]s/state"]}]
`

func TestGPUComesFromCDISpecification(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t, buildBusyboxImage(t, `{}`)), t.TempDir()
	require.NoError(t, unix.Mknod(filepath.Join(directory, "device"), unix.S_IFCHR|0o666, int(unix.Mkdev(1, 5))))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "library"), []byte("driver"), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nvidia.yaml"), fmt.Appendf(nil, gpuSpecification, directory), 0o644))

	for _, flag := range []string{"--gpus=all", "--device=nvidia.com/gpu=all"} {
		output := f.getRunOutput(t, flag, "--cdi-spec-dir", directory, "--", "sh", "-c",
			"echo $NVIDIA_VISIBLE_DEVICES $(cat /usr/lib/libcuda.so.1) $(busybox head -c3 /dev/nvidia0 | busybox wc -c)")
		require.Equal(t, "void driver 3\n", output)
	}
	require.Contains(t, readText(t, directory, "state"), `"bundle"`)
}

// NVIDIA's runtime is a wrapper of runc that edits the specification only for "create".
func TestRuntimeWrapperCreatesAndDeletesContainer(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t, buildBusyboxImage(t, `{}`)), t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\necho $1 >> %s/calls\nexec runc \"$@\"\n", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "vendor-container-runtime"), []byte(script), 0o755))

	require.Equal(t, "first", f.getRunOutput(t, "--runtime", filepath.Join(directory, "vendor"), "--", "cat", "/first"))
	require.Equal(t, "create\nstart\ndelete\n", readText(t, directory, "calls"))
}

func TestNVIDIARuntimeGetsAllGPUsByDefault(t *testing.T) {
	t.Parallel()
	f, runtime := newFixture(t, buildBusyboxImage(t, `{}`)), filepath.Join(t.TempDir(), "nvidia")
	require.NoError(t, os.WriteFile(runtime+"-container-runtime", []byte("#!/bin/sh\nexec runc \"$@\"\n"), 0o755))

	for expected, flags := range map[string][]string{
		"all\n":   {"--runtime", runtime},
		"1\n":     {"--runtime", runtime, "--env", "NVIDIA_VISIBLE_DEVICES=1"},
		"unset\n": nil,
	} {
		require.Equal(t, expected, f.getRunOutput(t, append(flags, "--", "sh", "-c", "echo ${NVIDIA_VISIBLE_DEVICES-unset}")...))
	}
}

func TestDeviceCgroupRuleAllowsDeviceThatAppearsLater(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{}`))
	// No driver has the major number 60, which is for local use. So an open that the cgroup allows fails with ENXIO.
	const script = "busybox mknod /dev/camera c 60 7; cat /dev/camera 2>&1; true"
	for rule, expected := range map[string]string{
		"c 60:* rwm": "No such device or address",
		"c 60:8 rwm": "Operation not permitted",
		"b 60:* rwm": "Operation not permitted",
	} {
		require.Contains(t, f.getRunOutput(t, "--device-cgroup-rule", rule, "--", "sh", "-c", script), expected, rule)
	}
}

func TestContainerInHostNetworkReadsHostsFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{"User": "robot"}`))
	require.Equal(t, readText(t, "/etc/hosts"), f.getRunOutput(t, "--network", "host", "--", "cat", "/etc/hosts"))
}
