package container

import (
	"bytes"
	"errors"
	"time"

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
