package distribution_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
)

func TestSeenLayerIsNotUnpackedAgain(t *testing.T) {
	f := newFixture(t, 3)
	seen, other := f.buildSimpleImage(1), f.buildSimpleImage(2)
	f.pushImage("app", "seen", seen)
	f.pushImage("app", "other", other)
	require.NoError(t, distribution.CopyListing(t.Context(), f.Nodes[0].Metadata, other.children[0].Digest, seen.children[0].Digest))
	// Only an import that uses the cached listing yields the other layer's file.
	f.pushImage("app", "reused", f.buildImage("riscv64", f.buildLayer("file", 1)))
	require.Equal(t, map[string]string{"file": generateText(2)}, f.readFiles("app:reused", "riscv64"))
}

func TestLayerLargerThanScanQueue(t *testing.T) {
	f, data := newFixture(t, 1), make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	archive := ocitest.BuildArchive(t, ocitest.NewFile("weights", string(data)))
	image := f.buildImage("amd64", ocitest.Layer{Archive: archive, Blob: archive, MediaType: v1.MediaTypeImageLayer})
	f.pushImage("app", "latest", image)
	f.collectGarbage()
	require.Less(t, f.getStoredSize(), int64(49<<20))
	f.requireTagged("app", "latest", image)
	require.True(t, string(data) == f.readFiles("app:latest", "amd64")["weights"])
}

func TestDownloadContinuesAcrossConversion(t *testing.T) {
	f := newFixture(t, 1)
	var members []ocitest.Member
	for seed := range uint64(40) {
		members = append(members, ocitest.NewFile("file", generateText(seed)))
	}
	image := f.buildImage("amd64", ocitest.BuildLayer(t, members...))
	f.pushImage("app", "latest", image)
	service := distribution.NewService(distribution.Config{Metadata: f.Nodes[0].Metadata, Packs: f.Nodes[0].Packs})
	defer service.Close()
	download, err := service.OpenBlob(t.Context(), image.children[0].Digest)
	require.NoError(t, err)
	defer download.Close()
	verifier := image.children[0].Digest.Verifier()
	_, err = io.CopyN(verifier, download, 1000)
	require.NoError(t, err)

	require.Greater(t, f.collectGarbage().FreedBytes, int64(2<<20))
	_, err = io.Copy(verifier, download)
	require.NoError(t, err)
	require.True(t, verifier.Verified())
}

func TestRetentionKeepsReferrersWithTheirSubject(t *testing.T) {
	f := newFixture(t, 1)
	index := f.buildIndex(f.buildSimpleImage(1))
	signature := f.buildReferrer(index.children[0], "application/signature", "")
	f.pushImage("app", "latest", index)
	f.pushImage("app", "", signature)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	f.collectGarbage()
	f.requireTagged("app", "latest", index)
	f.requirePullable("app", signature)

	f.sendRequest(http.MethodDelete, "/v2/app/manifests/latest", nil).requireStatus(http.StatusAccepted)
	for _, expired := range []content{index, index.children[0], signature} {
		f.collectGarbage()
		f.sendRequest(http.MethodGet, expired.getPath("app"), nil).requireStatus(http.StatusNotFound)
	}
}
