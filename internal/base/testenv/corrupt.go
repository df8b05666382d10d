package testenv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// CorruptFiles overwrites the first bytes of each file that matches the glob pattern. At least one must match.
func CorruptFiles(t testing.TB, pattern string) (fileCount int64) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)

	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(content, "corrupt")
		require.NoError(t, os.WriteFile(path, content, 0))
	}
	return int64(len(paths))
}
