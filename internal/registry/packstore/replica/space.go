package replica

import (
	"context"
	"fmt"
	"io/fs"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// The reserve is the free space that replicas leave for etcd, which exits if it cannot write its log, and for
// the index: a fraction of the filesystem, up to maxReserveBytes and maxReserveInodes.
const (
	reserveDivisor   = 5
	maxReserveBytes  = 2 << 30
	maxReserveInodes = 256
)

// Space describes the filesystem of a node.
type Space struct {
	// IsWritable reports that the free space is well above the reserve, and that writes succeed.
	IsWritable bool  `cbor:"1,keyasint,omitempty"`
	FreeBytes  int64 `cbor:"2,keyasint,omitempty"`
	// ReserveBytes is 0 if it is unknown.
	ReserveBytes int64 `cbor:"3,keyasint,omitempty"`
}

// getReserveBytes returns the part of the reserve that request must leave free.
func (s Space) getReserveBytes(request WriteRequest) int64 {
	switch {
	case request.MayUseReserve:
		return s.ReserveBytes / 2
	case request.IsUpdate:
		return s.ReserveBytes - s.ReserveBytes/4
	default:
		return s.ReserveBytes
	}
}

// GetAvailableBytes returns the size of the largest replica that fits with the flags of request.
func (s Space) GetAvailableBytes(request WriteRequest) int64 {
	return max(0, s.FreeBytes-s.getReserveBytes(request))
}

// MeasureSpace implements Node.
func (d *Directory) MeasureSpace(context.Context) (Space, error) {
	return accessDisk(d, diskReadTimeout, func() (Space, error) {
		freeBytes, reserveBytes, err := d.measureSpace()
		if err != nil {
			d.health.recordWrite(err)
		}
		isWritable := d.WriteFailure() == nil && freeBytes > reserveBytes+min(reserveBytes/2, MaxRangeLength)
		return Space{IsWritable: isWritable, FreeBytes: freeBytes, ReserveBytes: reserveBytes}, nil
	})
}

// CheckSpace fails with protocol.CodeNoSpace if WriteFile would now refuse a replica of size bytes for lack of space.
func (d *Directory) CheckSpace(size int64) error {
	_, err := accessDisk(d, diskReadTimeout, func() (struct{}, error) {
		return struct{}{}, d.checkSpace(d.pendingBytes.Load()+size, WriteRequest{})
	})
	return err
}

// checkSpace fails with protocol.CodeNoSpace unless requiredBytes fit.
func (d *Directory) checkSpace(requiredBytes int64, request WriteRequest) error {
	freeBytes, reserveBytes, err := d.measureSpace()
	reserveBytes = Space{ReserveBytes: reserveBytes}.getReserveBytes(request)
	if err != nil || freeBytes-requiredBytes >= reserveBytes {
		return err
	}
	return protocol.Errorf(protocol.CodeNoSpace, "disk is full: %s required, %s free, %s reserved for metadata; add space, or delete versions and run wisp gc",
		humanize.IBytes(uint64(requiredBytes)), humanize.IBytes(uint64(freeBytes)), humanize.IBytes(uint64(reserveBytes)))
}

func (d *Directory) measureSpace() (freeBytes, reserveBytes int64, err error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(d.replicaDirectory, &usage); err != nil {
		return 0, 0, &fs.PathError{Op: "get free space of", Path: d.replicaDirectory, Err: err}
	}
	// A filesystem that allocates inodes on demand reports none.
	if usage.Files > 0 && usage.Ffree < min(usage.Files/reserveDivisor, maxReserveInodes) {
		return 0, 0, &fs.PathError{Op: "allocate an inode in", Path: d.replicaDirectory, Err: fmt.Errorf("%d free inodes are reserved for metadata: %w", usage.Ffree, unix.ENOSPC)}
	}
	return int64(usage.Bavail) * usage.Frsize, min(int64(usage.Blocks)*usage.Frsize/reserveDivisor, maxReserveBytes), nil
}
