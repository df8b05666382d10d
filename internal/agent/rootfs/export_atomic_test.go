package rootfs_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

func TestExportedDirectoryIsNeverVisibleWhileIncomplete(t *testing.T) {
	t.Parallel()
	paths := make([]string, 200)
	for index := range paths {
		paths[index] = strconv.Itoa(index)
	}
	f, directory := newFixture(t, storetest.NewImage(paths...)), filepath.Join(t.TempDir(), "output")
	result := make(chan error, 1)
	go func() {
		_, err := f.Export(t.Context(), reference, directory)
		result <- err
	}()
	for isFinished := false; !isFinished; time.Sleep(100 * time.Microsecond) {
		isFinished = len(result) > 0
		if entries, err := os.ReadDir(directory); err == nil || isFinished {
			require.Len(t, entries, len(paths))
		}
	}
	require.NoError(t, <-result)
}
