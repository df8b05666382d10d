package datadirectory_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueCorruptFilesStayPublishedOnAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	const content = "the map of the first floor"
	filesystem := testenv.CreateLoopFilesystem(t, "8M")
	f := newFixture(t, filesystem.MountPoint+"/maps")
	f.publishMap(content)
	path := filepath.Join(f.Path, "current/floor/map")
	testenv.CorruptFiles(t, path)
	filesystem.MakeReadOnly()

	f.RequestVerification()
	require.Error(t, f.Maintain(t.Context(), f.store, time.Now()))
	require.Contains(t, f.ListFailures(t.Context())[f.Reference.String()], "damaged")
	actual, err := os.ReadFile(path)
	testenv.ExpectFailure(t, err != nil || string(actual) == content, "an application reads the corrupt file")
}

func TestKnownIssueRollbackByTheRegistryNeedsSpaceForACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	previousTree := f.publishMap("first")
	f.publishMap("second")
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now().Add(time.Hour)))

	_, err := os.Stat(previousTree)
	testenv.ExpectFailure(t, err == nil, "a rollback has to write the previous version's copy again")
}
