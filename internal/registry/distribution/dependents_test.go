package distribution_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestReferrerStaysUntilItsGeneratedSubjectIsDeleted(t *testing.T) {
	f, staging, source := newFixture(t, 1), startFixture(t, 1), "rootfs:"+t.TempDir()
	staging.pushNatively(source, "app:v1")
	f.pushNatively(source, "app:v1")
	subject := staging.pullManifest("app", "v1")
	referrer := f.pushUnretainedReferrer(subject)
	require.Empty(t, f.collectGarbage().DeletedVersions)
	require.Equal(t, subject.Digest, f.pullManifest("app", "v1").Digest)

	// Another version without a manifest does not keep the referrer of a subject that is known to be gone.
	otherDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(otherDirectory, "file"), nil, 0o600))
	f.pushNatively("rootfs:"+otherDirectory, "app:v1")
	f.collectGarbage()
	f.collectGarbage()
	f.sendRequest(http.MethodGet, referrer.getPath("app"), nil).requireStatus(http.StatusNotFound)
}

func TestReferrerStaysWithSubjectThatIsPushedAgain(t *testing.T) {
	for _, layerCount := range []int{1, 2} {
		t.Run(strconv.Itoa(layerCount), func(t *testing.T) {
			f := newFixture(t, 1)
			layer := f.buildLayer("file", 1)
			source := ocitest.BuildSource(t, layer)
			f.pushNatively(source, "app:v1")
			subject := f.pullManifest("app", "v1")
			referrer := f.pushUnretainedReferrer(subject)
			f.pushNatively(ocitest.BuildSource(t, f.buildLayer("file", 2)), "app:v1")
			require.Len(t, f.collectGarbage().DeletedVersions, 1)

			if layerCount == 2 {
				source = ocitest.BuildSource(t, layer, layer)
			}
			f.pushNatively(source, "app:v2")
			for range 2 {
				require.Empty(t, f.collectGarbage().DeletedVersions)
			}
			require.Equal(t, subject.Digest, f.pullManifest("app", "v2").Digest)
			f.sendRequest(http.MethodGet, referrer.getPath("app"), nil).requireStatus(http.StatusOK)
		})
	}
}

// pushUnretainedReferrer pushes a referrer that no tag, pin or retention policy keeps.
func (f fixture) pushUnretainedReferrer(subject content) content {
	referrer := f.buildReferrer(subject, "application/sbom", "")
	f.pushImage("app", "sbom", referrer)
	f.sendRequest(http.MethodDelete, "/v2/app/manifests/sbom", nil).requireStatus(http.StatusAccepted)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	return referrer
}
