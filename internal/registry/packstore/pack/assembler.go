package pack

import (
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/object"
)

// Assembler is a Builder for large packs. It copies chunks into the final file at once, and so needs half the memory.
// It is not safe for concurrent use.
type Assembler struct {
	// entries has no chunks: it only tracks the table.
	entries Builder
	content []byte
}

// NewAssembler returns an empty pack with memory for a file of capacity bytes.
func NewAssembler(capacity int64) *Assembler {
	return &Assembler{content: appendHeader(make([]byte, 0, capacity))}
}

// AddEntry adds an entry of another pack, whose stored form is empty for a chunk list.
func (a *Assembler) AddEntry(entry Entry, stored []byte) {
	if entry.Chunks == nil {
		entry.Offset, entry.StoredSize = int64(len(a.content)), int64(len(stored))
	}
	if a.entries.addEntry(entry) {
		a.content = append(a.content, stored...)
	}
}

// GetEntryCount returns the number of objects.
func (a *Assembler) GetEntryCount() int { return len(a.entries.digests) }

// GetTableSize returns the size of the table.
func (a *Assembler) GetTableSize() int64 { return int64(len(a.entries.table)) }

// GetSize returns the size of the file that Finish would return.
func (a *Assembler) GetSize() int64 {
	return int64(len(a.content) + len(a.entries.table) + trailerSize)
}

// Finish returns the pack file. a must not be used afterwards.
func (a *Assembler) Finish() []byte {
	return appendTrailer(append(a.content, a.entries.table...), len(a.content), a.entries.table)
}

func appendHeader(output []byte) []byte {
	return binary.BigEndian.AppendUint32(append(output, magic...), formatVersion)
}

func appendTrailer(output []byte, tableOffset int, table []byte) []byte {
	tableDigest := object.ComputeDigest(table)
	return append(binary.BigEndian.AppendUint64(output, uint64(tableOffset)), tableDigest[:]...)
}
