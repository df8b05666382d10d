package rootfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Entries of a tree directory.
const (
	stubsDirectory = "stubs"
	// recordFile appears after all other entries are synced. A tree without it is not used.
	recordFile = "record"
	// checksumFile has the sum of appendStubState over all paths.
	checksumFile = "checksum"
	// verifiedFile states that all stubs of a tree have been written or compared since the filesystem was mounted.
	verifiedFile = "verified"
)

const (
	treeFormatVersion = 2
	// statWorkerCount is independent of the core count, because a cold disk needs queue depth.
	statWorkerCount = 16
)

var errNoSpaceForTree = errors.New("the data directory cannot hold a layer")

// tree is a locked directory with one overlay layer of stubs. It never changes once it has a record.
type tree struct {
	lock  *os.File
	store *store.Store
	treeRecord
}

// treeRecord detects a deleted, added or renamed stub, which would silently expose a file of another version.
type treeRecord struct {
	// checkedPaths has all paths of a thin layer, and the directories of a base.
	checkedPaths []string
	// checksum is the sum of appendInodeState over checkedPaths. totalChecksum is that over all paths, and only fills its field of the format.
	checksum, totalChecksum uint64
}

func (t *tree) getName() string { return filepath.Base(t.lock.Name()) }

func (t *tree) getPath(name string) string { return filepath.Join(t.lock.Name(), name) }

// verifyRecord also withdraws a damaged base from further use.
func (t *tree) verifyRecord() error {
	data, err := os.ReadFile(t.getPath(recordFile))
	if err != nil {
		return err
	}
	if err = t.compareWithRecord(data); err == nil && !t.store.IsMarkedVerified(t.getPath(verifiedFile)) {
		err = t.compareAllStubs() // Neither a disk fault nor fsck changes the times of an inode.
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(t.getPath(originFile)))
	}
	return nil
}

func (t *tree) compareWithRecord(data []byte) error {
	body := wire.NewReader(data)
	body.ReadFormatVersion(treeFormatVersion)
	t.checksum, t.totalChecksum = uint64(body.ReadSigned()), uint64(body.ReadSigned())
	t.checkedPaths = make([]string, body.ReadCount(body.Len()))
	for index := range t.checkedPaths {
		t.checkedPaths[index] = body.ReadString(manifest.MaxPathLength)
	}
	if err := body.CheckEnd(); err != nil {
		return err
	}

	return t.compareStates(t.checkedPaths, appendInodeState, t.checksum)
}

// createTree writes the stubs of entries into a new tree. Call commitTrees next.
func (m *Manager) createTree(ctx context.Context, request layerRequest, prefix string, entries []manifest.Entry) (*tree, error) {
	var reservedBytes int64
	if request.isForLaterStart { // A start may use the application's space, since it is the application's own.
		reservedBytes = m.store.GetConfiguredMinFreeBytes()
	}
	if !canHoldLayer(filepath.Dir(m.treesDirectory), len(entries)+minWritableInodeCount, reservedBytes) {
		return nil, errNoSpaceForTree
	}
	lock, err := createLockedDirectory(m.treesDirectory, prefix)
	if err != nil {
		return nil, err
	}
	created := &tree{lock: lock, store: m.store}
	if err := created.writeEntries(ctx, entries); err != nil {
		return nil, errors.Join(fmt.Errorf("write layer %s: %w", lock.Name(), err), os.RemoveAll(lock.Name()), lock.Close())
	}
	m.checkNewTreeXattrs(created, entries)
	return created, nil
}

func (t *tree) writeEntries(ctx context.Context, entries []manifest.Entry) (err error) {
	if err := os.Mkdir(t.getPath(stubsDirectory), 0o700); err != nil {
		return err
	}
	if err := writeStubs(ctx, t.getPath(stubsDirectory), entries); err != nil {
		return err
	}

	var otherPaths []string
	isBase := isBaseName(t.getName())
	for position := range entries {
		if !isBase || entries[position].Type == manifest.TypeDirectory {
			t.checkedPaths = append(t.checkedPaths, strings.Clone(entries[position].Path))
		} else {
			otherPaths = append(otherPaths, entries[position].Path)
		}
	}
	if t.checksum, err = t.sumStates(t.checkedPaths, appendInodeState); err != nil {
		return err
	}
	otherChecksum, err := t.sumStates(otherPaths, appendInodeState)
	t.totalChecksum = t.checksum + otherChecksum
	return errors.Join(err, t.writeStubChecksum(append(otherPaths, t.checkedPaths...)))
}

// commitEntries syncs a new tree with the given entries, and then writes its record. A record that a power loss tears is invalid.
func (t *tree) commitEntries(entries []manifest.Entry) error {
	if err := t.syncEntries(entries); err != nil {
		return err
	}

	var record wire.Writer
	record.WriteCount(treeFormatVersion)
	record.WriteSigned(int64(t.checksum))
	record.WriteSigned(int64(t.totalChecksum))
	record.WriteCount(len(t.checkedPaths))
	for _, path := range t.checkedPaths {
		record.WriteString(path)
	}
	t.store.MarkVerified(t.getPath(verifiedFile))
	temporaryPath := t.getPath(recordFile + ".new")
	if err := os.WriteFile(temporaryPath, record, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, t.getPath(recordFile))
}

// syncEntries uses fsync for a small thin layer, because syncfs also waits for other programs' writes. A whiteout has no
// state that the record does not cover.
func (t *tree) syncEntries(entries []manifest.Entry) error {
	isSpecial := func(entry manifest.Entry) bool {
		return entry.Type != manifest.TypeRegular && entry.Type != manifest.TypeDirectory && !layerdiff.IsWhiteout(entry)
	}
	if isBaseName(t.getName()) || len(entries) > maxThinEntryCount || slices.ContainsFunc(entries, isSpecial) {
		return durable.SyncFilesystem(t.lock.Name())
	}

	root, err := os.OpenRoot(t.getPath(stubsDirectory))
	if err != nil {
		return err
	}
	defer root.Close()
	var group errgroup.Group
	group.SetLimit(statWorkerCount)
	for _, entry := range slices.DeleteFunc(slices.Clone(entries), layerdiff.IsWhiteout) {
		group.Go(func() error {
			file, err := root.Open(entry.Path)
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
	}
	return group.Wait()
}
