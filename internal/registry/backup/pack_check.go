package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// salvageRangeLength is what one read error costs in a pack that cannot be read whole.
const salvageRangeLength = 256 << 10

// packCheck verifies the packs of a snapshot, and then finds the versions that their damage affects. It is safe for concurrent use.
type packCheck struct {
	storage packStorage

	mutex sync.Mutex
	// damaged has the packs that verifyPacks has found damaged, by name.
	damaged map[string]damagedPack
}

type damagedPack struct {
	intactEntries []pack.Entry
	cause         error
}

func newPackCheck(storage packStorage) *packCheck {
	return &packCheck{storage: storage, damaged: map[string]damagedPack{}}
}

// packConsumer receives a verified pack file and its entries.
type packConsumer func(ctx context.Context, content []byte, entries []pack.Entry) error

// verifyPacks rehashes every chunk of packs. Unless consume is nil, it receives each pack, or a pack of its intact entries.
func (c *packCheck) verifyPacks(ctx context.Context, step string, packs []protocol.PackInfo, consume packConsumer) error {
	return visitPacks(ctx, step, packs, func(ctx context.Context, info protocol.PackInfo) error {
		content, entries, damage := c.readIntactEntries(ctx, info)
		if damage != nil { // A read error may be temporary.
			content, entries, damage = c.readIntactEntries(ctx, info)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if damage != nil {
			c.recordDamage(info, entries, damage)
			content = pack.CopyEntries(content, entries)
		}
		if consume == nil || len(entries) == 0 {
			return nil
		}
		return consume(ctx, content, entries)
	})
}

func (c *packCheck) recordDamage(info protocol.PackInfo, intactEntries []pack.Entry, cause error) {
	cause = fmt.Errorf("%s is absent or corrupt: %w", getPackName(info), cause)
	slog.Warn("a pack of the backup is damaged", "error", cause)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.damaged[getPackName(info)] = damagedPack{intactEntries, cause}
}

// readIntactEntries returns the entries that match their digests in content. damage is nil only if the whole blob is intact.
func (c *packCheck) readIntactEntries(ctx context.Context, info protocol.PackInfo) (content []byte, intact []pack.Entry, damage error) {
	summary := getSummary(info)
	content, readErr := c.storage.ReadBlob(ctx, getPackName(info))
	if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
		content = c.readRemainingRanges(ctx, info)
	}
	intact, isComplete, tableErr := summary.ListIntactEntries(content)
	switch {
	case readErr != nil:
		damage = readErr
	case tableErr != nil:
		damage = tableErr
	case !isComplete:
		damage = errors.New("a chunk does not match its digest")
	default:
		damage = summary.Verify(content)
	}
	return content, intact, damage
}

// readRemainingRanges returns a pack with zeros in place of its unreadable ranges.
func (c *packCheck) readRemainingRanges(ctx context.Context, info protocol.PackInfo) []byte {
	content := make([]byte, min(info.Size, protocol.MaxPackSize))
	for offset := int64(0); offset < int64(len(content)); offset += salvageRangeLength {
		if part, err := c.storage.ReadRange(ctx, getPackName(info), offset, min(salvageRangeLength, info.Size-offset)); err == nil {
			copy(content[offset:], part)
		}
	}
	return content
}

func listPackInfos(stored inventory) (packs []protocol.PackInfo) {
	for _, listed := range stored.Packs {
		packs = append(packs, listed.Info)
	}
	return packs
}

// verifyPackSnapshot is localDirectory.Verify for format 2.
func (s packStorage) verifyPackSnapshot(ctx context.Context, content protocol.MetadataSnapshot, stored inventory) (Damage, error) {
	check := newPackCheck(s)
	if err := check.verifyPacks(ctx, "verifying packs", listPackInfos(stored), nil); err != nil {
		return Damage{}, err
	}
	if err := s.reportDamage(ctx, slices.Collect(maps.Keys(check.damaged))); err != nil {
		slog.Warn("the damage cannot be recorded in the backup, so the next backup may not repair it", "error", err)
	}
	damage, _, err := check.findDamage(ctx, content, listPackInfos(stored), nil)
	return damage, err
}
