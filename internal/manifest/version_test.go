package manifest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// newVersion returns a version in which the root digest of each platform is the digest of its name.
func newVersion(platforms ...string) *manifest.Version {
	version := &manifest.Version{Attachments: []manifest.Attachment{{Name: "index", Object: object.ComputeInfo([]byte("{}"))}}}
	for _, platform := range platforms {
		version.Platforms = append(version.Platforms, manifest.PlatformManifest{Platform: platform, Manifest: object.ComputeDigest([]byte(platform))})
	}
	return version
}

func TestVersionEncodingIsCanonical(t *testing.T) {
	t.Parallel()
	store := &object.MemoryStore{}
	digest, err := manifest.StoreVersion(t.Context(), store, newVersion("linux/arm64", "linux/amd64"))
	require.NoError(t, err)
	actual, err := manifest.LoadVersion(t.Context(), store, digest)
	require.NoError(t, err)
	require.Equal(t, newVersion("linux/amd64", "linux/arm64"), actual)

	for _, platforms := range [][]string{{}, {"linux"}, {"linux/"}, {"linux/amd64\n"}, {"linux/amd64", "linux/amd64"}} {
		_, err := newVersion(platforms...).Encode()
		require.ErrorIs(t, err, manifest.ErrInvalid, "platforms %q", platforms)
	}
}

func TestSelectPlatform(t *testing.T) {
	t.Parallel()
	version := newVersion("linux/amd64/v3", "linux/amd64", "linux/arm/v7", "linux/arm/v6", "linux/arm64/v8")
	for requested, expected := range map[string]string{
		"linux/amd64": "linux/amd64", "linux/amd64/v3": "linux/amd64/v3", "linux/amd64/v2": "linux/amd64",
		"linux/arm64": "linux/arm64/v8", "linux/arm": "linux/arm/v7", "linux/amd64/v4": "linux/amd64/v3", "linux/arm/v8": "linux/arm/v7",
	} {
		actual, err := version.SelectPlatform(requested)
		require.NoError(t, err)
		require.Equal(t, object.ComputeDigest([]byte(expected)), actual, requested)
	}
	for _, requested := range []string{"linux/riscv64", "linux/arm/v5", "linux", ""} {
		_, err := version.SelectPlatform(requested)
		require.ErrorIs(t, err, manifest.ErrPlatformNotFound)
		require.ErrorContains(t, err, "linux/arm64/v8")
	}

	_, err := newVersion("linux/amd64/v4", "linux/arm64").SelectPlatform("linux/amd64")
	require.ErrorIs(t, err, manifest.ErrPlatformNotFound)
}

func FuzzDecodeVersion(f *testing.F) {
	seed, err := newVersion("linux/amd64", "linux/arm64/v8").Encode()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		version, err := manifest.DecodeVersion(data)
		if err != nil {
			require.ErrorIs(t, err, manifest.ErrInvalid)
			return
		}
		actual, err := version.Encode()
		require.NoError(t, err)
		require.Equal(t, data, actual)
	})
}
