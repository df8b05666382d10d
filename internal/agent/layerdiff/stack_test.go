package layerdiff_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
)

func TestFileWithAnInflatedSizeIsNotHashed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	require.NoError(t, os.Truncate(path, 1<<42|int64(len("content"))))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	entries, err := (&layerdiff.StackReader{MaxSparseFileSize: 100}).ReadStack(ctx, []string{directory})
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Zero(t, entries[0].Digest)
}
