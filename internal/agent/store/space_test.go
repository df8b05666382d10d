package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

const mebibyte = 1 << 20

// installSmallFiles installs builds of fileCount one-line files that all change.
func installSmallFiles(t *testing.T, s *store.Store, buildCount, fileCount int) {
	for index := range buildCount {
		require.NoError(t, s.EnsureSpace(t.Context(), store.ComputeSpace(slices.Repeat([]int64{60}, fileCount))), "build %d", index)
		image := storetest.NewImage()
		image.AddSourceFiles(index*fileCount, fileCount)
		image.MakeReady(t, s, reference, 1)
	}
}

func TestOlderImagesYieldInodesAndWholeBlocks(t *testing.T) {
	t.Parallel()
	for resource, arguments := range map[string][]string{"inodes": {"64M", "-N", "1280"}, "blocks": {"12M", "-N", "4096"}} {
		t.Run(resource, func(t *testing.T) {
			t.Parallel()
			s := openStore(t, testenv.CreateLoopFilesystem(t, arguments[0], arguments[1:]...).MountPoint)
			installSmallFiles(t, s, 8, 200)
			require.Less(t, len(getInventory(t, s).Manifests), 8)

			err := s.EnsureSpace(t.Context(), store.ComputeSpace(slices.Repeat([]int64{1}, 2000)))
			require.ErrorIs(t, err, store.ErrInsufficientSpace)
			require.ErrorContains(t, err, map[string]string{"inodes": "2000 inodes required", "blocks": "7.8 MiB required"}[resource])
		})
	}
}

func TestOlderImagesYieldToTheApplication(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "32M")
	s := openStore(t, filesystem.MountPoint)
	installSmallFiles(t, s, 4, 100)
	requireShouldFreeSpace := func(expected bool) {
		actual, err := s.ShouldFreeSpace()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for index := 0; ; index++ {
		if shouldFree, _ := s.ShouldFreeSpace(); shouldFree {
			break
		}
		require.NoError(t, os.WriteFile(filepath.Join(filesystem.MountPoint, fmt.Sprint(index)), make([]byte, mebibyte/4), 0o600))
	}

	result, err := s.EnforceLimits(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, result.ImageCount)
	requireShouldFreeSpace(false)
	require.NoError(t, s.EnsureFreeSpace(t.Context(), mebibyte), "the default does not delay a small update")

	require.NoError(t, s.SetLimits(store.Limits{MinFreeBytes: new(int64(4 * mebibyte))}))
	require.ErrorContains(t, s.EnsureFreeSpace(t.Context(), mebibyte), "4.0 MiB to leave free")
	requireShouldFreeSpace(false)
}

func TestStoredBudgetAppliesToEveryProcess(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	require.NoError(t, openStore(t, dataDirectory).SetLimits(store.Limits{BudgetBytes: new(int64(0))}))
	s := openStore(t, dataDirectory)
	addBuilds(t, s, "older", "previous", "current")
	_, err := s.EnforceLimits(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"previous", "current"}, selectStored(t, s, "older", "previous", "current"))
}
