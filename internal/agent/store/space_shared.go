package store

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Other processes see a reservation as a locked directory among the batches, whose remainingSpaceFile holds a publishedSpace.
const (
	sharedSpacePrefix   = "space-"
	remainingSpaceFile  = "remaining"
	spaceUpdateInterval = time.Second
	// reservationTimeout is the age at which other processes ignore a publishedSpace, because its writer is stopped.
	reservationTimeout = time.Minute
)

type publishedSpace struct {
	Remaining  Space
	UpdateTime time.Duration
}

// readMonotonicClock returns a time that all processes share, and that neither a clock step nor a suspension changes.
func readMonotonicClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Every kernel has this clock.
	return time.Duration(now.Nano())
}

// publishReservation shows the current result of getRemaining to other processes until withdraw is called. If the disk
// refuses that, the reservation binds only this Store.
func (s *Store) publishReservation(getRemaining func() Space) (withdraw func()) {
	directory, err := s.createBatchDirectory(s.reservations.namePrefix)
	if err != nil {
		return func() {}
	}
	updateTime := s.reservations.readClock()
	writeRemaining := func() {
		previousTime := updateTime
		if updateTime = s.reservations.readClock(); updateTime-previousTime >= reservationTimeout {
			s.reservations.hasExpired.Store(true)
		}
		content, _ := binary.Append(nil, binary.LittleEndian, publishedSpace{getRemaining(), updateTime}) // It has a fixed size.
		overwriteUnsynced(filepath.Join(directory.Name(), remainingSpaceFile), content)
	}
	writeRemaining()

	var updates sync.WaitGroup
	done := make(chan struct{})
	updates.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(spaceUpdateInterval):
				writeRemaining()
			}
		}
	})
	return sync.OnceFunc(func() {
		close(done)
		updates.Wait()
		_ = os.RemoveAll(directory.Name()) // Otherwise a collection removes it.
		directory.Close()
	})
}

// sumForeignReservations returns what the running updates of other processes will still write.
func (s *Store) sumForeignReservations() (total Space) {
	names, _ := s.listNames(batchDirectory) // NewBatch reports a damaged directory.
	for _, name := range names {
		if !strings.HasPrefix(name, sharedSpacePrefix) || strings.HasPrefix(name, s.reservations.namePrefix) {
			continue
		}
		abandoned, lockErr := lockPath(s.getPath(batchDirectory, name), unix.LOCK_SH|unix.LOCK_NB)
		if lockErr == nil {
			abandoned.Close()
		}

		var published publishedSpace
		content, _ := os.ReadFile(s.getPath(batchDirectory, name, remainingSpaceFile)) // The reservation may just begin or end.
		_, err := binary.Decode(content, binary.LittleEndian, &published)
		if err == nil && errors.Is(lockErr, unix.EWOULDBLOCK) && s.reservations.readClock()-published.UpdateTime < reservationTimeout {
			total = total.Add(published.Remaining)
		}
	}
	return total
}

// renewExpiredReservations returns an error that wraps ErrInsufficientSpace if the reservations of this Store have expired,
// and no longer fit.
func (s *Store) renewExpiredReservations() error {
	if !s.reservations.hasExpired.Swap(false) {
		return nil
	}
	return s.CheckSpace(SpaceRequest{})
}
