package damage

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKindOmitsIdentifiers(t *testing.T) {
	t.Parallel()
	for path, expected := range map[string]Kind{
		"store/state.json": "store/state.json",
		"store/layer/objects/ab/ab0c6d2a9f0e4b7ab0c6d2a9f0e4b7":      "store/layer/objects/*/*",
		"packs/replicas/0199c1de-73a2-7c11-9d55-0a1b2c3d4e5f.7.pack": "packs/replicas/*.*.pack",
		"etcd/12/member/wal/0000000000000000-0000000000000000.wal":   "etcd/*/member/wal/*.wal",
		"etcd/12/member/snap/db":                                     "etcd/*/member/snap/db",
	} {
		require.Equal(t, expected, GetKind(path))
	}
}

func TestCorruptionsChangeUsedBytesAndKeepTheModificationTime(t *testing.T) {
	t.Parallel()
	original := append([]byte("content"), make([]byte, 1<<16)...)
	for seed := range uint64(20) {
		for _, corrupt := range []Corruption{FlipBits, TruncateFile} {
			path := filepath.Join(t.TempDir(), "file")
			require.NoError(t, os.WriteFile(path, original, 0o600))
			before, err := os.Stat(path)
			require.NoError(t, err)

			require.NoError(t, corrupt(path, rand.New(rand.NewPCG(seed, 0))))

			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NotContains(t, string(content), "content")
			after, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, before.ModTime(), after.ModTime())
		}
	}
}

func TestFilesystemFailsOnlyTheSelectedAccess(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	backingDirectory, mountPoint := t.TempDir(), filepath.Join(t.TempDir(), "mount")
	filesystem, err := Mount(backingDirectory, mountPoint)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, filesystem.Unmount()) })
	runScript := func(script string) error {
		return exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; `+script, mountPoint).Run()
	}
	scripts := map[Operation]string{Read: "cat file1", Write: "printf data >file1", Sync: "printf data | dd of=file1 conv=fsync"}

	for operation, script := range scripts {
		require.NoError(t, runScript("printf data >file1"))
		filesystem.StartFailing(Access{operation, "file*"})
		require.Error(t, runScript(script), operation)
		require.NoError(t, runScript("printf data | dd of=other conv=fsync; cat other"), operation)
		require.Positive(t, filesystem.StopFailing(), operation)
		require.Equal(t, []Kind{"file*", "other"}, filesystem.ListKinds(operation))

		if operation == Sync {
			content, err := os.ReadFile(filepath.Join(backingDirectory, "file1"))
			require.NoError(t, err)
			require.Equal(t, make([]byte, len("data")), content)
		}
		require.NoError(t, runScript(script), operation)
	}
}
