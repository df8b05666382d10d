package visibility_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
)

type countingSource struct {
	object.Source
	readCount atomic.Int64
}

func (s *countingSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	s.readCount.Add(1)
	return s.Source.OpenObject(ctx, digest)
}

// startClusterWithRepositories returns a cluster in which each repository has one file, whose content is its name.
func startClusterWithRepositories(t *testing.T) *servertest.Cluster {
	cluster := servertest.Start(t, 1)
	for _, repository := range []string{"acme/first", "acme/second", "other/app"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "name"), []byte(repository), 0o600))
		source, err := ociimage.Open(t.Context(), "rootfs:"+directory, "")
		require.NoError(t, err)
		defer source.Close()
		_, err = push.PublishImages(t.Context(), cluster.NewClient(cluster.AdminToken), source.Images, protocol.Reference{Repository: repository, Tag: "stable"}, push.Options{})
		require.NoError(t, err)
	}
	return cluster
}

func TestLookupOfUploadsFindsOnlyThoseOfTheCaller(t *testing.T) {
	t.Parallel()
	packs := startClusterWithRepositories(t).Nodes[0].Packs
	foreign := object.ComputeDigest([]byte("other/app"))
	writer := packs.NewWriter()
	defer writer.Close()
	writer.Uploader = "builder"
	// This content would have the key of the foreign file as its digest, if both used one hash function.
	own, err := writer.PutObject(t.Context(), bytes.NewReader(append(foreign[:], "builder"...)))
	require.NoError(t, errors.Join(err, writer.Commit(t.Context())))

	for uploader, expected := range map[string]map[object.Digest]bool{"builder": {own.Digest: true}, "another": {}} {
		actual, err := packs.FindUploads(t.Context(), []object.Digest{foreign, own.Digest}, uploader)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestSearchEffortDoesNotRevealAFileOfAnotherRepository(t *testing.T) {
	t.Parallel()
	node := startClusterWithRepositories(t).Nodes[0]
	index, err := visibility.NewIndex(t.Context(), node.Metadata, node.Packs)
	require.NoError(t, err)

	ctx := access.WithPrincipal(t.Context(), access.Principal{Scope: protocol.ScopePush, TokenID: "builder", Repositories: []string{"acme/*"}})
	countPageReads := func(content string) int64 {
		pages, digest := &countingSource{Source: node.Packs}, object.ComputeDigest([]byte(content))
		index.SetPages(pages)
		isHidden, err := index.FindHiddenObjects(ctx, []object.Digest{digest}, nil)
		require.NoError(t, err)
		require.True(t, isHidden[digest])
		return pages.readCount.Load()
	}
	require.Equal(t, countPageReads("absent"), countPageReads("other/app"))
}
