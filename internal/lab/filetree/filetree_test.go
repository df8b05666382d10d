package filetree

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// createTree builds a fixed tree, applies the shell command change, and resets all modification times.
func createTree(t *testing.T, change string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", "echo 1 >a; ln a b; echo 1 >c; ln -s a d; "+change+"; touch -h -d @1000 . *")
	command.Dir = t.TempDir()
	require.NoError(t, command.Run())
	return command.Dir
}

func compareWithOriginal(t *testing.T, directory string) error {
	t.Helper()
	expected, err := Read(createTree(t, "true"))
	require.NoError(t, err)
	actual, err := Read(directory)
	require.NoError(t, err)
	return Compare(expected, actual)
}

func TestCompareDetectsEachDifference(t *testing.T) {
	t.Parallel()
	require.NoError(t, compareWithOriginal(t, createTree(t, "true")))
	for change, expected := range map[string]string{
		"echo 2 >c":    `"c": expected`,
		"chmod u+s c":  `"c": expected`,
		"rm b; cp a b": `"b": expected`,
		"ln -sf b d":   `"d": expected`,
		"rm c":         `"c": missing`,
		"mkfifo e":     `"e": unexpected`,
	} {
		require.ErrorContains(t, compareWithOriginal(t, createTree(t, change)), "1 paths differ:\n"+expected, change)
	}

	directory := createTree(t, "true")
	require.NoError(t, unix.Setxattr(filepath.Join(directory, "c"), "user.name", []byte("value"), 0))
	require.ErrorContains(t, compareWithOriginal(t, directory), "user.name")

	directory = createTree(t, "true")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "c"), []byte("1\n"), 0o600))
	require.ErrorContains(t, compareWithOriginal(t, directory), `"c": expected`, "only the modification time differs")
}
