package testenv

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// GenerateContent returns size incompressible bytes that seed determines.
func GenerateContent[Seed int | string](seed Seed, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(content) // It never fails.
	return content
}

// RunCommand requires that command succeeds, and returns its standard output and standard error.
func RunCommand(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return string(output)
}

// WaitUntil fails the test unless condition holds within a minute.
func WaitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 5*time.Millisecond)
}

// UnmountWhenIdle repeats unmount while mountPoint is busy. A child of a parallel test keeps the files that were open
// at its fork until its exec.
func UnmountWhenIdle(t testing.TB, unmount func(mountPoint string) error, mountPoint string) {
	t.Helper()
	var err error
	WaitUntil(t, func() bool {
		err = unmount(mountPoint)
		return !errors.Is(err, syscall.EBUSY)
	})
	require.NoError(t, err)
}
