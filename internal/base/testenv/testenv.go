// Package testenv states what a test needs from its machine, builds and runs programs, and generates test data.
package testenv

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/immutable"
)

// RequireRoot skips the test unless it runs as root. When CI=true it fails instead.
func RequireRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		skipOutsideCI(t, "this test needs root")
	}
}

// RequireProgram returns the path of a program, or skips the test if it is not on PATH. When CI=true it
// fails instead.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		skipOutsideCI(t, "this test needs the program "+name)
	}
	return path
}

func skipOutsideCI(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}

// testsWithImmutableFiles keeps a test that runs thousands of commands from walking its directories once for each.
var testsWithImmutableFiles sync.Map

// AllowImmutableFiles lets t remove its temporary directories although a robot has made files in them immutable.
// Call it before the robot starts.
func AllowImmutableFiles(t testing.TB) {
	if _, isRegistered := testsWithImmutableFiles.LoadOrStore(t.Name(), true); isRegistered {
		return
	}
	root := filepath.Dir(t.TempDir())
	t.Cleanup(func() {
		testsWithImmutableFiles.Delete(t.Name())
		require.NoError(t, immutable.ClearTree(root))
	})
}

// BuildWisp returns the path of a wisp binary built from the working tree. It calls AllowImmutableFiles.
func BuildWisp(t testing.TB) string {
	t.Helper()
	AllowImmutableFiles(t)
	path, err := buildWispOnce()
	require.NoError(t, err)
	return path
}

// buildWispOnce writes bin/test/wisp, which all test processes share. The go command leaves an up-to-date
// binary in place, so only the first process links.
var buildWispOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("locate the module: %w", err)
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	path := filepath.Join(moduleDirectory, "bin", "test", "wisp")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	build := exec.Command("go", "build", "-o", path, "./cmd/wisp")
	build.Dir, build.Env = moduleDirectory, append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build wisp: %w\n%s", err, output)
	}
	return path, nil
})
