package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/wire"
)

// The state is stored twice, with a checksum and a generation. A writer overwrites one copy at a time, so a power loss
// or a damaged file leaves the other. Overwriting allocates no block and no inode, so a rollback works on a full disk.
var stateFiles = [2]string{"state.json", "state-copy.json"}

// stateSlackSize is the minimum number of trailing spaces, into which the state can grow on a full disk.
const stateSlackSize = 16 << 10

// stateCopy is the result of reading one state file.
type stateCopy struct {
	path    string
	content []byte
	state   *state
	err     error
}

// stateCopies holds the newest valid copy at index 0, if there is one.
type stateCopies [2]stateCopy

func (c stateCopies) areIdentical() bool {
	return c[0].err == nil && c[1].err == nil && bytes.Equal(c[0].content, c[1].content)
}

// getError returns nil if the state can be used. An error that wraps fs.ErrNotExist or durable.ErrDamaged applies to both copies.
func (c stateCopies) getError() error {
	for _, candidate := range c {
		if errors.Is(candidate.err, wire.ErrUnsupportedVersion) {
			return candidate.err
		}
	}
	if c[0].err == nil {
		return nil
	}

	for _, candidate := range c {
		if !isStateLost(candidate.err) {
			return candidate.err
		}
	}
	if errors.Is(c[0].err, fs.ErrNotExist) && errors.Is(c[1].err, fs.ErrNotExist) {
		return c[0].err
	}
	return fmt.Errorf("both state files are unusable until the agent or \"wisp pull\" rebuilds them: %w: %s; %s", durable.ErrDamaged, c[0].err.Error(), c[1].err.Error())
}

func isStateLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged)
}

// readStateCopies takes no lock, so it repeats both reads while one is invalid, until the content is stable. A torn second copy
// may belong to the write after the one that has replaced the first copy since its read.
func (s *Store) readStateCopies() (copies stateCopies) {
	for previous := (stateCopies{}); ; previous = copies {
		first := readStateCopy(s.getPath(stateFiles[0]), stateCopy{})
		second := readStateCopy(s.getPath(stateFiles[1]), first)
		copies = stateCopies{first, second}
		// A first copy of release 1 has no generation. It is authoritative until a migration has replaced it.
		if second.err == nil && (first.err != nil || (first.state.Generation != 0 && first.state.Generation < second.state.Generation)) {
			return stateCopies{second, first}
		}
		isUnchanged := previous[0].path != "" && bytes.Equal(first.content, previous[0].content) && bytes.Equal(second.content, previous[1].content)
		if (first.err == nil && second.err == nil) || isUnchanged {
			return copies
		}
	}
}

// readStateCopy shares the state of other if the content is equal.
func readStateCopy(path string, other stateCopy) stateCopy {
	content, err := os.ReadFile(path)
	if err != nil {
		return stateCopy{path: path, err: err}
	}

	result := stateCopy{path: path, content: bytes.TrimRight(content, " ")}
	if other.state != nil && other.err == nil && bytes.Equal(other.content, result.content) {
		result.state = other.state
	} else if result.state, err = decodeState(result.content); err != nil {
		result.err = fmt.Errorf("read %s: %w", path, err)
	} else {
		result.state.restoreExtension(filepath.Dir(path))
	}
	return result
}

// readState returns a durable state, so a power loss cannot revert a sequence that a caller has seen.
func (s *Store) readState() (*state, error) {
	copies := s.readStateCopies()
	if err := copies.getError(); err != nil {
		return nil, err
	}

	if !copies.areIdentical() {
		// A writer may not have synced the newer copy yet. A disk that refuses the sync must still start its images.
		_ = errors.Join(syncFile(copies[0].path), durable.SyncDirectory(s.directory))
	}
	s.applySettings(copies[0].state)
	copies[0].state.readPublishedImages()
	return copies[0].state, nil
}

// updateState calls modify under the state lock and, if it returns true, durably stores the result.
func (s *Store) updateState(modify func(*state) (isModified bool)) error {
	lock, err := s.lockState()
	if err != nil {
		return err
	}
	defer lock.Close()

	copies := s.readStateCopies()
	if err := copies.getError(); err != nil {
		return err
	}
	s.applySettings(copies[0].state)
	if !modify(copies[0].state) {
		return nil
	}
	return copies.writeState(copies[0].state)
}

