package pack

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
)

// KeepIntactEntries verifies a pack file for which no Summary is known. It returns content itself if every chunk
// matches its digest, and otherwise a pack of the other entries. It fails if the table is damaged or nothing is left.
func KeepIntactEntries(content []byte) ([]byte, Summary, error) {
	summary, err := Summarize(content)
	if err != nil {
		return nil, summary, err
	}
	entries, err := summary.DecodeTable(content[summary.TableOffset:][:summary.TableSize()])
	if err != nil {
		return nil, summary, err
	}

	var builder Builder
	isIntact := true
	for _, entry := range entries {
		info := object.Info{Digest: entry.Digest, Size: entry.Size}
		if entry.Chunks != nil {
			builder.AddChunkList(info, entry.Chunks)
		} else if stored, isValid := entry.extractChunk(content[:summary.TableOffset]); isValid {
			builder.AddChunk(info, stored)
		} else {
			isIntact = false
		}
	}

	switch {
	case builder.IsEmpty():
		return nil, summary, fmt.Errorf("%w: none of the pack's %d entries is intact", object.ErrCorrupt, len(entries))
	case !isIntact:
		content = builder.Build()
		summary, err = Summarize(content)
	}
	return content, summary, err
}

// extractChunk returns the stored form of e, and whether it is within chunks and matches its digest.
func (e Entry) extractChunk(chunks []byte) (stored []byte, isValid bool) {
	if e.Offset < 0 || e.StoredSize < 0 || e.Offset > int64(len(chunks))-e.StoredSize {
		return nil, false
	}
	stored = chunks[e.Offset:][:e.StoredSize]
	_, err := e.DecodeChunk(stored)
	return stored, err == nil
}
