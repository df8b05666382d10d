// Package listingcache keeps the encrypted layer listings of push clients, so that a build machine without a local
// cache need not decompress unchanged layers. See docs/reference/images.md.
package listingcache

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// entryLifetime is how long an unused entry is kept.
	entryLifetime = 7 * 24 * time.Hour
	// refreshInterval limits the metadata writes that record an entry's use.
	refreshInterval = 24 * time.Hour
)

type entry struct {
	// Content is zero if the listing was only requested.
	Content object.Digest `cbor:"1,keyasint"`
	// Uptime is that of the last recorded use. Key 2 held a wall-clock time in release 1.
	Uptime time.Duration `cbor:"3,keyasint"`
}

// Service is a gc.RootProvider, and is safe for concurrent use.
type Service struct {
	metadata *metadata.Store
	packs    *packstore.Store
	entries  *metadata.Table[entry]
}

// Register returns the Service of one node, and serves its routes.
func Register(router *access.Router, metadataStore *metadata.Store, packs *packstore.Store) *Service {
	s := newService(metadataStore, packs)
	access.Register(router, protocol.GetListing, s.getListing)
	access.Register(router, protocol.PutListings, s.putListings)
	return s
}

func newService(metadataStore *metadata.Store, packs *packstore.Store) *Service {
	return &Service{metadata: metadataStore, packs: packs, entries: metadata.NewTable[entry](metadataStore, "listings")}
}

func (s *Service) getListing(ctx context.Context, request protocol.GetListingRequest) (response protocol.GetListingResponse, err error) {
	uptime, err := s.metadata.GetUptime(ctx)
	if err != nil {
		return response, err
	}
	record, err := s.entries.Get(ctx, request.Name.Hex())
	if err == nil && (!record.Exists() || uptime-record.Value.Uptime > refreshInterval) {
		_, err = s.entries.CompareAndPut(ctx, record.Key, record.Revision, entry{record.Value.Content, uptime})
	}
	if err != nil && !errors.Is(err, metadata.ErrConflict) {
		return response, err
	}
	response.WasRequested = record.Exists()
	if digest := record.Value.Content; !digest.IsZero() {
		if response.Content, err = object.ReadAll(ctx, s.packs, digest, protocol.MaxListingBytes); err != nil {
			slog.InfoContext(ctx, "treating an unreadable layer listing as a cache miss", "error", err)
		}
	}
	return response, nil
}

func (s *Service) putListings(ctx context.Context, request protocol.PutListingsRequest) (response protocol.Empty, err error) {
	totalSize := 0
	for _, listing := range request.Listings {
		totalSize += len(listing.Content)
	}
	if len(request.Listings) > protocol.MaxListingCount || totalSize > protocol.MaxListingBytes {
		return response, protocol.Errorf(protocol.CodeInvalid, "%d listings of %d bytes exceed the limit of %d listings or %d bytes",
			len(request.Listings), totalSize, protocol.MaxListingCount, protocol.MaxListingBytes)
	}
	uptime, err := s.metadata.GetUptime(ctx)
	if err != nil {
		return response, err
	}
	writer := s.packs.NewWriter()
	defer writer.Close()
	var digests []object.Digest
	var writes []metadata.Operation
	for _, listing := range request.Listings {
		info, err := writer.PutObject(ctx, bytes.NewReader(listing.Content))
		if err != nil {
			return response, err
		}
		digests, writes = append(digests, info.Digest), append(writes, s.entries.Put(listing.Name.Hex(), entry{info.Digest, uptime}))
	}
	if err := writer.Commit(ctx); err != nil {
		return response, err
	}
	return response, s.commitEntries(ctx, digests, writes)
}

// commitEntries stores nothing if a collection interferes. A later push repeats the request.
func (s *Service) commitEntries(ctx context.Context, digests []object.Digest, writes []metadata.Operation) error {
	confirmation, err := s.packs.Confirm(ctx, digests)
	if err != nil || len(confirmation.Missing) > 0 {
		return err
	}
	err = s.packs.CommitConfirmed(ctx, confirmation, func(generation metadata.Generation) error {
		_, err := s.metadata.Commit(ctx, metadata.Transaction{If: []metadata.Condition{s.metadata.IfGeneration(generation)}, Then: writes})
		return err
	})
	if errors.Is(err, metadata.ErrGenerationChanged) {
		return nil
	}
	return err
}

// ListRoots implements gc.RootProvider.
func (s *Service) ListRoots(ctx context.Context) (roots gc.Roots, err error) {
	records, _, err := s.entries.List(ctx, "")
	for _, record := range records {
		if !record.Value.Content.IsZero() {
			roots.CachedObjects = append(roots.CachedObjects, record.Value.Content)
		}
	}
	return roots, err
}

// ExpireRoots implements gc.RootProvider.
func (s *Service) ExpireRoots(ctx context.Context) error {
	uptime, uptimeErr := s.metadata.GetUptime(ctx)
	records, _, listErr := s.entries.List(ctx, "")
	if err := errors.Join(uptimeErr, listErr); err != nil {
		return err
	}

	records = slices.DeleteFunc(records, func(record metadata.Record[entry]) bool { return uptime-record.Value.Uptime <= entryLifetime })
	_, err := gc.DeleteUnchanged(ctx, s.metadata, s.entries, records)
	return err
}
