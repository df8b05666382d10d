package raftlog

import (
	"encoding/binary"
	"fmt"
	"io"

	"go.etcd.io/bbolt"
)

// The layout of a bbolt page: a header of 16 bytes, and elements of 16 bytes.
const (
	pageHeaderSize, pageElementSize = 16, 16
	pageTypeOffset, pageCountOffset = 8, 10
	branchChildOffset               = 8
	branchPageType, leafPageType    = 1, 2
)

// checkPageTrees refuses a page that is reachable twice. In such a cycle, bbolt's cursor allocates memory without end,
// and bbolt's own check overflows the stack. Neither is recoverable.
func checkPageTrees(file io.ReaderAt, transaction *bbolt.Tx) error {
	isVisited := map[uint64]bool{}
	checkBucket := func(_ []byte, bucket *bbolt.Bucket) error {
		if bucket.RootPage() == 0 {
			return nil // The bucket is stored inside its parent's page.
		}
		return checkPageTree(file, transaction.DB().Info().PageSize, uint64(bucket.RootPage()), isVisited)
	}

	if err := checkBucket(nil, transaction.Cursor().Bucket()); err != nil {
		return err
	}
	return transaction.ForEach(checkBucket)
}

func checkPageTree(file io.ReaderAt, pageSize int, pageID uint64, isVisited map[uint64]bool) error {
	header, offset := make([]byte, pageHeaderSize), int64(pageID)*int64(pageSize)
	if _, err := file.ReadAt(header, offset); err != nil {
		return fmt.Errorf("read page %d: %w", pageID, err)
	}

	pageType := binary.NativeEndian.Uint16(header[pageTypeOffset:])
	if isVisited[pageID] || pageType != branchPageType && pageType != leafPageType {
		return fmt.Errorf("page %d is referenced twice, or has the invalid type %d", pageID, pageType)
	}
	isVisited[pageID] = true
	if pageType == leafPageType {
		return nil
	}

	elements := make([]byte, pageElementSize*int(binary.NativeEndian.Uint16(header[pageCountOffset:])))
	if _, err := file.ReadAt(elements, offset+pageHeaderSize); err != nil {
		return fmt.Errorf("read page %d: %w", pageID, err)
	}
	for ; len(elements) > 0; elements = elements[pageElementSize:] {
		if err := checkPageTree(file, pageSize, binary.NativeEndian.Uint64(elements[branchChildOffset:]), isVisited); err != nil {
			return err
		}
	}
	return nil
}
