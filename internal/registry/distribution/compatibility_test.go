package distribution_test

import (
	"archive/tar"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/types"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
)

func TestArtifactCannotReplaceImage(t *testing.T) {
	f := newFixture(t, 1)
	image, tag := f.buildSimpleImage(1), f.parseReference("app:stable")
	f.pushImage("app", "stable", image)
	for _, artifact := range []content{f.buildImage("", f.buildLayer("file", 2)), f.buildReferrer(image, "application/signature", "")} {
		f.pushImage("app", "artifact", artifact)
		f.putManifest("app", "stable", artifact).requireError(ocihttp.Conflict, "robots cannot run")
		source := f.parseReference("app:artifact")
		_, err := client.Call(t.Context(), f.admin, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: source, Target: tag})
		require.ErrorContains(t, err, "robots cannot run")
		change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: tag, Source: source}
		_, err = f.Nodes[0].Metadata.Tags.ChangeRollout(t.Context(), change, nil)
		require.ErrorContains(t, err, "robots cannot run")
		f.requireTagged("app", "stable", image)
	}
	f.sendRequest(http.MethodDelete, "/v2/app/manifests/stable", nil).requireStatus(http.StatusAccepted)
	f.setTag("app:artifact", "app:stable")
}

func TestChildOutlivesRetentionUntilItsIndexIsPushed(t *testing.T) {
	f := newFixture(t, 1)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	index := f.buildIndex(f.buildImage("amd64", f.buildLayer("file", 1)))
	f.pushChildren("app", index)
	f.collectGarbage()
	f.putManifest("app", "latest", index).requireStatus(http.StatusCreated)
	f.collectGarbage()
	f.requireTagged("app", "latest", index)
	require.Equal(t, map[string]string{"file": generateText(1)}, f.readFiles("app:latest", "amd64"))
}

func TestBuildKitCacheIndexListsBlobs(t *testing.T) {
	f := newFixture(t, 1)
	cache := f.buildIndex(newContent(v1.MediaTypeImageLayerGzip, f.buildLayer("file", 1).Blob),
		newContent("application/vnd.buildkit.cacheconfig.v0", []byte(`{"layers":[]}`)))
	f.pushImage("app", "cache", cache)
	f.collectGarbage()
	f.requireTagged("app", "cache", cache)
}

func TestDockerImageWithEmptyLayersAndAttestation(t *testing.T) {
	f := newFixture(t, 1)
	original := f.buildImage("amd64", ocitest.BuildLayer(t), f.buildLayer("file", 1), ocitest.BuildLayer(t), ocitest.Layer{MediaType: v1.MediaTypeImageLayer})
	converter := strings.NewReplacer(v1.MediaTypeImageManifest, string(types.DockerManifestSchema2),
		v1.MediaTypeImageConfig, string(types.DockerConfigJSON), v1.MediaTypeImageLayerGzip, string(types.DockerLayer))
	image := newContent(string(types.DockerManifestSchema2), []byte(converter.Replace(string(original.data))), original.children...)
	attestation := f.buildManifest(v1.Manifest{}, newContent(v1.MediaTypeImageConfig, []byte(`{"architecture":"unknown","os":"unknown"}`)),
		newContent("application/vnd.in-toto+json", []byte("{}")))
	attestation.Platform = &v1.Platform{OS: "unknown", Architecture: "unknown"}
	for tag, pushed := range map[string]content{"image": image, "index": f.buildIndex(attestation, image)} {
		f.pushImage("app", tag, pushed)
		f.collectGarbage()
		f.requireTagged("app", tag, pushed)
		require.Equal(t, map[string]string{"file": generateText(1)}, f.readFiles("app:"+tag, "amd64"))
	}
}

func TestRestoreKeepsPushedImages(t *testing.T) {
	f, directory := newFixture(t, 1), backup.OpenDirectory(t.TempDir())
	base := f.buildLayer("base", 1)
	converted, original := f.buildIndex(f.buildImage("amd64", base)), f.buildSimpleImage(2)
	signature := f.buildReferrer(converted, "application/signature", "")
	f.pushImage("app", "converted", converted)
	f.pushImage("app", "", signature)
	f.collectGarbage()
	f.pushImage("app", "original", original)
	f.createSnapshot(directory)
	f.restoreBackup(directory)

	// A backup has no cached listings, so this push unpacks the recipe of base.
	f.pushImage("app", "derived", f.buildImage("amd64", base, f.buildLayer("file", 3)))
	for range 2 {
		f.requireTagged("app", "converted", converted)
		f.requireTagged("app", "original", original)
		f.requirePullable("app", signature)
		require.Contains(t, string(f.sendRequest(http.MethodGet, "/v2/app/referrers/"+converted.Digest.String(), nil).body), signature.Digest.String())
		require.Equal(t, map[string]string{"base": generateText(1), "file": generateText(3)}, f.readFiles("app:derived", "amd64"))
		f.collectGarbage()
	}
}

func TestExportOfRelease2IsReplacedIfItHasADefaultACL(t *testing.T) {
	f := newFixture(t, 1)
	source := f.pushNatively(ocitest.BuildSource(t, f.buildLayer("file", 1)), "app:source")
	former := f.pullManifest("app", "source")
	for xattr, isReplaced := range map[string]bool{"user.other": false, "system.posix_acl_default": true} {
		directory := tar.Header{Name: "data", Typeflag: tar.TypeDir, PAXRecords: map[string]string{"SCHILY.xattr." + xattr: "value"}}
		target := f.pushNatively(ocitest.BuildSource(t, ocitest.BuildLayer(t, ocitest.Member{Header: directory})), "app:target")
		require.NoError(t, distribution.ForgeFormerExport(t.Context(), f.Nodes[0].Metadata, source.Digest, target.Digest))
		require.Equal(t, isReplaced, f.pullManifest("app", "target").Digest != former.Digest, xattr)

		f.setTag("app:target", xattr+":latest")
		reader := f.limitToken(protocol.ScopePull, xattr)
		reader.pullManifest(xattr, "latest")
		reader.requirePullable(xattr, former)
	}
}

func TestUnusualLayersAreStored(t *testing.T) {
	f := newFixture(t, 1)
	padded, nydus := f.buildLayer("file", 1), ocitest.Layer{MediaType: "application/vnd.oci.image.layer.nydus.blob.v1", Blob: []byte(generateText(2))}
	padded.Blob, nydus.Archive = append(padded.Blob, make([]byte, 1000)...), nydus.Blob
	for tag, layer := range map[string]ocitest.Layer{"padded": padded, "nydus": nydus} {
		image := f.buildImage("amd64", layer)
		f.pushImage("app", tag, image)
		f.collectGarbage()
		f.requireTagged("app", tag, image)
	}
	require.Equal(t, map[string]string{"file": generateText(1)}, f.readFiles("app:padded", "amd64"))
}
