package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// restorePacks uploads every intact entry of stored. It walks the versions only if a pack or the snapshot is damaged.
func (r *restorer) restorePacks(ctx context.Context, content protocol.MetadataSnapshot, stored inventory) (Damage, error) {
	check := newPackCheck(r.source.storage)
	if err := check.verifyPacks(ctx, "restoring packs", listPackInfos(stored), r.uploadPack); err != nil {
		return Damage{}, err
	}
	if len(check.damaged) == 0 && !stored.HasDamage {
		return newDamage(), nil
	}
	damage, _, err := check.findDamage(ctx, content, listPackInfos(stored), nil)
	if err == nil {
		// The damage counts only if the storage still answers.
		_, err = check.storage.listSnapshots(ctx)
	}
	return damage, err
}

// uploadPack skips a pack whose objects the registry has, as after an interrupted restore.
func (r *restorer) uploadPack(ctx context.Context, content []byte, entries []pack.Entry) error {
	var expected, chunks []object.Digest
	for _, entry := range entries {
		if expected = append(expected, entry.Digest); entry.Chunks == nil {
			chunks = append(chunks, entry.Digest)
		}
	}
	summary, err := pack.Summarize(content)
	if err != nil {
		return err
	}
	var header bytes.Buffer
	if err := protocol.WriteFrame(&header, newPackInfo(uuid.Nil, summary)); err != nil {
		return err
	}

	for range maxAttemptCount {
		if isConfirmed, err := r.confirmObjects(ctx, expected); err != nil || isConfirmed {
			return err
		}
		err := r.registry.Do(ctx, protocol.ImportPack.Path,
			func() io.Reader { return io.MultiReader(bytes.NewReader(header.Bytes()), bytes.NewReader(content)) },
			func(response io.Reader) error { return protocol.ReadMessage(response, &protocol.Empty{}) })
		if err != nil {
			return fmt.Errorf("upload a pack: %w", err)
		}
		// A large object cannot be confirmed before the packs of its chunks.
		expected = chunks
	}
	return fmt.Errorf("the registry lacks objects of the pack with table %s after %d uploads", summary.TableDigest, maxAttemptCount)
}

func (r *restorer) confirmObjects(ctx context.Context, digests []object.Digest) (isConfirmed bool, err error) {
	for batch := range slices.Chunk(digests, protocol.MaxDigestCount) {
		missing, err := client.Call(ctx, r.registry, protocol.ConfirmObjects, protocol.DigestList{Digests: batch})
		if err != nil || len(missing.Digests) > 0 {
			return false, err
		}
	}
	return true, nil
}
