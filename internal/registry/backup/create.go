package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup/blobs"
)

// maxAttemptCount limits the repetitions that concurrent garbage collections cause.
const maxAttemptCount = 20

// Result describes a new snapshot. Its damage is what neither the registry nor the backup holds.
type Result struct {
	Report
	// CopiedBytes is the size of the packs that the backup lacked, or the uncompressed size of its objects in format 1.
	CopiedBytes int64 `json:"copied_bytes"`
	// VerifiedBytes is the size of the earlier packs that this run has read again.
	VerifiedBytes int64 `json:"verified_bytes"`
	// OldestVerification is the time of the snapshot since which each pack has been read intact, or zero if that is unknown.
	OldestVerification time.Time `json:"oldest_verification,omitzero"`
}

// export is one response of protocol.ExportMetadata.
type export struct {
	time    time.Time
	encoded []byte
	content protocol.MetadataSnapshot
}

// CreateSnapshot backs up registry into b, which must be absent, empty or a backup of the same cluster. It copies what
// b lacks, and reads a share of the rest again. The snapshot is listed only after each new file has been read from the
// disk. An interrupted run keeps what it has copied.
func (b Backup) CreateSnapshot(ctx context.Context, registry *client.Client) (Result, error) {
	return b.createSnapshot(ctx, registry, true)
}

func (b Backup) createSnapshot(ctx context.Context, registry *client.Client, acceptsPacks bool) (_ Result, err error) {
	ctx, finish := blobs.WithAbort(ctx)
	defer finish(&err)
	if !b.isBucket() {
		lock, err := b.directory.openForWriting()
		if err != nil {
			return Result{}, err
		}
		defer lock.Close()
	}
	current, err := b.readIndex(ctx)
	if err != nil {
		return Result{}, err
	}

	request := protocol.ExportRequest{PinID: object.ComputeDigest([]byte(protocol.GenerateRequestID())), AcceptsPacks: acceptsPacks}
	defer maintainPin(ctx, registry, request.PinID)()
	first, err := b.exportMetadata(ctx, registry, request, current)
	if err != nil {
		return Result{}, err
	}
	request.AcceptsPacks = first.content.HasPacks
	exportAgain := func() (export, error) {
		next, err := b.exportMetadata(ctx, registry, request, current)
		if err == nil && next.content.HasPacks != request.AcceptsPacks {
			err = errors.New("the registry has returned to release 3 during the backup")
		}
		return next, err
	}

	if b.isBucket() {
		if !first.content.HasPacks {
			return Result{}, errors.New("a backup to S3 needs the current release on all nodes: upgrade them, or back up to a directory")
		}
		return b.addPackSnapshot(ctx, registry, current, first, exportAgain)
	}
	writer, err := newObjectWriter(b.directory)
	if err != nil {
		return Result{}, err
	}
	if first.content.HasPacks {
		if err := errors.Join(writer.repairMetadata(current.Snapshots), writer.verifyWrites(ctx), b.directory.keepFormerIndex(current)); err != nil {
			return Result{}, err
		}
		return b.addPackSnapshot(ctx, registry, current, first, exportAgain)
	}
	source := &downloader{objectWriter: writer, registry: registry, missing: failures{}}
	report, err := source.addSnapshot(ctx, current, first, exportAgain)
	return Result{Report: report, CopiedBytes: source.copiedBytes.Load(), OldestVerification: report.Time}, err
}

// exportMetadata refuses a cluster other than that of the snapshots of current.
func (b Backup) exportMetadata(ctx context.Context, registry *client.Client, request protocol.ExportRequest, current index) (result export, err error) {
	result.time = time.Now().UTC().Truncate(time.Second)
	err = registry.Do(ctx, protocol.ExportMetadata.Path,
		func() io.Reader { return bytes.NewReader(protocol.Marshal(request)) },
		func(response io.Reader) (err error) {
			result.encoded, err = io.ReadAll(response)
			return err
		})
	if err == nil {
		result.content, err = decodeMetadata(result.encoded)
	}

	switch {
	case err != nil:
		err = fmt.Errorf("export the metadata: %w", err)
	case current.ClusterID != "" && current.ClusterID != result.content.ClusterID:
		err = b.newForeignClusterError(current.ClusterID, result.content.ClusterID)
	default:
		err = b.checkContinuation(ctx, current.Snapshots, result.content)
	}
	return result, err
}
