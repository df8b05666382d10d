package datadirectory_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// Applications of release 4 read the files as any user, so a narrower default would stop them at the upgrade.
func TestKnownIssuePublishedFilesAreReadableByEveryUser(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.publishMap("first")
	info, err := os.Stat(f.Path)
	require.NoError(t, err)
	testenv.ExpectFailure(t, info.Mode().Perm()&0o007 == 0, "mode of the directory:", info.Mode())
}
