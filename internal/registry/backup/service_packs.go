package backup

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// maxTransferBytes limits the packs that one command has in transit, and those that a node imports.
const maxTransferBytes = 2 * protocol.MaxPackSize

func getSummary(info protocol.PackInfo) pack.Summary {
	return pack.Summary{Size: info.Size, Checksum: info.Checksum, TableOffset: info.TableOffset, TableDigest: info.TableDigest}
}

func newPackInfo(packID uuid.UUID, summary pack.Summary) protocol.PackInfo {
	return protocol.PackInfo{ID: packID, Size: summary.Size, Checksum: summary.Checksum, TableOffset: summary.TableOffset, TableDigest: summary.TableDigest}
}

// readPackContent reads and checks the file that follows a frame with info.
func readPackContent(input io.Reader, info protocol.PackInfo) ([]byte, error) {
	if info.Size < 0 || info.Size > protocol.MaxPackSize {
		return nil, protocol.Errorf(protocol.CodeInvalid, "invalid pack size %d: expected at most %d bytes", info.Size, protocol.MaxPackSize)
	}
	content := make([]byte, info.Size)
	if _, err := io.ReadFull(input, content); err != nil {
		return nil, err
	}
	return content, getSummary(info).Verify(content)
}

func (s Service) registerPackRoutes(router *access.Router) {
	router.Handle(protocol.ExportPack.Pattern(), protocol.ExportPack.Scope, protocol.ExportPack.NewStreamHandler(s.exportPack))
	importedBytes := semaphore.NewWeighted(maxTransferBytes)
	router.Handle(protocol.ImportPack.Pattern(), protocol.ImportPack.Scope, protocol.NewRawHandler(func(ctx context.Context, input io.Reader, output *protocol.ResponseStream) error {
		if err := s.importPack(ctx, bufio.NewReader(input), importedBytes); err != nil {
			return err
		}
		_, err := output.Write(protocol.Marshal(protocol.Empty{}))
		return err
	}))
}

// listPacks returns the readable packs, except cached ones. By the invariant of garbage collection, those at one revision contain every object
// that the metadata references at that revision.
func (s Service) listPacks(ctx context.Context) (packs []protocol.PackInfo, err error) {
	records, err := s.Packs.Catalog().ReadRecords(ctx)
	for _, record := range records {
		if record.Value.State.IsReadable() && !record.Value.IsCached {
			packs = append(packs, newPackInfo(record.Value.ID, record.Value.Summary))
		}
	}
	return packs, err
}

func (s Service) exportPack(ctx context.Context, packID uuid.UUID, output *protocol.ResponseStream) error {
	ctx, err := s.Packs.AcceptLostReplicas(ctx)
	if err != nil {
		return err
	}
	content, err := s.Packs.ExportPack(ctx, packID)
	if isRemoved := errors.Is(err, catalog.ErrRetired); isRemoved || packstore.IsDataLoss(err) {
		return protocol.WriteFrame(output, protocol.ExportedPack{IsRemoved: isRemoved})
	} else if err != nil {
		return err
	}
	summary, err := pack.Summarize(content)
	if err != nil {
		return err
	}
	if err := protocol.WriteFrame(output, protocol.ExportedPack{Info: newPackInfo(packID, summary)}); err != nil {
		return err
	}
	_, err = output.Write(content)
	return err
}

// importPack accepts packs only from a restore, because it cannot check a chunk list against its digest.
func (s Service) importPack(ctx context.Context, input *bufio.Reader, importedBytes *semaphore.Weighted) error {
	if _, err := s.Metadata.Backups.ExcludeRestore(ctx); err == nil {
		return protocol.Errorf(protocol.CodeConflict, "packs can be imported only during a restore")
	} else if !errors.Is(err, metadata.ErrRestoring) {
		return err
	}
	var info protocol.PackInfo
	if err := protocol.ReadLimitedFrame(input, &info, protocol.ImportPack.MaxRequestSize); err != nil {
		return err
	}

	// Waiting could deadlock: the unread body would fill the HTTP/2 window that admitted requests share.
	size := min(max(info.Size, 0), protocol.MaxPackSize)
	if !importedBytes.TryAcquire(size) {
		return &protocol.Error{Code: protocol.CodeOverloaded, Message: "the node is importing other packs", RetryAfter: time.Second}
	}
	defer importedBytes.Release(size)
	content, err := readPackContent(input, info)
	if err != nil {
		return err
	}
	summary, err := pack.Summarize(content)
	if err == nil {
		_, err = summary.ReadTable(content)
	}
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "invalid pack: %w", err)
	}
	return s.Packs.ImportPack(ctx, content)
}
