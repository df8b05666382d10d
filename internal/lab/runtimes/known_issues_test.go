package runtimes_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueXattrThatAnExportOmitsIsNotVerified(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	e := f.startDocker(`{"deprecated-key-path": "`+f.directory+`/key.json", "storage-driver": "vfs"}`, "--net", "--mount")
	importer := e.newImporter(e.socketPath)
	require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
	for _, path := range strings.Fields(e.runProgram("sh", "-c", "ls $PWD/docker/vfs/dir/*/a/label")) {
		require.NoError(t, unix.Setxattr(path, "user.label", []byte("x"), 0))
	}

	repairedCount, err := importer.VerifyImages(t.Context())
	testenv.ExpectFailure(t, err != nil || repairedCount == 1, "a file with another xattr passes the verification")
}
