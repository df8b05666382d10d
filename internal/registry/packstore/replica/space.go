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

// HasSpace implements Node.
func (d *Directory) HasSpace(context.Context) (bool, error) {
	return accessDisk(d, diskReadTimeout, d.hasSpace)
}

func (d *Directory) hasSpace() (bool, error) {
	freeBytes, reserveBytes, err := d.measureSpace()
	if err != nil {
		d.health.recordWrite(err)
	}
	return d.WriteFailure() == nil && freeBytes > reserveBytes+min(reserveBytes/2, MaxRangeLength), nil
}

// checkSpace fails with protocol.CodeNoSpace unless requiredBytes fit.
func (d *Directory) checkSpace(requiredBytes int64, request WriteRequest) error {
	freeBytes, reserveBytes, err := d.measureSpace()
	if request.MayUseReserve {
		reserveBytes /= 2
	} else if request.IsUpdate {
		reserveBytes -= reserveBytes / 4
	}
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
