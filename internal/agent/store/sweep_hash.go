package store

import (
	"context"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/directread"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// hashTask records the fingerprints of the task's intact objects, and adds the others to s.unresolved.
func (s *sweep) hashTask(ctx context.Context, reader *directread.Reader, task sweepTask) {
	var intact []fingerprint
	for remaining := task.objects; len(remaining) > 0 && s.waitBeforeRead(ctx) == nil; {
		batch := remaining[:countBatchObjects(remaining)]
		remaining = remaining[len(batch):]
		for index, digest := range s.hashBatch(ctx, reader, batch) {
			if digest == batch[index].digest {
				intact = append(intact, batch[index].fingerprint)
				continue
			}
			s.mutex.Lock()
			s.unresolved = append(s.unresolved, batch[index].digest)
			s.mutex.Unlock()
		}
	}
	s.store.recordFingerprints(slices.DeleteFunc(intact, s.fingerprints.contains))
}

// countBatchObjects returns how many of objects one read covers, and at least 1.
func countBatchObjects(objects []sweptObject) (count int) {
	var totalSize int64
	for ; count < min(len(objects), directread.MaxFileCount); count++ {
		if totalSize += directread.AlignSize(objects[count].size); totalSize > directread.BufferSize {
			break
		}
	}
	return max(count, 1)
}

// hashBatch returns the digest of each object's content. It is zero if the object is unreadable, or has changed since its selection.
func (s *sweep) hashBatch(ctx context.Context, reader *directread.Reader, batch []sweptObject) []object.Digest {
	var files []*directread.File
	var indexes []int
	for index, selected := range batch {
		file, err := directread.Open(s.store.GetObjectPath(selected.digest))
		if err != nil {
			continue
		}
		defer file.Close()
		if s.store.computeFingerprint(selected.digest, &file.Stat) == selected.fingerprint {
			durable.EvictUnlessDirect(file.Descriptor())
			files, indexes = append(files, file), append(indexes, index)
		}
	}

	digests := make([]object.Digest, len(batch))
	if len(files) == 1 {
		hasher := object.NewHasher()
		if reader.CopyFile(delayingWriter{hasher, func() error { return s.waitBeforeRead(ctx) }}, files[0]) == nil {
			digests[indexes[0]] = hasher.Info().Digest
		}
		return digests
	}
	for position, content := range reader.ReadFiles(files) {
		if content != nil {
			digests[indexes[position]] = object.ComputeDigest(content)
		}
	}
	return digests
}

func (s *sweep) waitBeforeRead(ctx context.Context) error {
	s.waitWhileClaimed(ctx, getAccessClaim, maxYieldDelay)
	return ctx.Err()
}

// delayingWriter calls wait before each write.
type delayingWriter struct {
	output io.Writer
	wait   func() error
}

func (w delayingWriter) Write(data []byte) (int, error) {
	if err := w.wait(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
