package container

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/bytecode"
	"github.com/wisp-registry/wisp/internal/delta/sourcemap"
)

// A document is not compressed, but numbers its content so that a small edit changes bytes throughout. Its stream is the whole data
// of a layout, its plain bytes are a form without that numbering, and its record is empty. Zeros pad the plain bytes
// to the size of the document.

const (
	documentTimePerByte = 20 * time.Nanosecond
	maxDocumentGrowth   = 8
)

// documentFormat converts the documents of one framing.
type documentFormat struct {
	isDocument func(data []byte) bool
	// expand returns at most maxSize bytes, in buffer if they fit its capacity.
	expand func(buffer, document []byte, maxSize int) ([]byte, error)
	// restore appends to output, up to maxSize bytes in all.
	restore func(output, plain []byte, maxSize int) ([]byte, error)
}

// documentFormats is indexed by framing, from framingSourceMap on.
var documentFormats = [framingCount - framingSourceMap]documentFormat{
	{sourcemap.IsWorthExpanding, sourcemap.Expand, sourcemap.Restore},
	{bytecode.IsWorthExpanding, bytecode.Expand, bytecode.Restore},
}

func (f framing) isDocument() bool                  { return f >= framingSourceMap }
func (f framing) getDocumentFormat() documentFormat { return documentFormats[f-framingSourceMap] }

// findDocumentFraming returns the framing of data, if it seems to be a document.
func findDocumentFraming(data []byte) (_ framing, isFound bool) {
	for candidate := framingSourceMap; candidate < framingCount; candidate++ {
		if candidate.getDocumentFormat().isDocument(data) {
			return candidate, true
		}
	}
	return 0, false
}

// addDocument makes all of parent.data one stream, if it is a document that fits the budget.
func (s *searcher) addDocument(parent *layout) (isAdded bool) {
	documentFraming, isFound := findDocumentFraming(parent.data)
	if !isFound {
		return false
	}
	plain, err := documentFraming.getDocumentFormat().expand(nil, parent.data, len(parent.data)+min(s.growthBudget, maxDocumentGrowth*len(parent.data)))
	if err != nil {
		return false
	}
	plain = append(plain, make([]byte, max(len(parent.data)-len(plain), 0))...)
	parent.streams = []stream{{framing: documentFraming, endBit: 8 * len(parent.data), content: layout{data: plain}}}
	s.chargeStream(&parent.streams[0], 1)
	return true
}

// checkDocument returns an error unless a decoder restores s, which is in data.
func (s *stream) checkDocument(data []byte) error {
	restored, err := s.framing.getDocumentFormat().restore(make([]byte, 0, len(data)), s.content.data, len(data))
	if err == nil && !bytes.Equal(restored, data) {
		return errors.New("the document is not in canonical form")
	}
	return err
}

// expandDocument fills plain.
func (f framing) expandDocument(plain, document []byte) error {
	expanded, err := f.getDocumentFormat().expand(plain, document, len(plain))
	clear(plain[copy(plain, expanded):])
	return err
}

// describeDocuments returns the short record for a target that is a document, and a base that is empty or of the same framing, or nil.
// An update may have thousands of small documents.
func describeDocuments(base, target *layout) []byte {
	if len(target.streams) != 1 || !target.streams[0].framing.isDocument() {
		return nil
	}
	documentFraming := target.streams[0].framing
	if len(base.data) > 0 && (len(base.streams) != 1 || base.streams[0].framing != documentFraming) {
		return nil
	}
	return []byte{documentFormatVersion, byte(documentFraming)}
}

// parseDocumentRecord returns the framing in a result of describeDocuments.
func parseDocumentRecord(record []byte) (_ framing, isDocument bool) {
	if len(record) != 2 || record[0] != documentFormatVersion {
		return 0, false
	}
	return framing(record[1]), framing(record[1]).isDocument() && framing(record[1]) < framingCount
}

// expandBaseDocument overwrites document, whose capacity is at least maxSize.
func (b Buffers) expandBaseDocument(documentFraming framing, document []byte, maxSize int) ([]byte, error) {
	if len(document) == 0 {
		return document, nil
	}
	plain, err := documentFraming.getDocumentFormat().expand(b.Scratch, document, maxSize)
	if err != nil {
		return nil, fmt.Errorf("expand base: %w", err)
	}
	clear(document)
	return append(document[:0], plain...)[:max(len(plain), len(document))], nil
}

func (b Buffers) rebuildDocument(documentFraming framing, plain []byte, size int) ([]byte, error) {
	document, err := documentFraming.getDocumentFormat().restore(ensureCapacity(b.Result, size), plain, size)
	if err != nil {
		return nil, fmt.Errorf("rebuild target: %w", err)
	} else if len(document) != size {
		return nil, fmt.Errorf("rebuild target: expected size %d, actual size %d", size, len(document))
	}
	return document, nil
}
