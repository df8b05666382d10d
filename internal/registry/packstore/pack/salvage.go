package pack

import (
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// KeepIntactEntries verifies a pack file for which no Summary is known. It returns content itself if every chunk
// matches its digest, and otherwise a pack of the other entries. It fails if the table is damaged or nothing is left.
func KeepIntactEntries(content []byte) ([]byte, Summary, error) {
	summary, err := Summarize(content)
	if err != nil {
		return nil, summary, err
	}
	intact, isComplete, err := summary.ListIntactEntries(content)
	switch {
	case err != nil:
		return nil, summary, err
	case len(intact) == 0:
		return nil, summary, fmt.Errorf("%w: none of the pack's entries is intact", object.ErrCorrupt)
	case !isComplete:
		content = CopyEntries(content, intact)
		summary, err = Summarize(content)
	}
	return content, summary, err
}

// ReadTable returns the verified entries of content, the file that s describes. Its other bytes may be damaged.
func (s Summary) ReadTable(content []byte) ([]Entry, error) {
	end := s.TableOffset + s.TableSize()
	if s.TableOffset < 0 || s.TableSize() < 0 || end > int64(len(content)) {
		return nil, fmt.Errorf("%w: the table ends at offset %d of a file with %d bytes", object.ErrCorrupt, end, len(content))
	}
	return s.DecodeTable(content[s.TableOffset:end])
}

// ListIntactEntries is ReadTable without the chunks that do not match their digests. isComplete reports that there is none.
func (s Summary) ListIntactEntries(content []byte) (intact []Entry, isComplete bool, err error) {
	entries, err := s.ReadTable(content)
	if err != nil {
		return nil, false, err
	}
	entryCount := len(entries)
	intact = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Chunks == nil && !entry.hasIntactChunk(content[:s.TableOffset]) })
	return intact, len(intact) == entryCount, nil
}

// CopyEntries returns a pack with some intact entries of the pack file content.
func CopyEntries(content []byte, entries []Entry) []byte {
	var builder Builder
	for _, entry := range entries {
		if info := (object.Info{Digest: entry.Digest, Size: entry.Size}); entry.Chunks == nil {
			builder.AddChunk(info, content[entry.Offset:][:entry.StoredSize])
		} else {
			builder.AddChunkList(info, entry.Chunks)
		}
	}
	return builder.Build()
}

// hasIntactChunk reports whether the stored form of e is within chunks and matches its digest.
func (e Entry) hasIntactChunk(chunks []byte) bool {
	if e.Offset < 0 || e.StoredSize < 0 || e.Offset > int64(len(chunks))-e.StoredSize {
		return false
	}
	_, err := e.DecodeChunk(chunks[e.Offset:][:e.StoredSize])
	return err == nil
}
