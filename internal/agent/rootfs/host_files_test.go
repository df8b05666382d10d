package rootfs

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostFileCopyFollowsReplacementsWithOneInode(t *testing.T) {
	t.Parallel()
	hostDirectory, instanceDirectory := t.TempDir(), t.TempDir()
	hostPath, targetPath := filepath.Join(hostDirectory, "resolv.conf"), filepath.Join(hostDirectory, "stub-resolv.conf")
	require.NoError(t, os.Symlink(targetPath, hostPath))

	synctest.Test(t, func(t *testing.T) {
		stopUpdates, err := followHostFiles(instanceDirectory, []string{hostPath})
		require.NoError(t, err)
		defer stopUpdates()
		mounted, err := os.Open(getHostFileCopyPath(instanceDirectory, hostPath)) // Like a bind mount, it refers to the inode.
		require.NoError(t, err)
		defer mounted.Close()
		requireContent := func(expected string) {
			time.Sleep(hostFilePollInterval)
			synctest.Wait()
			actual, err := io.ReadAll(io.NewSectionReader(mounted, 0, 1<<20))
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}

		requireContent("")
		for _, content := range []string{"nameserver 192.0.2.1\nnameserver 192.0.2.2\n", "nameserver 192.0.2.3\n", "nameserver 192.0.2.4\n"} {
			require.NoError(t, os.WriteFile(targetPath+".new", []byte(content), 0o600))
			require.NoError(t, os.Rename(targetPath+".new", targetPath))
			requireContent(content)
		}
		require.NoError(t, os.Remove(targetPath))
		requireContent("")
	})
}
