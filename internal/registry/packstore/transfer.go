package packstore

import (
	"context"
	"fmt"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// packRangeLength limits the memory and the disk time of one read.
const packRangeLength = 16 << 20

// ExportPack returns the verified file of a pack. If some of its chunks are lost, it returns a pack of the others.
// It fails with catalog.ErrRetired if the pack has been removed, and with an error of IsDataLoss if nothing of it is left.
func (s *Store) ExportPack(ctx context.Context, packID uuid.UUID) ([]byte, error) {
	return retryWhileUnavailable(ctx, func() ([]byte, error) {
		if err := s.catalog.Sync(ctx); err != nil {
			return nil, err
		}
		record := s.catalog.GetPack(packID)
		if isUnreadable(record) {
			return nil, fmt.Errorf("pack %s: %w", packID, catalog.ErrRetired)
		}
		content, err := s.readPack(ctx, record)
		if IsDataLoss(err) {
			content, err = s.salvagePack(ctx, record)
		}
		if !IsDataLoss(err) {
			return content, err
		}

		// A node may have deleted its replica before this node's catalog had the removal.
		if syncErr := s.catalog.Sync(ctx); syncErr != nil || s.catalog.GetPack(packID).Revision != record.Revision {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "pack %s has changed during the read", packID)
		}
		return nil, err
	})
}

// readWholePack returns the result of verify for a pack file. It reads a large pack in ranges, which it cannot verify singly,
// so an error of IsDataLoss may then concern only one replica.
func (s *Store) readWholePack(ctx context.Context, record catalog.Record, verify func([]byte) ([]byte, error)) ([]byte, error) {
	size := record.Value.Summary.Size
	if size <= 2*packRangeLength {
		return readPackRange(ctx, s, record, 0, size, verify)
	}
	content := make([]byte, 0, size)
	for offset := int64(0); offset < size; offset += packRangeLength {
		part, err := readPackRange(ctx, s, record, offset, min(packRangeLength, size-offset), skipVerification)
		if err != nil {
			return nil, err
		}
		content = append(content, part...)
	}
	return verify(content)
}

func skipVerification(content []byte) ([]byte, error) { return content, nil }

func (s *Store) salvagePack(ctx context.Context, record catalog.Record) ([]byte, error) {
	entries, err := s.readTable(ctx, record)
	if err != nil {
		return nil, err
	}
	var builder pack.Builder
	for _, entry := range entries {
		var loaded loadedObject
		if loaded, err = s.loadEntry(ctx, record, entry); err == nil {
			loaded.addToPack(&builder)
		} else if !IsDataLoss(err) {
			return nil, err
		}
	}
	if builder.IsEmpty() {
		return nil, err
	}
	return builder.Build(), nil
}

// loadEntry reads an entry of record, or else any other copy of its object.
func (s *Store) loadEntry(ctx context.Context, record catalog.Record, entry pack.Entry) (loadedObject, error) {
	if entry.Chunks != nil {
		return loadedObject{Entry: entry}, nil
	}
	loaded, err := s.readChunk(ctx, record, entry)
	if IsDataLoss(err) {
		return s.loadObject(ctx, entry.Digest)
	}
	return loaded, err
}

// ImportPack stores content, whose entries the caller has verified, as a new live pack. Only a reference protects it from collection.
func (s *Store) ImportPack(ctx context.Context, content []byte) error {
	return s.uploadPack(ctx, catalog.Pack{ID: uuid.New()}, content)
}
