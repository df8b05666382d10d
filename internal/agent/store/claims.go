package store

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A claim tells other processes what this one is doing. It is a read lock on one byte of the layer directory, so it needs no
// write and ends with its process. Claims exclude nobody, and a wait for one has a timeout, because its holder may be paused.
type claim int64

const (
	// repairClaim means that an agent repairs the damage which other processes report.
	repairClaim claim = iota
	// firstRegionClaim plus the index of a region of the disk means that its small objects are being hashed.
	firstRegionClaim
	// firstAccessClaim plus an uptime in milliseconds means that an application waits for the verification of files at that time.
	firstAccessClaim claim = 1 << 60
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

// getAccessClaim returns the access claim of the present time.
func getAccessClaim() claim {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // It fails only for an unknown clock.
	return firstAccessClaim + claim(time.Duration(uptime.Nano()).Milliseconds())
}

// extendAccessClaim adds the access claims until duration from now, so those of a paused process expire.
func (h claimHolder) extendAccessClaim(duration time.Duration) {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(firstAccessClaim), Len: int64(getAccessClaim()-firstAccessClaim) + duration.Milliseconds()}
	_ = unix.FcntlFlock(h.Fd(), unix.F_OFD_SETLK, &lock)
}

func (h claimHolder) removeClaim(target claim) {
	_, _ = h.applyLock(unix.F_OFD_SETLK, target, unix.F_UNLCK)
}

// isClaimedByOther reports whether another claimHolder, of any process, has target.
func (h claimHolder) isClaimedByOther(target claim) bool {
	lockType, err := h.applyLock(unix.F_OFD_GETLK, target, unix.F_WRLCK)
	return err == nil && lockType != unix.F_UNLCK
}
