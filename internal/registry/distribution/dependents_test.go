package distribution_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestReferrerStaysUntilItsGeneratedSubjectIsDeleted(t *testing.T) {
	f, staging, source := newFixture(t, 1), startFixture(t, 1), "rootfs:"+t.TempDir()
	staging.pushNatively(source, "app:v1")
	f.pushNatively(source, "app:v1")
	subject := staging.pullManifest("app", "v1")
	referrer := f.buildReferrer(subject, "application/sbom", "")
	f.pushImage("app", "sbom", referrer)
	f.sendRequest(http.MethodDelete, "/v2/app/manifests/sbom", nil).requireStatus(http.StatusAccepted)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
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
