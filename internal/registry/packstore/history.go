package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	historyFileName = "history.json"
	historyKey      = "id"
)

// ErrForeignMetadata reports that the node's packs were written under other metadata than the cluster now has.
var ErrForeignMetadata = errors.New("the metadata has no record of this node's packs")

// history identifies one metadata store from its first start. The cluster ID cannot: it is part of the configuration,
// so an empty store has it too.
type history struct {
	ID uuid.UUID `json:"id"`
}

// joinHistory refuses metadata under which the local packs were not written. There, they would all be garbage.
func (s *Store) joinHistory(ctx context.Context) error {
	path := filepath.Join(s.directory, historyFileName)
	var saved history
	if err := durable.ReadJSON(path, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("the history file is unreadable; writing it again", "error", err)
	}

	table := kv.NewTable[uuid.UUID](s.metadata.KV, "pack-history")
	current, err := table.Get(ctx, historyKey)
	if err != nil || (current.Exists() && current.Value == saved.ID) {
		return err
	}
	if err := s.checkOwnership(ctx, saved); err != nil {
		return err
	}

	// The ID is new also if one is saved: a node without packs must not vouch for empty metadata.
	saved.ID, err = table.Update(ctx, historyKey, func(id uuid.UUID) uuid.UUID { return cmp.Or(id, uuid.New()) })
	if err != nil {
		return err
	}
	if err := durable.WriteJSON(path, saved, 0o600); err != nil {
		s.logger.Warn("saving the history file failed; the next start repeats it", "error", err)
	}
	return nil
}

// checkOwnership looks for other evidence than the history ID that the local packs belong to the metadata.
func (s *Store) checkOwnership(ctx context.Context, saved history) error {
	files, err := s.cluster.local.ListFiles()
	isEmpty := err == nil && len(files) == 0
	if errors.Is(err, fs.ErrNotExist) || isEmpty {
		return nil
	}
	generation, generationErr := s.metadata.Versions.GetGeneration(ctx)
	if err := errors.Join(err, generationErr, s.catalog.Sync(ctx)); err != nil {
		return err
	}

	// The file is absent after release 1, and after damage.
	hasStoredPacks := len(s.catalog.List()) > 0 || generation.Number > 0
	isHistoryMissing := saved.ID == uuid.Nil && hasStoredPacks
	if isHistoryMissing || slices.ContainsFunc(files, s.isListed) {
		return nil
	}
	return fmt.Errorf("%w (%d files), which are unchanged: if the metadata's disk is not mounted, mount it on every node and start again; "+
		"to start without these packs, move %s away", ErrForeignMetadata, len(files), s.directory)
}

// migrateRecoveryDirectory returns to the replicas the files that release 1 set aside after a metadata rollback.
func migrateRecoveryDirectory(directory string) error {
	recoveryDirectory := filepath.Join(directory, "recovery")
	entries, _ := os.ReadDir(recoveryDirectory) // An unreadable directory stays for the next start.
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(recoveryDirectory, entry.Name()), filepath.Join(directory, "replicas", entry.Name())); err != nil {
			return err
		}
	}

	// Neither path is read any more.
	_, _ = os.Remove(recoveryDirectory), os.Remove(filepath.Join(directory, "checkpoint.v1"))
	return nil
}
