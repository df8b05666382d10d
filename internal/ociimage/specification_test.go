package ociimage

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestLayoutWithUntaggedDescriptors(t *testing.T) {
	t.Parallel()
	layout := ocitest.NewLayout(t, t.TempDir())
	openLayout := func(descriptors ...v1.Descriptor) (*Source, error) {
		index, err := json.Marshal(v1.Index{Manifests: descriptors})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(layout.Directory, v1.ImageIndexFile), index, 0o600))
		return Open(t.Context(), "oci:"+layout.Directory, "")
	}
	tagged, untagged := layout.AddImage("amd64"), layout.AddImage("arm64")
	tagged.Annotations = map[string]string{v1.AnnotationRefName: "latest"}
	artifact := layout.AddBlob(v1.MediaTypeImageManifest, []byte(`{"schemaVersion":2,"artifactType":"application/signature"}`))

	source, err := openLayout(tagged, artifact, layout.AddBlob("application/xml", []byte("<component/>")))
	require.NoError(t, err)
	require.Len(t, source.Images, 1)

	source, err = openLayout(layout.AddImage("amd64"), untagged)
	require.NoError(t, err)
	require.Len(t, source.Images, 2)

	_, err = openLayout(untagged, tagged)
	require.ErrorContains(t, err, `append ":latest"`)
}
