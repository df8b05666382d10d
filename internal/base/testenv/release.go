package testenv

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// BuildRelease1 returns the path of the wisp binary of release 1: WISP_RELEASE_1, or one built from the Git history.
// Without that history it skips the test. When CI=true it fails instead.
func BuildRelease1(t testing.TB) string { return buildRelease(t, "1", "581ed7f") }

// BuildRelease2 is BuildRelease1 for release 2 and WISP_RELEASE_2.
func BuildRelease2(t testing.TB) string { return buildRelease(t, "2", "2eab043") }

// BuildRelease3 is BuildRelease1 for release 3 and WISP_RELEASE_3. It may run beside this build.
func BuildRelease3(t testing.TB) string { return buildRelease(t, "3", "920a26f") }

// BuildRelease4 is BuildRelease3 for release 4 and WISP_RELEASE_4.
func BuildRelease4(t testing.TB) string { return buildRelease(t, "4", "0ce7f3de") }

func buildRelease(t testing.TB, number, commit string) string {
	t.Helper()
	directory := filepath.Dir(BuildWisp(t))
	path := cmp.Or(os.Getenv("WISP_RELEASE_"+number), filepath.Join(directory, "wisp-release-"+number))
	lock := flock.New(filepath.Join(directory, "wisp-release-"+number+".lock"))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	if _, err := os.Stat(path); err == nil {
		return path
	}

	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	if exec.CommandContext(t.Context(), RequireProgram(t, "git"), "-C", filepath.Join(directory, "../.."), "archive", "-o", archive, commit).Run() != nil {
		skipOutsideCI(t, "this test needs the Git history with commit "+commit)
	}

	for _, arguments := range [][]string{{"tar", "-xf", archive}, {"go", "build", "-trimpath", "-o", path, "./cmd/wisp"}} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir, command.Env = source, append(os.Environ(), "CGO_ENABLED=0")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return path
}
