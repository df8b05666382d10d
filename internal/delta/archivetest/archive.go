package archivetest

import (
	"archive/tar"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// BuildXZ returns the output of xz with the given arguments for plain.
func BuildXZ(t testing.TB, plain []byte, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "xz"), append([]string{"--threads=1"}, arguments...)...)
	command.Stdin = bytes.NewReader(plain)
	compressed, err := command.Output()
	require.NoError(t, err)
	return compressed
}

// ReadExecutable returns a program of the tests of package delta: amd64.base, amd64.target, arm64.base or arm64.target.
func ReadExecutable(t testing.TB, name string) []byte {
	t.Helper()
	directory, err := os.Getwd()
	require.NoError(t, err)
	internalPath := directory[:strings.LastIndex(directory, "/internal/")] + "/internal"
	content, err := os.ReadFile(filepath.Join(internalPath, "delta", "testdata", name))
	require.NoError(t, err)
	return content
}

// BuildTar returns a tar file of members.
func BuildTar(t testing.TB, members ...[]byte) []byte {
	t.Helper()
	var output bytes.Buffer
	archive := tar.NewWriter(&output)
	for _, member := range members {
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: "member", Size: int64(len(member))}))
		_, err := archive.Write(member)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return output.Bytes()
}

// BuildPackage returns a tar file of text and the arm64 program of version, which is "base" or "target".
func BuildPackage(t testing.TB, version string, text []byte) []byte {
	t.Helper()
	return BuildTar(t, text, ReadExecutable(t, "arm64."+version))
}
