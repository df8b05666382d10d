package ingest_test

import (
	"strings"
	"testing"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// releaseFixture is a registry with the image robot/member:latest.
type releaseFixture struct {
	*servertest.Cluster
	t *testing.T
}

var memberTag = protocol.Reference{Repository: "robot/member", Tag: "latest"}

func newReleaseFixture(t *testing.T) releaseFixture {
	t.Parallel()
	f := releaseFixture{servertest.Start(t, 1), t}
	f.pushMember("arm64")
	return f
}

func (f releaseFixture) newLimitedClient() *client.Client {
	return f.NewClient(f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: []string{"robot/*"}}))
}

// pushMember pushes an image whose file has several chunks.
func (f releaseFixture) pushMember(architectures ...string) {
	layout, layer := ocitest.NewLayout(f.t, f.t.TempDir()), ocitest.BuildLayer(f.t, ocitest.NewFile("file", strings.Repeat("content", 800_000)))
	var images []v1.Descriptor
	for _, architecture := range architectures {
		images = append(images, layout.AddImage(architecture, layer))
	}
	source, err := ociimage.Open(f.t.Context(), layout.AddTag("latest", layout.AddIndex(images...)), "")
	require.NoError(f.t, err)
	defer source.Close()
	_, err = push.PublishImages(f.t.Context(), f.NewClient(f.AdminToken), source.Images, memberTag, push.Options{})
	require.NoError(f.t, err)
}

func (f releaseFixture) buildRelease(registry *client.Client, target protocol.Reference) protocol.CommitRequest {
	version := servertest.CallRoute(f.t, registry, protocol.BuildRelease, protocol.ReleaseRequest{Members: map[string]protocol.Reference{"member": memberTag}})
	return protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: target, Version: version, Members: []protocol.Reference{memberTag}}
}

func (f releaseFixture) requireCommit(registry *client.Client, commit protocol.CommitRequest, expectedSequence uint64) {
	f.t.Helper()
	require.Equal(f.t, protocol.CommitResponse{Sequence: expectedSequence}, servertest.CallRoute(f.t, registry, protocol.CommitVersion, commit))
}

func (f releaseFixture) deleteRelease(commit protocol.CommitRequest) {
	admin, version := f.NewClient(f.AdminToken), protocol.Reference{Repository: commit.Target.Repository, Digest: commit.Version}
	servertest.CallRoute(f.t, admin, protocol.DeleteTag, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: commit.Target})
	servertest.CallRoute(f.t, admin, protocol.DeleteImage, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: version})
}

func TestReleaseCopiesItsFilesOutOfCondemnedPacks(t *testing.T) {
	f := newReleaseFixture(t)
	packs, registry := f.Nodes[0].Packs, f.newLimitedClient()
	records, err := packs.ListPacks(t.Context())
	require.NoError(t, err)
	require.NoError(t, packs.Catalog().Condemn(t.Context(), catalog.ListIDs(records)))
	f.requireCommit(registry, f.buildRelease(registry, testTarget), 1)
}

func TestReleaseOfLimitedTokenNeedsNoPageOfAnEarlierRelease(t *testing.T) {
	f := newReleaseFixture(t)
	first, successor := f.newLimitedClient(), f.newLimitedClient()
	earlier := f.buildRelease(first, testTarget)
	f.requireCommit(first, earlier, 1)

	commit := f.buildRelease(successor, testTarget)
	f.deleteRelease(earlier)
	f.requireCommit(successor, commit, 2)
}

func TestRepeatedCommitAcknowledgesOnlyTheCommittedVersion(t *testing.T) {
	f := newReleaseFixture(t)
	admin := f.NewClient(f.AdminToken)
	commit := f.buildRelease(admin, testTarget)
	f.requireCommit(admin, commit, 1)

	f.pushMember("amd64")
	rebuilt := f.buildRelease(admin, testTarget)
	rebuilt.RequestID = commit.RequestID
	_, err := client.Call(t.Context(), admin, protocol.CommitVersion, rebuilt)
	require.ErrorContains(t, err, "has committed a version other than")

	f.deleteRelease(commit)
	servertest.CallRoute(t, admin, protocol.CollectGarbage, protocol.CollectionRequest{})
	f.requireCommit(admin, commit, 1)
}
