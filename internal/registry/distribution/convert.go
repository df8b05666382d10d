package distribution

import (
	"context"
	"errors"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// minConvertedSize is the size below which a recipe would save too little.
const minConvertedSize = 16 << 10

func (r *record) isConvertible() bool {
	return r.Recipe.IsZero() && !r.IsUnsuitableForRecipe && !r.Scan.Listing.IsZero() && r.Content.Size >= minConvertedSize
}

// convertLayers replaces original layers with recipes. It runs in a collection, because only that frees their
// space. A failure, such as a full disk, must not stop the collection; the next one tries again.
func (s *Service) convertLayers(ctx context.Context) error {
	blobs, _, err := s.records.List(ctx, blobPrefix)
	if err != nil {
		return err
	}
	conversions, conversionContext := errgroup.WithContext(ctx)
	conversions.SetLimit(min(max(runtime.GOMAXPROCS(0)/8, 2), 4))
	for _, blob := range blobs {
		if blob.Value.isConvertible() {
			conversions.Go(func() error { return s.convertLayer(conversionContext, blob.Key, blob.Value) })
		}
	}
	if err := conversions.Wait(); err != nil {
		s.Logger.Warn("cannot replace layers with recipes", "error", err)
	}
	return ctx.Err()
}

// convertLayer returns only the errors that the other conversions would have too: a full disk, and the end of ctx.
func (s *Service) convertLayer(ctx context.Context, key string, blob record) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := s.replaceWithRecipe(ctx, key, blob)
	if errors.Is(err, layerrecipe.ErrUnsuitable) {
		s.Logger.Info("layer keeps its original form", "layer", getKeyDigest(key), "reason", err)
		_, err = s.rewriteRecord(ctx, key, func(value *record) { value.IsUnsuitableForRecipe = true })
	}
	if err == nil || ctx.Err() != nil || protocol.HasCode(err, protocol.CodeNoSpace) {
		return err
	}
	if !isUnknown(err) && !packstore.IsDataLoss(err) {
		s.Logger.Warn("cannot replace layer with a recipe", "layer", getKeyDigest(key), "error", err)
	}
	return nil
}

// replaceWithRecipe changes the record of a blob only after the stored recipe has yielded exactly its content.
func (s *Service) replaceWithRecipe(ctx context.Context, key string, blob record) error {
	sink := newDeduplicatingSink(ctx, s.Packs)
	defer sink.Close()
	root, err := layerrecipe.Build(ctx, func() io.ReadCloser { return s.openContent(ctx, key, blob) }, sink)
	if err != nil {
		return err
	}
	if err := sink.commitObjects(ctx); err != nil {
		return err
	}
	if err := layerrecipe.Verify(ctx, s.Packs, root, blob.Content); err != nil {
		return err
	}
	return s.recordRecipe(ctx, key, blob.Content, root, func(*record) {})
}

// recordRecipe makes root the stored form of a blob. A blob that was deleted meanwhile returns as a dead record.
func (s *Service) recordRecipe(ctx context.Context, key string, content object.Info, root object.Digest, modify func(*record)) error {
	digests, err := s.listObjects(ctx, closure{key: {Recipe: root}})
	if err != nil {
		return err
	}
	return s.storeRecord(ctx, key, digests, func(stored *kv.Record[record], _ *kv.Transaction) error {
		stored.Value.Content, stored.Value.Recipe, stored.Value.Parts = content, root, nil
		modify(&stored.Value)
		return nil
	})
}
