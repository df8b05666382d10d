package bundle

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// readConcurrency hides the latency of a source that fetches small objects from other nodes.
const readConcurrency = 16

// readInputs returns the content and the bases of items. An item whose base is unreadable gets none.
func readInputs(ctx context.Context, items []Item, source object.Source) (run, error) {
	all := run{content: make([]byte, measureContent(items))}
	remaining := all.content
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for _, item := range items {
		current := &input{Item: item, target: remaining[:item.Target.Length]}
		all.inputs, remaining = append(all.inputs, current), remaining[item.Target.Length:]
		group.Go(func() error {
			if err := readTarget(ctx, current.target, item, source); err != nil {
				return fmt.Errorf("read object %s: %w", item.Target.Digest, err)
			}
			return nil
		})
		group.Go(func() error {
			current.base, current.baseErr = ReadBase(ctx, source, item.Base)
			return ctx.Err()
		})
	}
	return all, group.Wait()
}

func readTarget(ctx context.Context, buffer []byte, item Item, source object.Source) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	reader, err := source.OpenObject(ctx, item.Target.Digest)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := checkSize(reader, item.TargetSize); err != nil {
		return err
	}
	if count, err := reader.ReadAt(buffer, item.Target.Offset); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), item.Target.Offset, err)
	}
	if item.Target.Length == item.TargetSize {
		if actual := object.ComputeDigest(buffer); actual != item.Target.Digest {
			return fmt.Errorf("%w: actual digest %s", object.ErrCorrupt, actual)
		}
	}
	return nil
}

func checkSize(reader object.Reader, expected int64) error {
	if reader.Size() != expected {
		return fmt.Errorf("%w: expected size %d, actual size %d", object.ErrCorrupt, expected, reader.Size())
	}
	return nil
}

// visitBase calls visit with the concatenated extents of base.
func visitBase(ctx context.Context, source object.Source, base Base, visit func(io.Reader) error) error {
	reader, err := source.OpenObject(ctx, base.Digest)
	if err == nil {
		defer reader.Close()
		extents := make([]io.Reader, len(base.Extents))
		for index, extent := range base.Extents {
			extents[index] = io.NewSectionReader(reader, extent.Offset, extent.Length)
		}
		err = visit(io.MultiReader(extents...))
	}
	if err != nil {
		return fmt.Errorf("read base %s: %w", base.Digest, err)
	}
	return nil
}

// ReadBase returns the content of base, or nil if it has no extents.
func ReadBase(ctx context.Context, source object.Source, base Base) ([]byte, error) {
	if len(base.Extents) == 0 {
		return nil, nil
	}
	content := make([]byte, base.Size())
	err := visitBase(ctx, source, base, func(extents io.Reader) error {
		_, err := io.ReadFull(extents, content)
		return err
	})
	if err != nil {
		return nil, err
	}
	return content, nil
}

func copyBase(ctx context.Context, output io.Writer, source object.Source, base Base) error {
	return visitBase(ctx, source, base, func(extents io.Reader) error { return wire.CopyExactly(output, extents, base.Size()) })
}
