package metadata

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// siteLogName is the start of no tag's name, so the range of its keys has no other. Each entry is a list of site names.
const siteLogName = ":sites"

// siteDirectoryStore holds the rollout.Directory that all tags share.
type siteDirectoryStore struct {
	logs logTable
	// ends has the position of the log under siteLogName.
	ends   *kv.Table[logPosition]
	cached atomic.Pointer[siteDirectory]
}

// siteDirectory is immutable.
type siteDirectory struct {
	*rollout.Directory
	// positions has the position after each entry of the log, starting with the zero position.
	positions []logPosition
}

var emptySiteDirectory = &siteDirectory{Directory: &rollout.Directory{}, positions: make([]logPosition, 1)}

func (d *siteDirectory) getEnd() logPosition { return d.positions[len(d.positions)-1] }

func (d *siteDirectory) includesPosition(position logPosition) bool {
	return position.Length < uint64(len(d.positions)) && d.positions[position.Length] == position
}

func newSiteDirectoryStore(db *kv.Store, logs logTable) *siteDirectoryStore {
	s := &siteDirectoryStore{logs: logs, ends: kv.NewTable[logPosition](db, "tag-log-ends")}
	s.cached.Store(emptySiteDirectory)
	return s
}

// loadDirectory returns a directory that has at least the sites up to position.
func (s *siteDirectoryStore) loadDirectory(ctx context.Context, position logPosition) (*siteDirectory, error) {
	if cached := s.cached.Load(); cached.includesPosition(position) {
		return cached, nil
	}
	return s.loadExactDirectory(ctx, position)
}

// loadExactDirectory returns the directory that ends at position.
func (s *siteDirectoryStore) loadExactDirectory(ctx context.Context, position logPosition) (*siteDirectory, error) {
	base := s.cached.Load()
	if base.getEnd() == position {
		return base, nil
	}
	entries, positions, err := readEntries[[]string](ctx, s.logs, siteLogName, base.getEnd(), position)
	if errors.Is(err, errLogDiverged) {
		base = emptySiteDirectory
		entries, positions, err = readEntries[[]string](ctx, s.logs, siteLogName, base.getEnd(), position)
	}
	if err != nil {
		return nil, err
	}
	loaded := &siteDirectory{Directory: base.AppendNames(slices.Concat(entries...)), positions: slices.Concat(base.positions, positions)}
	s.cached.Store(loaded)
	return loaded, nil
}

// prepareExtension calls extend with the current directory, adds the write of the names that its result has in addition
// to transaction, and returns the position after them.
func (s *siteDirectoryStore) prepareExtension(ctx context.Context, transaction *kv.Transaction, extend func(*rollout.Directory) (*rollout.Directory, error)) (logPosition, error) {
	end, err := s.ends.Get(ctx, siteLogName)
	if err != nil {
		return logPosition{}, err
	}
	current, err := s.loadExactDirectory(ctx, end.Value)
	if err != nil {
		return logPosition{}, err
	}
	extended, err := extend(current.Directory)
	if err != nil {
		return logPosition{}, err
	}
	names := extended.ListNamesAfter(current.Directory)
	if len(names) == 0 {
		return end.Value, nil
	}

	position, err := s.logs.prepareAppend(ctx, transaction, siteLogName, end.Value, names)
	transaction.If = append(transaction.If, s.ends.IfUnchanged(end))
	transaction.Then = append(transaction.Then, s.ends.Put(siteLogName, position))
	return position, err
}
