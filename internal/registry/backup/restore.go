package backup

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const maxUploadBytes = 16 << 20

type restorer struct {
	directory Directory
	registry  *client.Client
	restoreID string
	stepCount int
}

// Restore verifies the snapshot with the given number, or the latest one for 0, and copies it into an empty cluster
// with the same ID. Every tag gets a sequence above all that were issued before. The snapshot's tokens become valid
// only at the end. An interrupted restore can be repeated.
func (d Directory) Restore(ctx context.Context, config client.Config, number int) (Snapshot, error) {
	snapshot, content, err := d.readSnapshot(number)
	if err != nil {
		return snapshot, err
	}
	registry, err := client.New(config)
	if err != nil {
		return snapshot, err
	}
	defer registry.Close()
	if trust, err := client.Call(ctx, registry, protocol.GetTrust, protocol.Empty{}); err != nil {
		return snapshot, err
	} else if trust.ClusterID != content.ClusterID {
		return snapshot, fmt.Errorf("the backup is of cluster %s, but the registry is cluster %s: create it with \"wisp registry init --keys-from\"", content.ClusterID, trust.ClusterID)
	}
	digests, err := d.listVerifiedObjects(ctx, content)
	if err != nil {
		return snapshot, err
	}
	r := &restorer{directory: d, registry: registry, restoreID: protocol.GenerateRequestID()}
	records, tokens := metadata.SplitTokenRecords(content.Records, config.Token)
	return snapshot, r.restoreContent(ctx, digests, records, tokens)
}

// reserveCounterFloor durably records the floor of a new restore.
func (d Directory) reserveCounterFloor() (uint64, error) {
	lock, err := d.acquireLock()
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	current, err := d.readIndex()
	if err != nil {
		return 0, err
	}
	current.CounterFloor = metadata.ComputeCounterFloor(current.CounterFloor)
	if err := d.writeIndex(current); err != nil {
		return 0, fmt.Errorf("record the restore in the backup, which must be writable: %w", err)
	}
	return current.CounterFloor, nil
}

func (r *restorer) restoreContent(ctx context.Context, digests []object.Digest, records, tokens []protocol.MetadataRecord) error {
	floor, err := r.directory.reserveCounterFloor()
	if err != nil {
		return err
	}
	lastIndex := max(0, len(tokens)-1)
	for _, runPhase := range []func() error{
		func() error { return r.applyStep(ctx, protocol.RestoreStep{}) },
		func() error { return r.uploadUntilConfirmed(ctx, digests) },
		func() error { return r.writeRecords(ctx, records) },
		// Until the records referenced the objects, a collection could remove them.
		func() error { return r.uploadUntilConfirmed(ctx, digests) },
		func() error { return r.applyStep(ctx, protocol.RestoreStep{CounterFloor: floor}) },
		func() error { return r.writeRecords(ctx, tokens[:lastIndex]) },
		func() error { return r.applyStep(ctx, protocol.RestoreStep{Records: tokens[lastIndex:], IsLast: true}) },
	} {
		if err := runPhase(); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) applyStep(ctx context.Context, step protocol.RestoreStep) error {
	step.RestoreID, step.Index = r.restoreID, r.stepCount
	r.stepCount++
	_, err := client.Call(ctx, r.registry, protocol.ApplyRestoreStep, step)
	return err
}

func (r *restorer) writeRecords(ctx context.Context, records []protocol.MetadataRecord) error {
	for _, batch := range splitRecords(records) {
		if err := r.applyStep(ctx, protocol.RestoreStep{Records: batch}); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) uploadUntilConfirmed(ctx context.Context, digests []object.Digest) error {
	for chunk := range slices.Chunk(digests, protocol.MaxDigestCount) {
		for attemptCount := 0; len(chunk) > 0; attemptCount++ {
			if attemptCount == maxAttemptCount {
				return fmt.Errorf("the registry lacks object %s after %d uploads", chunk[0], attemptCount)
			}
			missing, err := client.Call(ctx, r.registry, protocol.ConfirmObjects, protocol.DigestList{Digests: chunk})
			if err != nil {
				return err
			}
			chunk = missing.Digests
			if err := runBatches(ctx, splitBySize(chunk, len(chunk), maxUploadBytes, r.getFileSize), r.uploadBatch); err != nil {
				return fmt.Errorf("upload objects: %w", err)
			}
		}
	}
	return nil
}

// getFileSize leaves it to the upload to report an error.
func (r *restorer) getFileSize(digest object.Digest) int64 {
	if info, err := os.Stat(r.directory.getObjectPath(digest)); err == nil {
		return info.Size()
	}
	return 0
}

func (r *restorer) uploadBatch(ctx context.Context, digests []object.Digest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	openBody := func() io.Reader {
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { reader.CloseWithError(ctx.Err()) })
		go func() { writer.CloseWithError(r.concatenateFiles(writer, digests)) }()
		return reader
	}
	return r.registry.Do(ctx, protocol.UploadObjects.Path, openBody, func(response io.Reader) error { return protocol.ReadMessage(response, &protocol.Empty{}) })
}

func (r *restorer) concatenateFiles(output io.Writer, digests []object.Digest) error {
	for _, digest := range digests {
		file, err := os.Open(r.directory.getObjectPath(digest))
		if err != nil {
			return err
		}
		_, err = io.Copy(output, file)
		if file.Close(); err != nil {
			return err
		}
	}
	return nil
}
