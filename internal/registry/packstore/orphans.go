package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	checkpointFileName = "checkpoint.v1"
	// recoveryDirectoryName holds packs that a rollback of the metadata unlisted, until they are cataloged again.
	recoveryDirectoryName = "recovery"
)

// checkpoint is a position in the history of the metadata. Neither field decreases unless an operator replaces
// the metadata by an older state.
type checkpoint struct {
	Revision   int64  `cbor:"1,keyasint"`
	Generation uint64 `cbor:"2,keyasint"`
}

// DeleteOrphans makes each reachable node delete the files that the catalog does not list. Other nodes do so later.
func (s *Store) DeleteOrphans(ctx context.Context) {
	s.calls.deleteOrphans.invokeOnAllNodes(ctx, s.cluster, protocol.Empty{})
}

func (s *Store) deleteLocalOrphans(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	orphans, err := s.listOrphans(ctx)
	for _, file := range orphans {
		err = cmp.Or(err, s.cluster.local.DeleteFile(file))
	}
	if err != nil {
		return protocol.Empty{}, err
	}
	return protocol.Empty{}, s.saveCheckpoint(ctx)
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
	return slices.DeleteFunc(files, s.isListed), nil
}

func (s *Store) isListed(file replica.File) bool {
	value := s.catalog.GetPack(file.PackID).Value
	return slices.ContainsFunc(value.Replicas, func(listed catalog.Replica) bool { return listed.ID == file.ReplicaID })
}

// readCheckpoints returns the saved checkpoint, which is zero if it is absent or damaged, and the current one.
func (s *Store) readCheckpoints(ctx context.Context) (saved, current checkpoint, err error) {
	if content, err := os.ReadFile(filepath.Join(s.directory, checkpointFileName)); err == nil && protocol.Unmarshal(content, &saved) != nil {
		saved = checkpoint{}
	}
	generation, err := s.metadata.GetGeneration(ctx)
	return saved, checkpoint{Revision: s.catalog.Revision(), Generation: generation.Number}, err
}

func (s *Store) saveCheckpoint(ctx context.Context) error {
	saved, current, err := s.readCheckpoints(ctx)
	if err != nil || saved == current {
		return err
	}
	return durable.WriteFile(filepath.Join(s.directory, checkpointFileName), protocol.Marshal(current), 0o600)
}

// detectRollback moves unlisted files to the recovery directory if the metadata is older than this node has
// seen. They are not orphans: a collection may have moved objects of the older versions into them.
func (s *Store) detectRollback(ctx context.Context) error {
	saved, current, err := s.readCheckpoints(ctx)
	if err != nil || current.Revision >= saved.Revision && current.Generation >= saved.Generation {
		return err
	}
	unlisted, err := s.listOrphans(ctx)
	directory := filepath.Join(s.directory, recoveryDirectoryName)
	if err = errors.Join(err, durable.MakeDirectory(directory, 0o700)); err != nil {
		return err
	}
	s.logger.Warn("the metadata was rolled back; cataloging unlisted packs again", "pack_count", len(unlisted),
		"saved_revision", saved.Revision, "current_revision", current.Revision)
	for _, file := range unlisted {
		if err := s.cluster.local.MoveFile(file, directory); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(directory)
}

// recoverPacks uploads each file of the recovery directory as a new pack. Collections remove duplicates.
func (s *Store) recoverPacks(ctx context.Context) error {
	directory := filepath.Join(s.directory, recoveryDirectoryName)
	entries, failure := os.ReadDir(directory)
	if errors.Is(failure, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		failure = cmp.Or(failure, s.recoverPack(ctx, filepath.Join(directory, entry.Name())))
	}
	return failure
}

func (s *Store) recoverPack(ctx context.Context, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := s.uploadPack(ctx, catalog.Pack{ID: uuid.New()}, content); err != nil {
		return fmt.Errorf("recover pack %s: %w", path, err)
	}
	return os.Remove(path)
}
