// Package backup copies a running registry into a directory, and restores such a copy into an empty cluster.
//
// A snapshot is the metadata at one revision and every object that it references. Format 2 stores the registry's packs
// in a blobs.Storage (pack_*.go). Format 1 stores one file for each object. It is written only while a node may run release 3.
package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// Service is the registry's side of backup and restore.
type Service struct {
	ClusterID string
	Metadata  *metadata.Store
	Packs     *packstore.Store
	Collector *gc.Service
	Logger    *slog.Logger
}

// RegisterRoutes serves exports, and applies the hold of a restore to all routes of router.
func (s Service) RegisterRoutes(router *access.Router) {
	router.SetHoldCheck(s.Metadata.Backups.IsHeld)
	router.Handle(protocol.ExportMetadata.Pattern(), protocol.ExportMetadata.Scope, protocol.ExportMetadata.NewStreamHandler(s.exportMetadata))
	router.Handle(protocol.ExportObjects.Pattern(), protocol.ExportObjects.Scope, protocol.ExportObjects.NewStreamHandler(s.exportObjects))
	s.registerPackRoutes(router)
	access.Register(router, protocol.UpdateBackupPin, s.updatePin)
	access.Register(router, protocol.ConfirmObjects, func(ctx context.Context, request protocol.DigestList) (protocol.DigestList, error) {
		confirmation, err := s.Packs.Confirm(ctx, request.Digests)
		return protocol.DigestList{Digests: confirmation.Missing}, err
	})
}

// readSnapshot returns the metadata at the current revision.
func (s Service) readSnapshot(ctx context.Context, hasPacks bool) (content protocol.MetadataSnapshot, err error) {
	revision, err := s.Metadata.KV.ReadRevision(ctx)
	if err != nil {
		return content, err
	}
	ctx, err = s.Metadata.Backups.ExcludeRestore(kv.AtRevision(ctx, revision))
	if err != nil {
		return content, err
	}

	records, recordsErr := s.Metadata.Backups.ExportRecords(ctx)
	roots, rootsErr := s.Collector.ListProviderRoots(ctx)
	floor, floorErr := s.Metadata.Counters.GetCounterFloor(ctx)
	content = protocol.MetadataSnapshot{ClusterID: s.ClusterID, CounterFloor: floor, Records: records}
	if content.HasPacks = hasPacks; hasPacks {
		content.Objects, content.Recipes = roots.Objects, roots.Recipes
		content.Packs, err = s.listPacks(ctx)
	} else {
		content.Objects, content.UnreadableRecipes, err = s.expandRecipes(ctx, roots)
	}
	if chain := s.Metadata.Trust.GetTrustUpdate("").Chain; len(chain) > 0 {
		content.TrustNumber, content.TrustSignature = len(chain), chain[len(chain)-1].Signature
	}
	for _, version := range kv.DecodeRecords[metadata.Version](records, "versions") {
		content.Versions = append(content.Versions, version.Value.Reference().Digest)
	}
	return content, errors.Join(recordsErr, rootsErr, floorErr, err)
}

// expandRecipes returns roots.Objects and the objects of roots.Recipes. It continues past unreadable recipes.
func (s Service) expandRecipes(ctx context.Context, roots gc.Roots) (objects, unreadableRecipes []object.Digest, err error) {
	lister := layerrecipe.Lister{Source: s.Packs, Objects: roots.Objects}
	for _, root := range roots.Recipes {
		if err := lister.AddRecipe(ctx, root); packstore.IsDataLoss(err) {
			unreadableRecipes = append(unreadableRecipes, root)
		} else if err != nil {
			return nil, nil, err
		}
	}
	return lister.Objects, unreadableRecipes, nil
}

func (s Service) readRequestedSnapshot(ctx context.Context, request protocol.ExportRequest) (protocol.MetadataSnapshot, error) {
	version, err := s.Metadata.Format.GetMinFormatVersion(ctx)
	switch {
	case err != nil:
		return protocol.MetadataSnapshot{}, err
	case request.AcceptsPacks && version >= metadata.Release4FormatVersion:
		s.pinNewPacks(ctx, request.PinID)
		return s.readSnapshot(ctx, true)
	default:
		return s.readPinnedSnapshot(ctx, request.PinID)
	}
}

func (s Service) exportMetadata(ctx context.Context, request protocol.ExportRequest, output *protocol.ResponseStream) error {
	ctx, err := s.Packs.AcceptLostReplicas(ctx)
	if err != nil {
		return err
	}
	content, err := s.readRequestedSnapshot(ctx, request)
	if err != nil {
		return err
	}

	header := protocol.MetadataSnapshot{ClusterID: content.ClusterID, CounterFloor: content.CounterFloor, TrustNumber: content.TrustNumber, TrustSignature: content.TrustSignature}
	header.HasPacks = content.HasPacks
	frames := []protocol.MetadataSnapshot{header, {UnreadableRecipes: content.UnreadableRecipes, Recipes: content.Recipes}}
	for packs := range slices.Chunk(content.Packs, inventoryFrameLength) {
		frames = append(frames, protocol.MetadataSnapshot{Packs: packs})
	}
	for _, digest := range content.Versions {
		frames = append(frames, protocol.MetadataSnapshot{Versions: []object.Digest{digest}})
	}
	for _, digest := range content.Objects {
		frames = append(frames, protocol.MetadataSnapshot{Objects: []object.Digest{digest}})
	}
	for _, batch := range splitRecords(content.Records) {
		frames = append(frames, protocol.MetadataSnapshot{Records: batch})
	}
	for _, frame := range frames {
		if err := protocol.WriteFrame(output, frame); err != nil {
			return err
		}
	}
	return nil
}

// splitRecords returns batches that each fit one etcd transaction, with capacity for one more operation.
func splitRecords(records []protocol.MetadataRecord) [][]protocol.MetadataRecord {
	const maxBatchBytes = 512 << 10
	return splitBySize(records, kv.MaxTransactionSize-1, maxBatchBytes, func(record protocol.MetadataRecord) int64 {
		return int64(len(record.Key) + len(record.Value))
	})
}

// splitBySize returns batches of at most maxCount elements and maxBytes. A larger element gets its own batch.
func splitBySize[T any](elements []T, maxCount int, maxBytes int64, getSize func(T) int64) (batches [][]T) {
	var batchBytes int64
	for _, element := range elements {
		size := getSize(element)
		if len(batches) == 0 || len(batches[len(batches)-1]) == maxCount || batchBytes+size > maxBytes {
			batches, batchBytes = append(batches, nil), 0
		}
		batches[len(batches)-1], batchBytes = append(batches[len(batches)-1], element), batchBytes+size
	}
	return batches
}

func (s Service) exportObjects(ctx context.Context, request protocol.DigestList, output *protocol.ResponseStream) error {
	ctx, err := s.Packs.AcceptLostReplicas(ctx)
	if err != nil {
		return err
	}
	unconfirmed, err := s.Packs.FindMissing(ctx, request.Digests)
	if err != nil {
		return err
	}

	for _, digest := range request.Digests {
		// The object is lost, or in a condemned pack. Once its header is sent, it can no longer be left out.
		if len(unconfirmed) > 0 && unconfirmed[0] == digest {
			unconfirmed = unconfirmed[1:]
			if err := object.WriteStream(ctx, io.Discard, s.Packs, digest); packstore.IsDataLoss(err) {
				continue
			}
		}
		if err := object.WriteStream(ctx, output, s.Packs, digest); err != nil {
			return err
		}
	}
	return nil
}
