package fleet

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// pushSiteData commits the maps of site with the tag "current", and returns the reference of the version.
func (f *testFleet) pushSiteData(site string) protocol.Reference {
	var objects object.MemoryStore
	platforms := []manifest.PlatformManifest{{Platform: manifest.ArtifactPlatform, Manifest: object.ComputeDigest([]byte(site))}}
	digest, err := manifest.StoreVersion(f.Context(), &objects, &manifest.Version{Platforms: platforms})
	require.NoError(f, err)
	encoded, err := object.ReadAll(f.Context(), &objects, digest, manifest.MaxVersionSize)
	require.NoError(f, err)
	repository := "wisp-site/" + site + "/maps"
	require.NoError(f, f.store.Sites.PrepareSiteData(f.Context(), protocol.SiteDataRequest{Repository: repository}))
	_, err = f.store.Versions.CommitVersion(f.Context(), metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: repository, Tag: "current", Content: encoded})
	require.NoError(f, err)
	return protocol.Reference{Repository: repository, Digest: digest}
}

// countingBackend counts the requests that need the Raft leader.
type countingBackend struct {
	kv.Backend
	clientv3.KV
	requestCount atomic.Int64
}

func (b *countingBackend) Client() *clientv3.Client {
	counting := clientv3.NewCtxClient(context.Background())
	counting.KV, counting.Watcher = b, b.Backend.Client().Watcher
	return counting
}

func (b *countingBackend) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if !operation.IsSerializable() {
		b.requestCount.Add(1)
	}
	return b.KV.Do(ctx, operation)
}

func TestFirstStatusOfANodeMakesNoLinearizableReadForEachTagOfSiteData(t *testing.T) {
	t.Parallel()
	const siteCount = 30
	backend := metadatatest.StartBackend(t)
	f := openTestFleet(t, metadatatest.OpenStore(t, backend, "node"), "node")
	require.NoError(t, f.store.Format.CompleteUpgrade(t.Context()))
	for index := range siteCount {
		site := fmt.Sprint("site", index)
		robot, version := f.enrollRobot(newTestRobot(site, "picker")), f.pushSiteData(site)
		image := protocol.ImageStatus{Reference: protocol.Reference{Repository: version.Repository, Tag: "current"}, Digest: version.Digest}
		f.openSession(robot, 1).HandleMessage(buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, robot))
	}
	f.flushReports()

	counter := &countingBackend{Backend: backend, KV: backend.Client().KV}
	restarted := openTestFleet(t, metadatatest.OpenStore(t, counter, "other"), "other")
	counter.requestCount.Store(0)
	require.Len(t, restarted.getStatus().Tags, siteCount)
	require.Less(t, counter.requestCount.Load(), int64(siteCount/2))
}
