package rootfs_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestKnownIssueQuarantineByTheAccessVerifierMarksNoOtherMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("file"))
	runningMount := f.mountImage(t, rootfs.MountOptions{})
	require.Equal(t, "file", readText(t, runningMount, "file"))
	verifyingMount := f.mountOnAccess(t)

	f.corruptFile(t, "file")
	f.forgetFingerprints(t)
	require.Error(t, (<-startRead(t, filepath.Join(verifyingMount, "file"))).err)
	require.NoFileExists(t, f.store.GetObjectPath(object.ComputeDigest([]byte("file"))))
	require.NotEqual(t, "file", readText(t, runningMount, "file"))
	testenv.ExpectFailure(t, f.countDamagedInstances(t) > 0, "the mount that reads the corrupt file is not reported")
}
