package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"go.etcd.io/bbolt"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

// The headers of bbolt's file format.
type (
	pageHeader struct {
		ID                 uint64
		Type, ElementCount uint16
		OverflowPageCount  uint32
	}
	branchElement struct {
		KeyOffset, KeySize uint32
		ChildID            uint64
	}
	leafElement struct{ Flags, KeyOffset, KeySize, ValueSize uint32 }
)

const (
	// headerSize is the size of a page header, of an element, and of the header of a bucket.
	headerSize                   = 16
	branchPageType, leafPageType = 1, 2
	bucketFlag                   = 1
)

var errMalformedPage = errors.New("a page is malformed or referenced twice")

// pageChecker refuses damage from which bbolt cannot recover with a panic. In a cycle of pages its cursor allocates
// without end, and an offset beyond a page becomes an invalid pointer that stops Go's garbage collector.
type pageChecker struct {
	file               io.ReaderAt
	pageSize, fileSize uint64
	isVisited          map[uint64]bool
	// buffers has values of type *[]byte, each of pageSize.
	buffers *sync.Pool
}

// ReadTransaction is implemented by bbolt.Tx, and by the result of etcd's Backend.Snapshot.
type ReadTransaction interface {
	DB() *bbolt.DB
	Size() int64
	Cursor() *bbolt.Cursor
	Bucket(name []byte) *bbolt.Bucket
}

// checkPages reads the pages of transaction from file, its database. Every error is checksum.ErrDamaged.
func checkPages(file io.ReaderAt, transaction ReadTransaction) error {
	checker := pageChecker{file: file, pageSize: uint64(transaction.DB().Info().PageSize), fileSize: uint64(transaction.Size()), isVisited: map[uint64]bool{}}
	checker.buffers = &sync.Pool{New: func() any { return new(make([]byte, checker.pageSize)) }}
	if err := checker.checkTree(uint64(transaction.Cursor().Bucket().RootPage())); err != nil {
		return fmt.Errorf("%w: %w", checksum.ErrDamaged, err)
	}
	return nil
}

func (c pageChecker) checkTree(pageID uint64) error {
	if c.isVisited[pageID] || pageID >= c.fileSize/c.pageSize {
		return errMalformedPage
	}
	c.isVisited[pageID] = true

	buffer := c.buffers.Get().(*[]byte)
	defer c.buffers.Put(buffer)
	page, offset := *buffer, pageID*c.pageSize
	if _, err := c.file.ReadAt(page, int64(offset)); err != nil {
		return err
	}
	if overflowSize := uint64(decodePageHeader(page).OverflowPageCount) * c.pageSize; offset+c.pageSize+overflowSize > c.fileSize {
		return errMalformedPage
	} else if overflowSize > 0 {
		page = append(page, make([]byte, overflowSize)...)
		if _, err := c.file.ReadAt(page, int64(offset)); err != nil {
			return err
		}
	}
	return c.checkPage(page)
}

func (c pageChecker) checkPage(page []byte) (err error) {
	header := decodePageHeader(page)
	isTreePage := header.Type == branchPageType || header.Type == leafPageType
	if !isTreePage || len(page) < headerSize*(1+int(header.ElementCount)) {
		return errMalformedPage
	}

	for index := 1; index <= int(header.ElementCount) && err == nil; index++ {
		if remainder := page[index*headerSize:]; header.Type == leafPageType {
			err = c.checkLeafElement(remainder)
		} else if element := decodeHeader[branchElement](remainder); uint64(element.KeyOffset)+uint64(element.KeySize) > uint64(len(remainder)) {
			err = errMalformedPage
		} else {
			err = c.checkTree(element.ChildID)
		}
	}
	return err
}

// checkLeafElement takes the rest of a page from the element on, to which its offset is relative.
func (c pageChecker) checkLeafElement(remainder []byte) error {
	element := decodeLeafElement(remainder)
	valueOffset := uint64(element.KeyOffset) + uint64(element.KeySize)
	if valueOffset+uint64(element.ValueSize) > uint64(len(remainder)) {
		return errMalformedPage
	}
	if element.KeySize == 0 || element.KeySize > bbolt.MaxKeySize { // bbolt reads such a key, but refuses to write its copy.
		return errMalformedPage
	}
	if element.Flags&bucketFlag == 0 {
		return nil
	}

	bucket := remainder[valueOffset:][:element.ValueSize]
	if len(bucket) < headerSize {
		return errMalformedPage
	}
	if rootID := binary.NativeEndian.Uint64(bucket); rootID != 0 {
		return c.checkTree(rootID)
	}
	return c.checkPage(bucket[headerSize:]) // A small bucket is stored inside its parent's page.
}

// decodeLeafElement avoids the reflection of decodeHeader, because it runs for every entry.
func decodeLeafElement(content []byte) leafElement {
	readField := func(index int) uint32 { return binary.NativeEndian.Uint32(content[4*index:]) }
	return leafElement{Flags: readField(0), KeyOffset: readField(1), KeySize: readField(2), ValueSize: readField(3)}
}

// decodePageHeader is decodeHeader without its reflection.
func decodePageHeader(content []byte) pageHeader {
	if len(content) < headerSize {
		return pageHeader{}
	}
	order := binary.NativeEndian
	return pageHeader{ID: order.Uint64(content), Type: order.Uint16(content[8:]), ElementCount: order.Uint16(content[10:]), OverflowPageCount: order.Uint32(content[12:])}
}

// decodeHeader returns the zero value if content is too short.
func decodeHeader[Header any](content []byte) (header Header) {
	_, _ = binary.Decode(content, binary.NativeEndian, &header)
	return header
}
