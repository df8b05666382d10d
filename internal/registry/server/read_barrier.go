package server

import (
	"context"
	"net/http"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/edge"
)

// barrierPaths are the routes whose reads share one round trip to the Raft leader. Each is one operation of its
// client, takes no knowledge of metadata from another node, and makes its writes conditional on what it has read.
var barrierPaths = []string{
	protocol.SetTag.Path, protocol.DeleteTag.Path, protocol.ChangeRollout.Path, protocol.GetFleetStatus.Path,
	protocol.FindMissing.Path, protocol.UploadObjects.Path, protocol.CommitVersion.Path, edge.CheckPath,
}

// withReadBarrier applies kv.Store.WithBarrier if the route of request allows that.
func (n *Node) withReadBarrier(ctx context.Context, request *http.Request) (_ context.Context, end func()) {
	if !slices.Contains(barrierPaths, request.URL.Path) {
		return ctx, func() {}
	}
	return n.Metadata.KV.WithBarrier(ctx)
}
