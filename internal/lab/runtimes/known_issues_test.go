package runtimes_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueAttributesOfAnotherStorageDriverAreNotVerified(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	e := f.startDocker(`{"deprecated-key-path": "`+f.directory+`/key.json", "storage-driver": "vfs"}`, "--net", "--mount")
	importer := e.newImporter(e.socketPath)
	require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
	for _, path := range strings.Fields(e.runProgram("sh", "-c", "ls $PWD/docker/vfs/dir/*/a/mode")) {
		require.NoError(t, os.Chmod(path, 0))
	}

	repairedCount, err := importer.VerifyImages(t.Context())
	testenv.ExpectFailure(t, err != nil || repairedCount == 1, "a file with another mode passes the verification")
}
