package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	// Decompressing and hashing a chunk takes 30 times as long as its checksum. Directory.chunkChecksums therefore has
	// those of recently checked chunks of at least minChecksummedSize. Every check still reads the chunk from the disk.
	maxChunkChecksumCount = 1 << 17
	minChecksummedSize    = 16 << 10
	// maxReadGap joins the reads of two chunks if no whole disk block lies between them.
	maxReadGap = 4 << 10
)

// CheckContent implements Node.
func (d *Directory) CheckContent(ctx context.Context, file File, summary pack.Summary, selected Selection) (bool, error) {
	progress := d.progress.getProgress(requestCheck{getRequestDigest(ctx), file}, selected)
	if err := progress.beginCheck(ctx); err != nil {
		return false, err
	}
	defer progress.endCheck()
	isPresent, err := d.CheckFiles(ctx, []File{file})
	if err != nil || !isPresent[0] {
		return false, err
	}

	remainder, total := selected, selected
	if progress.passed != nil {
		var hasRemainder bool
		if remainder, hasRemainder = selected.Subtract(*progress.passed); !hasRemainder {
			return true, nil
		}
		total = selected.Add(*progress.passed)
	}
	isIntact, err := d.checks.runCheck(ctx, file, remainder, func() (bool, error) { return d.checkSelection(file, summary, remainder) })
	if isIntact {
		progress.passed = &total
	}
	return isIntact, err
}

// checkSelection leaves the decision to VerifyFile after any failure of a partial check, because that records damage.
func (d *Directory) checkSelection(file File, summary pack.Summary, selected Selection) (bool, error) {
	if selected.IsPartial {
		if _, err := callUnlessHung(d, func() (struct{}, error) { return struct{}{}, d.verifyChunks(file, summary, selected) }); err == nil {
			return true, nil
		}
	}
	err := errors.Join(d.VerifyFile(file, summary))
	if errors.Is(err, ErrDiskHung) {
		return false, err
	}
	return err == nil, nil
}

// verifyChunks reads the table too, because a node that loses its index finds the chunks only through it.
func (d *Directory) verifyChunks(file File, summary pack.Summary, selected Selection) error {
	endOperation := d.hangs.beginOperation(diskReadTimeout)
	input, err := durable.OpenUncachedFile(d.getPath(file))
	endOperation()
	if err != nil {
		return err
	}
	defer input.Close()
	var buffer []byte
	readRange := func(start, end, readAheadEnd int64) (err error) {
		defer d.hangs.beginOperation(diskReadTimeout)()
		buffer, err = input.AppendRange(buffer[:0], start, end, readAheadEnd)
		return err
	}

	if err := readRange(summary.TableOffset, summary.TableOffset+summary.TableSize(), 0); err != nil {
		return err
	}
	entries, err := summary.DecodeTable(buffer)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry pack.Entry) bool { return entry.StoredSize == 0 || !selected.hasOffset(entry.Offset) })
	if len(entries) != len(selected.ChunkOffsets) {
		return fmt.Errorf("the table of pack %s has %d of %d selected chunks", file.PackID, len(entries), len(selected.ChunkOffsets))
	}

	var runEnd int64
	for index, entry := range entries {
		if entry.Offset >= runEnd {
			runEnd = findRunEnd(entries[index:])
		}
		if err := readRange(entry.Offset, entry.Offset+entry.StoredSize, runEnd); err != nil {
			return err
		}
		if err := d.verifyChunk(entry, buffer); err != nil {
			return err
		}
	}
	return nil
}

// findRunEnd returns the end offset of the first entries that are at most maxReadGap apart.
func findRunEnd(entries []pack.Entry) int64 {
	end := entries[0].Offset
	for _, entry := range entries {
		if entry.Offset-end > maxReadGap {
			break
		}
		end = entry.Offset + entry.StoredSize
	}
	return end
}

func (d *Directory) verifyChunk(entry pack.Entry, stored []byte) error {
	if entry.Size < minChecksummedSize {
		_, err := entry.DecodeChunk(stored)
		return err
	}
	checksum := pack.NewChecksum()
	checksum.Write(stored)
	if expected, isKnown := d.chunkChecksums.Get(entry.Digest); isKnown && expected == checksum.Sum32() {
		return nil
	}
	_, err := entry.DecodeChunk(stored)
	if err == nil {
		d.chunkChecksums.Add(entry.Digest, checksum.Sum32())
	}
	return err
}
