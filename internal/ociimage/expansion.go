package ociimage

import "sync/atomic"

// expansionLimit enforces BlobLayer.LimitsExpansion during one scan.
type expansionLimit struct {
	layer *BlobLayer
	// readSize counts the bytes read from the blob, and substitutes for an unknown blob size.
	readSize              atomic.Int64
	archiveSize, fileSize int64
}

// addFile counts the size that a header states, so an oversized file is refused before it is decompressed.
func (l *expansionLimit) addFile(size int64) error {
	l.fileSize += size
	return l.checkSize(l.fileSize)
}

// Write counts bytes of the uncompressed archive.
func (l *expansionLimit) Write(data []byte) (int, error) {
	l.archiveSize += int64(len(data))
	return len(data), l.checkSize(l.archiveSize)
}

func (l *expansionLimit) checkSize(size int64) error {
	if blobSize := max(l.layer.Blob.Size, l.readSize.Load()); l.layer.LimitsExpansion && size > expansionAllowance+maxExpansionRatio*blobSize {
		return newInvalidError("expanded size %d exceeds the limit of %d bytes plus %d times the blob size %d", size, int64(expansionAllowance), maxExpansionRatio, blobSize)
	}
	return nil
}
