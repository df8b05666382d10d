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

// Other processes see a reservation as a locked directory among the batches, whose remainingSpaceFile holds a Space.
const (
	sharedSpacePrefix   = "space-"
	remainingSpaceFile  = "remaining"
	spaceUpdateInterval = time.Second
)

// publishReservation shows the current result of getRemaining to other processes until withdraw is called. If the disk
// refuses that, the reservation binds only this Store.
func (s *Store) publishReservation(getRemaining func() Space) (withdraw func()) {
	directory, err := s.createBatchDirectory(s.reservations.namePrefix)
	if err != nil {
		return func() {}
	}
	writeRemaining := func() {
		content, _ := binary.Append(nil, binary.LittleEndian, getRemaining()) // A Space has a fixed size.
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

		var remaining Space
		content, _ := os.ReadFile(s.getPath(batchDirectory, name, remainingSpaceFile)) // The reservation may just begin or end.
		if _, err := binary.Decode(content, binary.LittleEndian, &remaining); err == nil && errors.Is(lockErr, unix.EWOULDBLOCK) {
			total = total.Add(remaining)
		}
	}
	return total
}
