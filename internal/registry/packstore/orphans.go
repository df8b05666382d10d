package packstore

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// DeleteOrphans makes each reachable node delete the files that the catalog does not list. Other nodes do so later.
func (s *Store) DeleteOrphans(ctx context.Context) {
	s.calls.deleteOrphans.invokeOnAllNodes(ctx, s.cluster, protocol.Empty{})
}

func (s *Store) deleteLocalOrphans(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	orphans, err := s.listOrphans(ctx)
	for _, file := range orphans {
		err = cmp.Or(s.cluster.local.DeleteFile(file), err)
	}
	return protocol.Empty{}, err
}

// listOrphans returns local files that are unlisted and will never be listed again.
func (s *Store) listOrphans(ctx context.Context) ([]replica.File, error) {
	// Files are listed before the catalog is read. In the other order, a new replica would appear unlisted.
	files, err := s.cluster.local.ListFiles()
	if err != nil {
		return nil, err
	}
	if err := s.catalog.Sync(ctx); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(files, func(file replica.File) bool {
		return slices.ContainsFunc(s.catalog.GetPack(file.PackID).Value.Replicas, func(listed catalog.Replica) bool { return listed.ID == file.ReplicaID })
	}), nil
}
