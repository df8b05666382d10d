package distribution

import (
	"testing"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
)

func FuzzParseDocument(f *testing.F) {
	descriptor := `{"digest":"` + digest.FromString("").String() + `"}`
	f.Add([]byte(`{"schemaVersion":2,"manifests":[`+descriptor+`],"subject":`+descriptor+`}`), v1.MediaTypeImageIndex)
	f.Add([]byte(`{"schemaVersion":2,"config":{"digest":"sha256:../x"}}`), v1.MediaTypeImageManifest)
	f.Fuzz(func(t *testing.T, content []byte, contentType string) {
		parsed, err := parseDocument(content, contentType, digest.Canonical)
		if err != nil {
			require.Equal(t, ocihttp.ManifestInvalid, ocihttp.GetCode(err))
			return
		}
		for _, child := range parsed.listChildren() {
			require.Equal(t, child.Digest, getKeyDigest(parsed.getChildKey(child)))
		}
	})
}
