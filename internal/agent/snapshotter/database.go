package snapshotter

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/containerd/containerd/v2/plugins/snapshots/overlay"
	"github.com/containerd/errdefs"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

// Entries of the snapshotter's directory.
const (
	databaseFile      = "metadata.db"
	snapshotDirectory = "snapshots"
	// databaseCopyFile has a checksum and the content of databaseFile, without which no container finds its writes.
	databaseCopyFile = "metadata-copy"
	// lostDirectory receives the snapshots that a restored database does not list.
	lostDirectory = "lost"
)

// openDatabase starts the overlay snapshotter, after it has restored a damaged or absent database.
func (s *snapshotter) openDatabase(ctx context.Context) error {
	isReplaced, err := s.restoreDatabase()
	if err != nil {
		return fmt.Errorf("restore %s: %w", filepath.Join(s.directory, databaseFile), err)
	}
	// An image is another filesystem than the writable layer, so only xino gives a container's files one st_dev.
	if s.Snapshotter, err = overlay.NewSnapshotter(s.directory, overlay.WithUpperdirLabel, overlay.WithMountOptions([]string{"xino=on"})); err != nil {
		return err
	}
	return s.changeDatabase(func() error {
		if isReplaced {
			return s.moveUnlistedSnapshots(ctx)
		}
		return nil
	})
}

// changeDatabase calls change and then renews the copy. A full disk leaves the copy outdated.
func (s *snapshotter) changeDatabase(change func() error) error {
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	if err := change(); err != nil {
		return err
	}

	content, err := os.ReadFile(filepath.Join(s.directory, databaseFile))
	if err == nil {
		err = durable.WriteChecksummed(filepath.Join(s.directory, databaseCopyFile), content, 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot copy the snapshotter's database", "error", err)
	}
	return nil
}

// restoreDatabase keeps a database that equals the copy, or is readable and newer. Otherwise it installs the copy, or
// removes the database if the copy is unusable too.
func (s *snapshotter) restoreDatabase() (isReplaced bool, err error) {
	path := filepath.Join(s.directory, databaseFile)
	actual, _ := os.ReadFile(path) // readTransactionID reports an unreadable file.
	transactionID := readTransactionID(path)
	var copied []byte
	copyErr := durable.ReadChecksummed(filepath.Join(s.directory, databaseCopyFile), func(content []byte) error {
		copied = content
		return nil
	})
	if transactionID > 0 && (copyErr != nil || bytes.Equal(actual, copied)) {
		return false, nil
	}

	candidatePath := path + ".restored"
	defer os.Remove(candidatePath)
	if err := durable.WriteFile(candidatePath, copied, 0o600); err != nil && transactionID == 0 {
		return false, err
	}
	switch copyID := readTransactionID(candidatePath); {
	case copyID < transactionID:
		return false, nil
	case copyID == 0:
		return true, os.RemoveAll(path)
	}
	slog.Warn("restoring the snapshotter's database from its copy", "path", path)
	return true, errors.Join(os.Rename(candidatePath, path), durable.SyncDirectory(s.directory))
}

// readTransactionID reads all pages of a bbolt file, and returns the ID of its last transaction, or zero if it is unusable.
func readTransactionID(path string) (transactionID int) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }() // bbolt reports a damaged page with a panic.
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true})
	if err != nil {
		return 0
	}
	defer database.Close()

	_ = database.View(func(transaction *bbolt.Tx) error { // An error leaves the result zero.
		err := transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error { return readBucket(bucket, 0) })
		if err == nil {
			transactionID = transaction.ID()
		}
		return err
	})
	return transactionID
}

func readBucket(bucket *bbolt.Bucket, depth int) error {
	const maxDepth = 16
	if depth > maxDepth {
		return fmt.Errorf("buckets are nested more than %d deep", maxDepth)
	}
	return bucket.ForEachBucket(func(name []byte) error { return readBucket(bucket.Bucket(name), depth+1) })
}

// moveUnlistedSnapshots frees the directory names that the database will assign again.
func (s *snapshotter) moveUnlistedSnapshots(ctx context.Context) error {
	isListed := map[string]bool{}
	err := s.Walk(ctx, func(_ context.Context, info snapshots.Info) error {
		isListed[filepath.Dir(info.Labels[directoryLabel])] = true
		return nil
	})
	if err != nil && !errdefs.IsNotFound(err) {
		return err
	}

	entries, err := os.ReadDir(filepath.Join(s.directory, snapshotDirectory))
	for _, entry := range entries {
		if path := filepath.Join(s.directory, snapshotDirectory, entry.Name()); !isListed[path] {
			destination := filepath.Join(s.directory, lostDirectory, entry.Name()+"-"+rand.Text())
			slog.Warn("the record of a snapshot is lost; recreate its container and delete its files", "path", destination)
			err = errors.Join(err, mount.UnmountRecursive(path, unix.MNT_DETACH), os.MkdirAll(filepath.Dir(destination), 0o700), os.Rename(path, destination))
		}
	}
	return err
}
