package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
)

// hasDamagedInode reports whether the filesystem refuses every lookup of an object's name, including those of
// unlink and rename, until fsck repairs it.
func (s *Store) hasDamagedInode(digest object.Digest) bool {
	err := unix.Stat(s.GetObjectPath(digest), new(unix.Stat_t))
	return errors.Is(err, unix.EBADMSG) || errors.Is(err, unix.EUCLEAN)
}

// replaceShard frees the names of damaged inodes: it exchanges a shard directory for one with hardlinks to all other
// objects. The old directory is retired, because mounts still look up files in it. It requires the exclusive object lock.
func (s *Store) replaceShard(shard int) error {
	shardPath, replacement := formatShardPath(shard), retiredDirectory+"/"+rand.Text()
	slog.Warn("replacing an object directory that has a damaged inode; check the filesystem with fsck", "path", s.getPath(shardPath))
	names, err := s.listNames(shardPath)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.getPath(replacement), privateMode); err != nil {
		return err
	}

	for _, name := range names {
		if digest, err := parseHexDigest(name); err != nil || s.hasDamagedInode(digest) {
			continue
		}
		path := s.getPath(shardPath, name)
		if err := immutable.RunUnprotected(path, func() error { return os.Link(path, s.getPath(replacement, name)) }); ignoreAbsence(err) != nil {
			return err
		}
	}
	if err := durable.SyncFilesystem(s.directory); err != nil {
		return err
	}

	if err := unix.Renameat2(unix.AT_FDCWD, s.getPath(replacement), unix.AT_FDCWD, s.getPath(shardPath), unix.RENAME_EXCHANGE); err != nil {
		return fmt.Errorf("replace %s: %w", s.getPath(shardPath), err)
	}
	return s.AdvanceQuarantineStamp()
}

// freeDamagedNames replaces the shards in which one of digests has a damaged inode. It requires the exclusive object lock.
func (s *Store) freeDamagedNames(digests []object.Digest) error {
	for _, digest := range digests {
		if s.hasDamagedInode(digest) {
			if err := s.replaceShard(int(digest[0])); err != nil {
				return err
			}
		}
	}
	return nil
}
