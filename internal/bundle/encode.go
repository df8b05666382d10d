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

// Encode writes the bundle of spec, at most MaxEncodedSize bytes, in the shortest encoding among codecs and
// CodecStored. It verifies the digests of whole objects and relies on source for partial ranges. It holds
// the bundle's content in memory, and one build always produces the same bytes for the same arguments.
func Encode(ctx context.Context, output io.Writer, spec Spec, source object.Source, codecs []Codec) error {
	if err := encodeBundle(ctx, output, section{spec, source}, codecs); err != nil {
		return fmt.Errorf("encode bundle: %w", err)
	}
	return nil
}

func encodeBundle(ctx context.Context, output io.Writer, items section, codecs []Codec) error {
	if err := items.Validate(); err != nil {
		return err
	}
	content, err := readTargets(ctx, items.Spec, items.source)
	if err != nil {
		return err
	}
	var bestCodec Codec
	var bestPayload []byte
	for index, codec := range negotiateCodecs(codecs) {
		payload, err := sectionCodecs[codec].encodeSection(ctx, items, content)
		if err != nil {
			return fmt.Errorf("codec %d: %w", codec, err)
		}
		if index == 0 || len(payload) < len(bestPayload) {
			bestCodec, bestPayload = codec, payload
		}
	}
	var header wire.Writer
	for _, field := range [...]int{formatVersion, int(bestCodec), len(items.Items), len(bestPayload)} {
		header.WriteCount(field)
	}
	if _, err := output.Write(header); err != nil {
		return err
	}
	_, err = output.Write(bestPayload)
	return err
}

// readTargets returns the concatenated target ranges of spec.
func readTargets(ctx context.Context, spec Spec, source object.Source) ([]byte, error) {
	content := make([]byte, spec.DecodedSize())
	remaining := content
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for _, item := range spec.Items {
		buffer := remaining[:item.Target.Length]
		remaining = remaining[item.Target.Length:]
		group.Go(func() error {
			if err := readTarget(ctx, buffer, item, source); err != nil {
				return fmt.Errorf("read object %s: %w", item.Target.Digest, err)
			}
			return nil
		})
	}
	return content, group.Wait()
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
	if reader.Size() != item.TargetSize {
		return fmt.Errorf("%w: expected size %d, actual size %d", object.ErrCorrupt, item.TargetSize, reader.Size())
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
