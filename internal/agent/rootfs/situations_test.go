package rootfs_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

func TestIdenticalFilesHaveSeparateInodesAndLocks(t *testing.T) {
	t.Parallel()
	const maxExt4LinkCount = 65000
	image := storetest.NewImage()
	for index := range maxExt4LinkCount + 1 {
		image.AddFile(manifest.Entry{Path: fmt.Sprintf("empty/%d/%d", index/1000, index), Mode: 0o644}, "")
	}
	image.AddFile(manifest.Entry{Path: "arm.lock", Mode: 0o644}, "unlocked")
	image.AddFile(manifest.Entry{Path: "base.lock", Mode: 0o644}, "unlocked")
	f := newFixture(t, image)
	for _, directory := range []string{f.mountImage(t, rootfs.MountOptions{}), f.exportImage(t)} {
		for _, name := range []string{"empty/0/0", "empty/65/65000", "arm.lock", "base.lock"} {
			lock := flock.New(filepath.Join(directory, name), flock.SetFlag(os.O_RDONLY))
			t.Cleanup(func() { require.NoError(t, lock.Close()) })
			isLocked, err := lock.TryLock()
			require.NoError(t, err)
			require.True(t, isLocked, lock.Path())
		}
	}
}

func TestSparseFileKeepsItsHolesInExport(t *testing.T) {
	t.Parallel()
	image, content := storetest.NewImage(), strings.Repeat("\x00", 32<<20)+"login record"
	image.AddFile(manifest.Entry{Path: "lastlog", Mode: 0o644}, content)
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(filepath.Join(newFixture(t, image).exportImage(t), "lastlog"), &stat))
	require.EqualValues(t, len(content), stat.Size)
	require.Less(t, stat.Blocks*unix.S_BLKSIZE, int64(1<<20))
}

func TestPodmanArgumentsKeepConfigText(t *testing.T) {
	t.Parallel()
	for config, expected := range map[string]string{
		`{"WorkingDir": "new", "StopSignal": "SIGINT", "Labels": {"a": "b\n$(c)"}}`:               "--workdir=/new|--stop-signal=2|--label=a=b\n$(c)|--rootfs|",
		`{"WorkingDir": "new", "Env": ["HOST_VARIABLE"], "StopSignal": "unknown"}`:                "--workdir=/new|--stop-signal=15|--rootfs|",
		`{"WorkingDir": "new", "Healthcheck": {"Test": ["CMD", "true"], "Interval": 2000000000}}`: `--workdir=/new|--health-cmd=CMD true|--health-interval=2s|--rootfs|`,
		`{"User": "0\u0000--another-flag"}`:                                                       "contains a NUL byte",
	} {
		image, directory, outputPath := storetest.NewImage("file"), t.TempDir(), filepath.Join(t.TempDir(), "arguments")
		image.Config = `{"config": ` + config + `}`
		f := newFixture(t, storetest.NewImage("previous"))
		err := f.WritePodmanArguments(t.Context(), image.MakeReady(t, f.store, reference, 1), directory, outputPath)
		if !strings.HasPrefix(expected, "--") {
			require.ErrorContains(t, err, expected)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, strings.ReplaceAll(expected, "|", "\x00")+directory+"\x00", readText(t, outputPath))
		require.DirExists(t, filepath.Join(directory, "new"))
	}
}

func TestExportRefusesAURL(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), testenv.BuildWisp(t), "export", "--data-dir", newFixture(t, storetest.NewImage("file")).dataDirectory, reference, "s3://bucket/image")
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is not a local path")
}
