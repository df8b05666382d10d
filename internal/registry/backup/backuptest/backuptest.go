// Package backuptest damages backups in tests.
package backuptest

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// ListPacks returns the paths of the packs of a backup.
func ListPacks(t require.TestingT, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "packs", "*", "*"))
	require.NoError(t, err)
	return paths
}

// ReadPack returns the content and the entries of a pack whose table is intact.
func ReadPack(t require.TestingT, path string) ([]byte, []pack.Entry) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	summary, err := pack.Summarize(content)
	require.NoError(t, err)
	entries, err := summary.ReadTable(content)
	require.NoError(t, err)
	return content, entries
}

// CorruptObject overwrites each copy in a backup of an object with at most pack.ChunkSize bytes.
func CorruptObject(t require.TestingT, directory string, digest object.Digest) {
	copyCount := 0
	for _, path := range ListPacks(t, directory) {
		content, entries := ReadPack(t, path)
		for _, entry := range entries {
			if entry.Digest == digest {
				clear(content[entry.Offset:][:entry.StoredSize])
				require.NoError(t, os.WriteFile(path, content, 0o600))
				copyCount++
			}
		}
	}
	require.Positive(t, copyCount, "the backup lacks object %s", digest)
}
