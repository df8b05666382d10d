package testenv

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// RenderPage loads a loopback URL in headless Chromium and returns the resulting document.
func RenderPage(t testing.TB, url string, flags ...string) string {
	t.Helper()
	// Helper processes may write to the profile after Chromium exits, which would fail the cleanup of t.TempDir.
	profileDirectory, err := os.MkdirTemp("", "wisp-chromium-")
	require.NoError(t, err)
	defer os.RemoveAll(profileDirectory)
	flags = append(flags, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir="+profileDirectory, "--dump-dom")
	if os.Geteuid() == 0 {
		flags = append(flags, "--no-sandbox")
	}
	var standardError strings.Builder
	browser := exec.CommandContext(t.Context(), RequireProgram(t, "chromium"), append(flags, url)...)
	browser.Stderr = &standardError
	document, err := browser.Output()
	require.NoError(t, err, standardError.String())
	return string(document)
}
