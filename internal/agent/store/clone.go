package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Clone creates a store in dataDirectory with the tags and images of s and hardlinks to its objects.
// dataDirectory must be on the same filesystem and must not have a store. Linking changes each object's
// ctime, so the next OpenImage in each store rehashes the image once; updates rehash nothing.
// Neither store can be sealed while they share an object, and the clone is not synced: it is meant for seeding test robots.
func (s *Store) Clone(ctx context.Context, dataDirectory string) (*Store, error) {
	clone, err := newStore(dataDirectory)
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(clone.directory); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("clone store to %s: %w", clone.directory, errors.Join(fs.ErrExist, err))
	}
	lock, err := s.lockObjects(unix.LOCK_SH)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	digests, err := s.listObjects(ctx)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(clone.createLayout(), s.UnsealObjects()); err != nil {
		return nil, err
	}
	err = runInParallel(ctx, len(digests), func(index int) error {
		return os.Link(s.GetObjectPath(digests[index]), clone.GetObjectPath(digests[index]))
	})
	if err != nil {
		return nil, fmt.Errorf("clone store: %w", err)
	}
	if s.isMarkedVerified() {
		clone.markVerified()
	}
	return clone, clone.readStateCopies().writeState(current)
}
