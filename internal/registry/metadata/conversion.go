package metadata

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const conversionRetryInterval = 10 * time.Second

// A conversion brings the records of one subject from any earlier format to formatVersion. It starts once no node of
// an earlier release can serve, and again after each restore.
//
// Nodes serve requests meanwhile, several may run it at once, and any may stop at any point. So convert must be
// idempotent, each of its writes conditional on the records that it has read, and the subject's readers and writers
// correct on records that are not yet converted.
type conversion struct {
	// name is stored, and never changes.
	name          string
	formatVersion int
	convert       func(context.Context) error
}

// listConversions returns the conversions in the order in which they run. Each may rely on those before it. A new one
// goes last.
func listConversions(s *Store) []conversion {
	return []conversion{
		{name: "site-access", formatVersion: Release4FormatVersion, convert: s.Sites.convertAccess},
		{name: "robots", formatVersion: Release4FormatVersion, convert: s.Robots.convertRobots},
		{name: "tags", formatVersion: Release4FormatVersion, convert: s.Tags.convertTags},
		{name: "version-layers", formatVersion: Release4FormatVersion, convert: s.Versions.convertLayers},
	}
}

// convertRecords runs the unfinished conversions whose format version is recorded. It fails with ErrRestoring if a restore
// overlaps it, because the restore may add records that a conversion has not seen.
func (s *FormatStore) convertRecords(ctx context.Context) error {
	version, err := s.GetMinFormatVersion(ctx)
	if err != nil || version < Release4FormatVersion {
		return err
	}
	ctx, err = s.store.Backups.ExcludeRestore(ctx)
	if err != nil {
		return err
	}

	for _, conversion := range s.conversions {
		if conversion.formatVersion > version {
			break
		}
		if err := s.runConversion(ctx, conversion); err != nil {
			return fmt.Errorf("convert %s to format version %d: %w", conversion.name, conversion.formatVersion, err)
		}
	}
	return nil
}

func (s *FormatStore) runConversion(ctx context.Context, conversion conversion) error {
	if record, err := s.finishedConversions.Get(ctx, conversion.name); err != nil || record.Exists() {
		return err
	}
	if err := conversion.convert(ctx); err != nil {
		return err
	}
	_, err := s.db.Commit(ctx, kv.Transaction{Then: []kv.Operation{s.finishedConversions.Put(conversion.name, true)}})
	return err
}

// resetConversions returns the operation that makes all conversions run again.
func (s *FormatStore) resetConversions() kv.Operation { return s.finishedConversions.DeleteAll() }

// StartConversionRetries finishes an upgrade that another node has begun before it failed, until the store closes.
func (s *FormatStore) StartConversionRetries() {
	s.db.StartTask(func(ctx context.Context) {
		for notify.Sleep(ctx, conversionRetryInterval) == nil {
			err := s.CompleteUpgrade(ctx)
			isTransient := errors.Is(err, kv.ErrUnavailable) || ctx.Err() != nil
			if err != nil && !isTransient {
				s.logger.Warn("complete the upgrade of the metadata", "error", err)
			}
		}
	})
}
