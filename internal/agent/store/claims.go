package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// A claim tells other processes what this one is doing. It is a read lock on one byte of the layer directory, so it needs no
// write and ends with its process. Claims exclude nobody, and a wait for one has a timeout, because its holder may be paused.
type claim int64

const (
	// accessClaim means that an application waits for the verification of files.
	accessClaim claim = iota
	// repairClaim means that an agent repairs the damage which other processes report.
	repairClaim
	// firstRegionClaim plus the index of a region of the disk means that its small objects are being hashed.
	firstRegionClaim
	// firstObjectClaim plus a part of its digest means that a large object is being hashed.
	firstObjectClaim claim = 1 << 61
)

// claimHolder holds claims until it is closed. Its methods ignore errors, since a lost claim costs only time.
type claimHolder struct{ *os.File }

func (s *Store) openClaimHolder() claimHolder {
	directory, _ := openUnpolled(s.LayerDirectory()) // With a nil file, each fcntl fails.
	return claimHolder{directory}
}

func (h claimHolder) applyLock(command int, target claim, lockType int16) (resultType int16, err error) {
	lock := unix.Flock_t{Type: lockType, Start: int64(target), Len: 1}
	err = unix.FcntlFlock(h.Fd(), command, &lock)
	return lock.Type, err
}

func (h claimHolder) addClaim(target claim) {
	_, _ = h.applyLock(unix.F_OFD_SETLK, target, unix.F_RDLCK)
}

func (h claimHolder) removeClaim(target claim) {
	_, _ = h.applyLock(unix.F_OFD_SETLK, target, unix.F_UNLCK)
}

// isClaimedByOther reports whether another claimHolder, of any process, has target.
func (h claimHolder) isClaimedByOther(target claim) bool {
	lockType, err := h.applyLock(unix.F_OFD_GETLK, target, unix.F_WRLCK)
	return err == nil && lockType != unix.F_UNLCK
}
