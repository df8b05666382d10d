package backup

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const maxUploadBytes = 16 << 20

// restoreObjects uploads every intact object of content. A read error may be temporary, so a file counts as damaged
// only if it fails twice, and the disk answers afterwards.
func (r *restorer) restoreObjects(ctx context.Context, content protocol.MetadataSnapshot) (Damage, error) {
	isUploaded := map[object.Digest]bool{}
	uploadIntactObjects := skipIntactObjects(isUploaded, func(ctx context.Context, digests []object.Digest) (failures, error) {
		failed, err := r.source.directory.verifyObjects(ctx, digests)
		if err != nil {
			return nil, err
		}
		return failed, r.uploadUntilConfirmed(ctx, failed.removeFailed(digests))
	})

	damage, err := r.source.directory.findDamage(ctx, content, uploadIntactObjects)
	if err == nil && !damage.IsEmpty() {
		damage, err = r.source.directory.findDamage(ctx, content, uploadIntactObjects)
	}
	if err == nil {
		if _, err = durable.ReadUncached(r.source.directory.getPath(indexFileName)); err != nil {
			_, err = durable.ReadUncached(r.source.directory.getPath(indexCopyFileName))
		}
	}
	return damage, err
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
	if info, err := os.Stat(r.source.directory.getObjectPath(digest)); err == nil {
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
		file, err := durable.OpenUncached(r.source.directory.getObjectPath(digest))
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
