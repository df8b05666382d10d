package treediff_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/treediff"
)

var modTime = time.Unix(1_700_000_000, 0)

// createTree creates the equal files "a" and "b", calls modify with the path of "b" and resets the mtimes.
func createTree(t *testing.T, modify func(path string) error) string {
	directory := t.TempDir()
	for _, name := range []string{"a", "b"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("one"), 0o600))
	}
	require.NoError(t, modify(filepath.Join(directory, "b")))
	paths, err := filepath.Glob(directory + "/*")
	require.NoError(t, err)
	for _, path := range append(paths, directory) {
		require.NoError(t, os.Chtimes(path, modTime, modTime))
	}
	return directory
}

func keepFile(string) error { return nil }

func TestCompareDirectoriesReportsEachDifference(t *testing.T) {
	t.Parallel()
	for name, modify := range map[string]func(string) error{
		"content": func(path string) error { return os.WriteFile(path, []byte("two"), 0o600) },
		"mode":    func(path string) error { return os.Chmod(path, 0o700) },
		"xattr":   func(path string) error { return unix.Setxattr(path, "user.name", nil, 0) },
		"removal": os.Remove,
		"hardlink": func(path string) error {
			return errors.Join(os.Remove(path), os.Link(filepath.Join(filepath.Dir(path), "a"), path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			original, modified := createTree(t, keepFile), createTree(t, modify)
			for _, pair := range [][2]string{{original, modified}, {modified, original}} {
				differences, err := treediff.CompareDirectories(pair[0], pair[1])
				require.NoError(t, err)
				require.Contains(t, strings.Join(differences, "\n"), `"b": `)
			}
		})
	}
}

func TestCompareDirectoriesComparesNanoseconds(t *testing.T) {
	t.Parallel()
	expected, actual := createTree(t, keepFile), createTree(t, keepFile)
	differences, err := treediff.CompareDirectories(expected, actual)
	require.NoError(t, err)
	require.Empty(t, differences)

	require.NoError(t, os.Chtimes(actual, modTime, modTime.Add(time.Nanosecond)))
	differences, err = treediff.CompareDirectories(expected, actual)
	require.NoError(t, err)
	require.Len(t, differences, 1)
}
