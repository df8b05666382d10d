package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	// retirementPruningInterval lets a delayed write find its retirement. A later one is cataloged again as garbage.
	retirementPruningInterval = 10 * time.Minute
	// maxAdoptionsPerPass bounds the time for which adoption delays repair.
	maxAdoptionsPerPass = 256
)

// DeleteOrphans makes each reachable node delete the files that the catalog has retired. Other nodes do so later.
func (s *Store) DeleteOrphans(ctx context.Context) {
	s.calls.deleteOrphans.invokeOnAllNodes(ctx, s.cluster, protocol.Empty{})
}

func (s *Store) deleteLocalOrphans(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	_, err := s.deleteRetiredFiles(ctx)
	return protocol.Empty{}, err
}

// deleteRetiredFiles returns the local files that the catalog has neither listed nor retired.
func (s *Store) deleteRetiredFiles(ctx context.Context) (unknown []replica.File, err error) {
	unlisted, err := s.listUnlistedFiles(ctx)
	if err != nil || len(unlisted) == 0 {
		return nil, err
	}
	retirements, err := s.catalog.ListRetirements(ctx, s.cluster.localName)
	if err != nil {
		return nil, err
	}

	isRetired := map[replica.File]bool{}
	for _, retirement := range retirements {
		isRetired[retirement.GetFile()] = true
	}
	for _, file := range unlisted {
		if !isRetired[file] {
			unknown = append(unknown, file)
		} else if err := s.cluster.local.DeleteFile(file); err != nil {
			s.logger.Warn("deleting a retired replica failed", "error", err)
		}
	}
	return unknown, nil
}

func (s *Store) listUnlistedFiles(ctx context.Context) ([]replica.File, error) {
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

func (s *Store) runRetirementPruningLoop() {
	for ctx := s.lifetime; notify.Sleep(ctx, retirementPruningInterval) == nil; {
		if err := s.pruneRetirements(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("pruning the records of retired replicas failed", "error", err)
		}
	}
}

// pruneRetirements deletes the retirements that this node has carried out, and those of nodes that have left.
func (s *Store) pruneRetirements(ctx context.Context) error {
	retirements, err := s.catalog.ListRetirements(ctx, "")
	if err = cmp.Or(err, s.cluster.members.Sync(ctx)); err != nil {
		return err
	}

	retirements = slices.DeleteFunc(retirements, func(retirement catalog.Retirement) (isKept bool) {
		if retirement.Replica.Node == s.cluster.localName {
			return s.cluster.local.DeleteFile(retirement.GetFile()) != nil
		}
		return s.cluster.members.Get(retirement.Replica.Node).Exists()
	})
	if err := s.cluster.local.SyncDeletions(); err != nil {
		return err
	}
	return s.catalog.DeleteRetirements(ctx, retirements)
}

// adoptFiles catalogs files of which the metadata has no record, as after a rollback of the metadata or of this disk.
// They may hold the only copy of a referenced object, so it is left to a collection to decide.
func (s *Store) adoptFiles(ctx context.Context, unknown []replica.File) (failure error) {
	unknown = slices.DeleteFunc(unknown, func(file replica.File) bool {
		_, isUnusable := s.unusableFiles.Load(file)
		return isUnusable
	})
	if len(unknown) == 0 {
		return nil
	}

	s.logger.Warn("the catalog has no record of some replicas; cataloging them again", "file_count", len(unknown))
	recordsBySummary := map[pack.Summary]catalog.Record{}
	for _, record := range slices.DeleteFunc(s.catalog.List(), isUnreadable) {
		recordsBySummary[record.Value.Summary] = record
	}
	for _, file := range unknown[:min(len(unknown), maxAdoptionsPerPass)] {
		if err := s.adoptFile(ctx, file, recordsBySummary); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = cmp.Or(failure, fmt.Errorf("catalog replica %s again: %w", file.Name(), err))
		}
	}
	return failure
}

// adoptFile deletes file only after the catalog lists a verified copy of its intact objects.
func (s *Store) adoptFile(ctx context.Context, file replica.File, recordsBySummary map[pack.Summary]catalog.Record) error {
	content, err := s.cluster.local.ReadFile(file)
	if err != nil {
		return err
	}
	content, summary, err := pack.KeepIntactEntries(content)
	if err != nil {
		s.logger.Warn("keeping an uncataloged file that is not a readable pack", "file", file.Name(), "error", err)
		s.unusableFiles.Store(file, nil)
		return nil
	}

	if record, isCataloged := recordsBySummary[summary]; isCataloged {
		err = s.addReplica(ctx, record, content, s.cluster.localName)
	} else {
		err = s.uploadPack(ctx, catalog.Pack{ID: uuid.New()}, content)
	}
	if err != nil {
		return err
	}
	return s.cluster.local.DeleteFile(file)
}
