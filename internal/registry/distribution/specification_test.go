package distribution_test

import (
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
)

func TestReferrerOutlivesRetentionUntilItsSubjectIsPushed(t *testing.T) {
	f := newFixture(t, 1)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	image := f.buildSimpleImage(1)
	signature, orphan := f.buildReferrer(image, "application/signature", ""), f.buildReferrer(f.buildSimpleImage(2), "application/signature", "")
	f.pushImage("app", "", signature)
	f.pushImage("app", "", orphan)
	f.collectGarbage()
	f.pushImage("app", "latest", image)
	require.NoError(t, distribution.ExpirePins(t.Context(), f.Nodes[0].Metadata))
	f.collectGarbage()

	require.Contains(t, string(f.sendRequest(http.MethodGet, "/v2/app/referrers/"+image.Digest.String(), nil).body), signature.Digest.String())
	f.requirePullable("app", signature)
	f.sendRequest(http.MethodGet, orphan.getPath("app"), nil).requireError(ocihttp.ManifestUnknown, "")
}

func TestUnsupportedConfigIsStoredWithWarning(t *testing.T) {
	f := newFixture(t, 1)
	layer := f.buildLayer("file", 1)
	for expectedText, modify := range map[string]func(*v1.Image){
		"rootfs type": func(config *v1.Image) { config.RootFS.Type = "layers+base" },
		"sha512":      func(config *v1.Image) { config.RootFS.DiffIDs[0] = digest.SHA512.FromBytes(layer.Archive) },
		"platform":    func(config *v1.Image) { config.OS, config.Architecture = "", strings.Repeat("\U0001F916", 1000) },
	} {
		f.runSubtest(expectedText, func(f fixture) {
			config := v1.Image{
				Platform: v1.Platform{OS: "linux", Architecture: "amd64"},
				RootFS:   v1.RootFS{Type: "layers", DiffIDs: []digest.Digest{digest.FromBytes(layer.Archive)}},
			}
			modify(&config)
			image := f.buildManifest(v1.Manifest{}, newContent(v1.MediaTypeImageConfig, f.encodeJSON(config)), newContent(layer.MediaType, layer.Blob))
			f.pushChildren("app", image)
			warning := f.putManifest("app", "", image).requireStatus(http.StatusCreated).header.Get("Warning")
			require.Contains(f.t, warning, expectedText)
			require.LessOrEqual(f.t, len(warning), 4096)
			f.requirePullable("app", image)
		})
	}
}

func TestUploadLocationContainsUUID(t *testing.T) {
	require.NoError(t, uuid.Validate(path.Base(newFixture(t, 1).startUpload("app"))))
}

func TestInvalidTagIsUnknownManifest(t *testing.T) {
	f := newFixture(t, 1)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		f.sendRequest(method, "/v2/app/manifests/-tag", nil).requireError(ocihttp.ManifestUnknown, "")
	}
}

func TestMountWithMalformedDigestStartsAnUpload(t *testing.T) {
	f := newFixture(t, 1)
	for _, malformed := range []string{"", "sha256:malformed", "unregistered:0123"} {
		location := f.sendRequest(http.MethodPost, "/v2/app/blobs/uploads/?from=other&mount="+malformed, nil).requireStatus(http.StatusAccepted).header.Get("Location")
		f.sendRequest(http.MethodGet, location, nil).requireStatus(http.StatusNoContent)
	}
}
