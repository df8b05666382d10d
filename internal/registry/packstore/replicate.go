package packstore

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// maxBackgroundBytes limits the memory of packs that have their write quorum and are still being sent to a
// slower node. Beyond it, that write is canceled and the pack stays under-replicated.
const maxBackgroundBytes = 512 << 20

// uploadPack catalogs content as a new pack, writes its replicas, and makes it live at the write quorum.
func (s *Store) uploadPack(ctx context.Context, created catalog.Pack, content []byte) error {
	return s.uploadToDomains(ctx, created, content, func(current *layout) int { return current.writeQuorum })
}

// domainCounter returns the number of failure domains that must hold a new pack before it becomes live.
type domainCounter func(*layout) int

// uploadToDomains is uploadPack with the result of getDomainCount in place of the write quorum.
func (s *Store) uploadToDomains(ctx context.Context, created catalog.Pack, content []byte, getDomainCount domainCounter) (err error) {
	if created.Summary, err = pack.Summarize(content); err != nil {
		return err
	}
	if tableSize := created.Summary.TableSize(); tableSize > replica.MaxRangeLength {
		return protocol.Errorf(protocol.CodeInvalid, "a file is too large: its pack's table has %d bytes, and a node reads at most %d", tableSize, replica.MaxRangeLength)
	}
	if err := s.flagCachedPack(ctx, &created); err != nil {
		return err
	}
	record, err := s.catalog.Create(ctx, created, s.cluster.getLayout().selectOnePerDomain(s.cluster.rankNodes(created)))
	if err != nil {
		return err
	}
	if err = s.writeAndPublish(ctx, record, content, getDomainCount); err != nil {
		if created.IsUpdate && protocol.HasCode(err, protocol.CodeNoSpace) {
			s.updateRefusalTime.Store(new(time.Now()))
		}
		// If this fails too, the next collection removes the record.
		s.startTask(func() { _ = s.catalog.AbortUploads(s.lifetime, []uuid.UUID{created.ID}) })
	}
	return err
}

func (s *Store) writeAndPublish(ctx context.Context, record catalog.Record, content []byte, getDomainCount domainCounter) error {
	holders, err := s.writeInitialReplicas(ctx, record.Value, content, getDomainCount)
	if err != nil {
		return err
	}
	_, err = retryWhileUnavailable(ctx, func() (catalog.Record, error) {
		if holders, err = s.replicatePack(ctx, record, content, holders, getDomainCount(s.cluster.getLayout())); err != nil {
			return record, err
		}
		return s.catalog.Publish(ctx, record)
	})
	if errors.Is(err, catalog.ErrRetired) {
		return protocol.Errorf(protocol.CodeUnavailable, "a collection aborted the upload: %w", err)
	}
	return err
}

// writeInitialReplicas writes all listed replicas in parallel. It returns the nodes that hold one, as soon as
// they are in enough failure domains or all writes have ended. The remaining write continues in the background.
func (s *Store) writeInitialReplicas(ctx context.Context, created catalog.Pack, content []byte, getDomainCount domainCounter) (holders []string, err error) {
	writeContext, cancelWrites := context.WithCancel(s.lifetime)
	written := make(chan string, len(created.Replicas))
	s.startTask(func() {
		defer cancelWrites()
		defer close(written)
		var writes sync.WaitGroup
		for _, listed := range created.Replicas {
			writes.Go(func() {
				if s.writeReplica(writeContext, created, listed, content) == nil {
					written <- listed.Node
				}
			})
		}
		writes.Wait()
	})
	for current := s.cluster.getLayout(); current.countDomains(holders) < getDomainCount(current); {
		select {
		case node, isOpen := <-written:
			if !isOpen {
				return holders, nil
			}
			holders = append(holders, node)
		case <-ctx.Done():
			cancelWrites()
			return nil, context.Cause(ctx)
		}
	}
	if s.backgroundBytes.TryAcquire(created.Summary.Size) {
		context.AfterFunc(writeContext, func() { s.backgroundBytes.Release(created.Summary.Size) })
	} else {
		cancelWrites()
	}
	return holders, nil
}

