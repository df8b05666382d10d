package metadata

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

// FormatVersion is the version of the records that this release writes. It also reads those of version 1.
const FormatVersion = 2

const formatVersionKey = "version"

// getFormatTable holds the version that every node has reached. Release 1 wrote none.
func (s *Store) getFormatTable() *Table[int] { return NewTable[int](s, "format") }

// CheckFormatVersion refuses metadata that a later release has converted. Otherwise a node with an empty data
// directory would take converted metadata for an empty registry.
func (s *Store) CheckFormatVersion(ctx context.Context) error {
	record, err := s.getFormatTable().Get(ctx, formatVersionKey)
	if err != nil {
		return err
	}
	if err := wire.CheckFormatVersion(FormatVersion, max(record.Value, FormatVersion), nil); err != nil {
		return fmt.Errorf("open metadata: %w", err)
	}
	return nil
}

// RequireUpgradedNodes fails with protocol.CodeConflict while a node runs an earlier release. Call it before a write that
// such a node would misread, such as a restriction that it would ignore.
func (s *Store) RequireUpgradedNodes(ctx context.Context) error {
	nodes, err := s.ListNodes(ctx)
	var names []string
	for _, node := range nodes {
		if node.FormatVersion < FormatVersion {
			names = append(names, node.Name)
		}
	}

	if len(names) > 0 {
		return protocol.Errorf(protocol.CodeConflict, "this needs the current release on all nodes: upgrade or remove %s first", strings.Join(names, ", "))
	}
	return err
}

// CompleteUpgrade records FormatVersion if all nodes have reached it. Earlier releases then refuse to start.
func (s *Store) CompleteUpgrade(ctx context.Context) error {
	if err := s.RequireUpgradedNodes(ctx); protocol.HasCode(err, protocol.CodeConflict) {
		return nil
	} else if err != nil {
		return err
	}

	_, err := s.getFormatTable().Update(ctx, formatVersionKey, func(previous int) int { return max(previous, FormatVersion) })
	if errors.Is(err, ErrRestoring) {
		return nil // The next start of a node repeats it.
	}
	return err
}
