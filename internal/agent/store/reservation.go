package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

// reservationFile is an array of digests in a batch's directory.
const reservationFile = "reserved"

// Reserve protects digests from collection, and then returns those that the store does not hold, as
// Store.FindMissing does. Objects that are staged but not committed count as missing.
func (b *Batch) Reserve(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	if err := b.appendReservations(digests); err != nil {
		return nil, fmt.Errorf("reserve %d objects: %w", len(digests), err)
	}
	return b.store.FindMissing(ctx, digests)
}

// ProtectImage protects the held image with the given root digest from collection, if there is one.
func (b *Batch) ProtectImage(root object.Digest) error {
	pin, err := b.store.createPin(root)
	if err != nil {
		return fmt.Errorf("pin manifest %s: %w", root, err)
	}

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pins = append(b.pins, pin)
	return nil
}

func (b *Batch) appendReservations(digests []object.Digest) error {
	data := make([]byte, 0, len(digests)*sha256.Size)
	for _, digest := range digests {
		data = append(data, digest[:]...)
	}
	lock, err := b.store.lockObjects(unix.LOCK_SH)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := os.OpenFile(filepath.Join(b.directory.Name(), reservationFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close(), b.store.applyStoreOwner(file.Name()))
}

// readReservations returns the objects that open batches protect, and removes abandoned batches.
func (s *Store) readReservations() (map[object.Digest]bool, error) {
	names, err := s.pruneUnlockedEntries(batchDirectory)
	if err != nil {
		return nil, err
	}
	isReserved := map[object.Digest]bool{}
	for _, name := range names {
		data, err := os.ReadFile(s.getPath(batchDirectory, name, reservationFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for ; len(data) >= sha256.Size; data = data[sha256.Size:] {
			isReserved[object.Digest(data)] = true
		}
	}
	return isReserved, nil
}