// repairState rewrites a state file that is damaged, outdated or of release 1. If both are lost, it starts with no
// image. The objects then count as unreferenced content, which the next update reuses.
func (s *Store) repairState() error {
	if s.readStateCopies().areIdentical() {
		return nil
	}
	if err := s.createLayout(); err != nil {
		slog.Warn("cannot restore the store's directories", "error", err)
	}
	lock, err := s.lockState()
	if err != nil {
		return err
	}
	defer lock.Close()

	copies := s.readStateCopies()
	switch err := copies.getError(); {
	case copies.areIdentical():
		return nil
	case isStateLost(err):
		return s.rebuildState(copies, err)
	case err != nil:
		return err
	case copies[1].err != nil && copies[0].state.Generation != 0:
		slog.Warn("restoring a state file from its copy", "cause", copies[1].err)
	}
	return copies.writeState(copies[0].state)
}

func (s *Store) rebuildState(copies stateCopies, cause error) error {
	rebuilt := newState()
	rebuilt.restoreExtension(s.directory)
	s.applySettings(rebuilt)
	for shard := 0; shard < shardCount && !rebuilt.HasUnreferencedContent; shard++ {
		names, err := s.listNames(formatShardPath(shard))
		rebuilt.HasUnreferencedContent = len(names) > 0 || err != nil
	}
	if rebuilt.HasUnreferencedContent {
		slog.Error("the store's state is lost; images return when they are pulled, from the stored files", "cause", cause)
	} else {
		s.markVerified()
	}

	if err := durable.SyncFilesystem(s.directory); err != nil { // The layout precedes the state.
		return err
	}
	return copies.writeState(rebuilt)
}

// writeState requires the state lock. It succeeds once one copy is durable.
func (c stateCopies) writeState(updated *state) error {
	updated.FormatVersion, updated.Generation = formatVersion, updated.Generation+1
	content, err := durable.EncodeJSON(updated.writeExtension(filepath.Dir(c[0].path)))
	if err != nil {
		return err
	}

	newer, older := c[0], c[1]
	olderErr := writeStateFile(older.path, content)
	if olderErr == nil {
		if err = writeStateFile(newer.path, content); err != nil && updated.Generation == 1 {
			return err // A file of release 1 would take precedence.
		}
	} else if err = replaceStateFile(newer.path, content); err != nil { // The only valid copy is never overwritten.
		// The page cache must not show readers a state that the disk may lack.
		_ = overwriteStateFile(older.path, newer.content)
		return fmt.Errorf("store the state: %w", olderErr)
	}

	if err = errors.Join(olderErr, err); err != nil {
		slog.Warn("the state has only one current copy", "error", err)
	}
	return nil
}

// writeStateFile falls back to a new inode, which also avoids a bad sector.
func writeStateFile(path string, content []byte) error {
	if overwriteStateFile(path, content) == nil {
		return nil
	}
	return replaceStateFile(path, content)
}

func replaceStateFile(path string, content []byte) error {
	return durable.WriteVerified(path, appendSpaces(content, 2*stateSlackSize), sharedFileMode)
}

func overwriteStateFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}

	padded := appendSpaces(content, max(0, int(info.Size())-len(content)))
	if _, err := file.Write(padded); err != nil {
		return err
	}
	if len(padded)-len(content) < stateSlackSize {
		_, _ = file.Write(appendSpaces(nil, 2*stateSlackSize)) // On a full disk the file keeps its size.
	}
	return os.NewSyscallError("fdatasync "+path, unix.Fdatasync(int(file.Fd())))
}

func appendSpaces(content []byte, count int) []byte {
	return slices.Concat(content, bytes.Repeat([]byte{' '}, count))
}

// evictStateFiles makes the next read of the state files use the disk.
func (s *Store) evictStateFiles() {
	for _, name := range stateFiles {
		evictCachedPages(s.getPath(name))
	}
}
