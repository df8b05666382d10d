package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/wire"
)

// The versions of the records that each release writes. A release also reads those of all earlier ones.
const (
	Release3FormatVersion = 3
	Release4FormatVersion = 4
	Release5FormatVersion = 5
	// FormatVersion is that of this release.
	FormatVersion = Release5FormatVersion
)

const formatVersionKey = "version"

// FormatStore holds the format version of the records, and converts them to it.
type FormatStore struct {
	subject
	// conversions is the result of listConversions.
	conversions []conversion
	// finishedConversions is keyed by the names of conversions.
	finishedConversions *kv.Table[bool]
	// knownVersion caches the highest result of GetMinFormatVersion that hasFormat has seen.
	knownVersion atomic.Int64
}

// getFormatTable holds the version that every node has reached. Release 1 wrote none.
func (s *FormatStore) getFormatTable() *kv.Table[int] { return kv.NewTable[int](s.db, "format") }

// GetMinFormatVersion returns the format version below which a node refuses to start, or 0.
func (s *FormatStore) GetMinFormatVersion(ctx context.Context) (int, error) {
	record, err := s.getFormatTable().Get(ctx, formatVersionKey)
	return record.Value, err
}

// HasRelease4Format reports whether no node of release 3 can run any more. From then on, it reads nothing.
func (s *FormatStore) HasRelease4Format(ctx context.Context) (bool, error) {
	return s.hasFormat(ctx, Release4FormatVersion)
}

// HasRelease5Format reports whether no node of release 4 can run any more. From then on, it reads nothing.
func (s *FormatStore) HasRelease5Format(ctx context.Context) (bool, error) {
	return s.hasFormat(ctx, Release5FormatVersion)
}

func (s *FormatStore) hasFormat(ctx context.Context, expectedVersion int) (bool, error) {
	knownVersion := s.knownVersion.Load()
	if knownVersion >= int64(expectedVersion) {
		return true, nil
	}
	version, err := s.GetMinFormatVersion(ctx)
	if err != nil {
		return false, err
	}
	s.knownVersion.CompareAndSwap(knownVersion, int64(version))
	return version >= expectedVersion, nil
}

// shouldCompress selects the tables in which a release rewrites a record of every site. It reads nothing, so it holds only after
// a call of HasRelease5Format, which precedes each write of reports.
func (s *Store) shouldCompress(recordKey string) bool {
	table, _, _ := strings.Cut(recordKey, "/")
	return slices.Contains([]string{"leases", "site-status", "site-activity"}, table) && s.Format.knownVersion.Load() >= Release5FormatVersion
}

// FollowMinFormatVersion calls apply with the result of GetMinFormatVersion before it returns, and after each change until
// the store closes.
func (s *FormatStore) FollowMinFormatVersion(ctx context.Context, apply func(version int)) error {
	mirror, err := kv.NewMirror(ctx, s.getFormatTable())
	if err != nil {
		return err
	}
	apply(mirror.Get(formatVersionKey).Value)
	s.db.StartTask(func(ctx context.Context) {
		_ = mirror.WaitUntil(ctx, func() bool { // The only error is that of ctx.
			apply(mirror.Get(formatVersionKey).Value)
			return false
		})
	})
	return nil
}

// CheckFormatVersion refuses metadata that a later release has converted. Otherwise a node with an empty data
// directory would take converted metadata for an empty registry.
func (s *FormatStore) CheckFormatVersion(ctx context.Context) error {
	version, err := s.GetMinFormatVersion(ctx)
	if err != nil {
		return err
	}
	if err := wire.CheckFormatVersion(FormatVersion, max(version, FormatVersion), nil); err != nil {
		return fmt.Errorf("open metadata: %w", err)
	}
	return nil
}

// RequireUpgradedNodes fails with protocol.CodeConflict while a node runs a release below formatVersion. Call it before
// a write that such a node would misread, such as a restriction that it would ignore.
func (s *FormatStore) RequireUpgradedNodes(ctx context.Context, formatVersion int) error {
	nodes, err := s.store.Nodes.ListNodes(ctx)
	if nodes = slices.DeleteFunc(nodes.ListCoreNodes(), func(node Node) bool { return node.FormatVersion >= formatVersion }); len(nodes) > 0 {
		return protocol.Errorf(protocol.CodeConflict, "this needs the current release on all nodes: upgrade or remove %s first", strings.Join(ListNodeNames(nodes), ", "))
	}
	return err
}

// GetCommonFormatVersion returns the highest format version that every node has reached.
func (s *FormatStore) GetCommonFormatVersion(ctx context.Context) (int, error) {
	nodes, err := s.store.Nodes.ListNodes(ctx)
	if err != nil {
		return 0, err
	}
	version := FormatVersion
	for _, node := range nodes.ListCoreNodes() {
		version = min(version, max(node.FormatVersion, 1))
	}
	return version, nil
}

// CompleteUpgrade records the format version that all nodes have reached. Earlier releases then refuse to start.
// It also converts the records to that version.
func (s *FormatStore) CompleteUpgrade(ctx context.Context) error {
	version, err := s.GetCommonFormatVersion(ctx)
	if err != nil || version < Release3FormatVersion {
		return err
	}
	_, err = s.getFormatTable().Update(ctx, formatVersionKey, func(previous int) int { return max(previous, version) })
	if err == nil {
		err = s.convertRecords(ctx)
	}
	if errors.Is(err, ErrRestoring) {
		return nil // The restore repeats it.
	}
	return err
}