// replicatePack copies content to other failure domains than those of holders until domainCount domains hold the pack.
// It tries each node once, and returns the extended holders also on failure. That has protocol.CodeNoSpace, which
// no client retries, only if too few domains would have space with all of them running.
func (s *Store) replicatePack(ctx context.Context, record catalog.Record, content []byte, holders []string, domainCount int) ([]string, error) {
	var failures error
	current, nodes := s.cluster.getLayout(), s.cluster.rankNodes(record.Value)
	code, nodesWithSpace := protocol.CodeUnavailable, slices.Clone(nodes)
	for _, node := range nodes {
		if current.countDomains(holders) >= domainCount || current.sharesDomain(holders, node) {
			continue
		}
		err := s.addReplica(ctx, record, content, node)
		switch {
		case err == nil:
			holders = append(holders, node)
		case errors.Is(err, catalog.ErrRetired), errors.Is(err, kv.ErrUnavailable):
			return holders, err
		case protocol.HasCode(err, protocol.CodeNoSpace):
			nodesWithSpace = slices.DeleteFunc(nodesWithSpace, func(name string) bool { return name == node })
			if current.countDomains(nodesWithSpace) < domainCount {
				code = protocol.CodeNoSpace
			}
		}
		failures = errors.Join(failures, err)
	}
	if actualCount := current.countDomains(holders); actualCount < domainCount {
		unit := "nodes"
		if current.nodes.HasZones() {
			unit = "zones"
		}
		return holders, protocol.Errorf(code, "pack %s is stored on %d of the %d required %s: %v", record.Key, actualCount, domainCount, unit, failures)
	}
	return holders, nil
}

// addReplica writes a replica with a new name on the named node, where it replaces any other.
func (s *Store) addReplica(ctx context.Context, record catalog.Record, content []byte, nodeName string) error {
	// Without the ping, each attempt on a stopped node would leave another name in the record.
	if err := s.cluster.pingNode(ctx, nodeName); err != nil {
		return err
	}
	record, added, err := s.catalog.AddReplica(ctx, record, nodeName)
	if err != nil {
		return err
	}
	writeError := s.writeReplica(ctx, record.Value, added, content)
	if writeError == nil {
		_, err = s.catalog.CompleteReplica(ctx, record, added)
	} else if isRefusal(writeError) {
		_, err = s.catalog.CancelReplica(ctx, record, added)
	}
	return errors.Join(writeError, err)
}

func (s *Store) writeReplica(ctx context.Context, value catalog.Pack, listed catalog.Replica, content []byte) error {
	startTime := time.Now()
	err := s.cluster.callNode(listed.Node, func(node replica.Node) error {
		request := replica.WriteRequest{File: value.GetFile(listed), Summary: value.Summary, MayUseReserve: value.MayUseReserve, IsUpdate: value.IsUpdate}
		return node.WriteFile(ctx, request, bytes.NewReader(content))
	})
	if err == nil && listed.Node != s.cluster.localName && len(content) >= minMeasuredWriteSize {
		s.cluster.writeSpeeds.recordTransfer(listed.Node, int64(len(content)), time.Since(startTime))
	}
	if isRefusal(err) {
		s.logger.Warn("a node refused a replica", "error", err)
	}
	return err
}

// isRefusal reports whether err is a node's answer, as opposed to a failure with an unknown outcome.
func isRefusal(err error) bool {
	_, isWireError := errors.AsType[*protocol.Error](err)
	return isWireError
}

// copyPack is replicatePack with the content read from holders.
func (s *Store) copyPack(ctx context.Context, record catalog.Record, holders []string, domainCount int) ([]string, error) {
	source := record
	source.Value.Replicas = slices.DeleteFunc(slices.Clone(record.Value.Replicas), func(listed catalog.Replica) bool {
		return !slices.Contains(holders, listed.Node)
	})
	content, err := s.readPack(ctx, source)
	if err != nil {
		return nil, err
	}
	return s.replicatePack(ctx, record, content, holders, domainCount)
}

// readPack returns the verified pack file. If no replica is intact, it combines their intact chunks, and
// those that a later push has stored in other packs.
func (s *Store) readPack(ctx context.Context, record catalog.Record) ([]byte, error) {
	verifyContent := func(content []byte) ([]byte, error) { return content, record.Value.Summary.Verify(content) }
	content, err := s.readWholePack(ctx, record, verifyContent)
	if !IsDataLoss(err) {
		return content, err
	}
	entries, err := s.readTable(ctx, record)
	if err != nil {
		return nil, err
	}
	var builder pack.Builder
	for _, entry := range entries {
		loaded, err := s.loadEntry(ctx, record, entry)
		if err != nil {
			return nil, err
		}
		loaded.addToPack(&builder)
	}
	return verifyContent(builder.Build())
}

func (o loadedObject) addToPack(builder *pack.Builder) {
	if info := (object.Info{Digest: o.Digest, Size: o.Size}); o.Chunks == nil {
		builder.AddChunk(info, o.stored)
	} else {
		builder.AddChunkList(info, o.Chunks)
	}
}
