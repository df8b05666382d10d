package ingest_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestLimitedTokenMustUploadTheFilesOfOtherRepositories(t *testing.T) {
	t.Parallel()
	cluster, directory, content := servertest.Start(t, 1), t.TempDir(), make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "secret"), content, 0o600))
	source, err := ociimage.Open(t.Context(), "rootfs:"+directory, "")
	require.NoError(t, err)
	defer source.Close()
	newClient := func(pattern string) *client.Client {
		return cluster.NewClient(cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: []string{pattern}}))
	}
	pushImage := func(registry *client.Client, repository string) push.Result {
		result, err := push.PublishImages(t.Context(), registry, source.Images, protocol.Reference{Repository: repository, Tag: "stable"}, push.Options{})
		require.NoError(t, err)
		return result
	}
	version, builder := pushImage(newClient("other/*"), "other/app").Digest, newClient("acme/*")

	digests := protocol.DigestList{Digests: []object.Digest{object.ComputeDigest(content), version}}
	require.Equal(t, digests, servertest.CallRoute(t, builder, protocol.FindMissing, protocol.MissingRequest{Digests: digests.Digests}))
	commit := protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: protocol.Reference{Repository: "acme/app", Tag: "copy"}, Version: version}
	require.Equal(t, []object.Digest{version}, servertest.CallRoute(t, builder, protocol.CommitVersion, commit).Missing, "the response names no child of the version")

	require.Greater(t, pushImage(builder, "acme/app").UploadedBytes, int64(len(content)))
	successor := newClient("acme/*")
	require.Zero(t, pushImage(successor, "acme/second").UploadedBytes)

	members := map[string]protocol.Reference{"app": {Repository: "acme/app", Tag: "stable"}}
	commit.Version = servertest.CallRoute(t, successor, protocol.BuildRelease, protocol.ReleaseRequest{Members: members})
	require.Empty(t, servertest.CallRoute(t, successor, protocol.CommitVersion, commit).Missing)
}
