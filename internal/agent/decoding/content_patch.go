package decoding

import (
	"bufio"
	"context"
	"io"
	"os"

	"github.com/wisp-registry/wisp/internal/agent/decoding/patch"
	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/wire"
)

// encodePatch returns a file with the compressed patches of the items of a bundle.
func (s *session) encodePatch(index int, content io.Reader) (*os.File, error) {
	return spool.CreateIn(s.Update.SpoolDirectory, func(file io.Writer) error {
		output := peer.NewCompressingWriter(file)
		if err := s.visitItems(s.lifetime, index, func(base []byte, size int64) error { return patch.Encode(output, base, content, size) }); err != nil {
			return err
		}
		return output.Flush()
	})
}

// decodePatch writes the content of a bundle, given the result of encodePatch.
func (s *session) decodePatch(ctx context.Context, output io.Writer, index int, compressed io.Reader) error {
	input := bufio.NewReader(peer.NewDecompressingReader(compressed))
	if err := s.visitItems(ctx, index, func(base []byte, size int64) error { return patch.Decode(output, base, input, size) }); err != nil {
		return err
	}
	return wire.ExpectEOF(input)
}

// visitItems calls visit with the base and the size of each encoded item of a bundle.
func (s *session) visitItems(ctx context.Context, index int, visit func(base []byte, size int64) error) error {
	for _, item := range s.Update.GetSpec(index).RemoveCopies().Items {
		if err := s.visitBase(ctx, item, func(base []byte) error { return visit(base, item.Target.Length) }); err != nil {
			return err
		}
	}
	return nil
}

// visitBase calls visit with the range of the base object that spans the extents of item.
func (s *session) visitBase(ctx context.Context, item bundle.Item, visit func([]byte) error) error {
	if !item.HasBase() || s.Update.IsSibling(item.Base.Digest) {
		return visit(nil)
	}
	reader, err := s.Bases.OpenObject(ctx, item.Base.Digest)
	if err != nil {
		return err
	}
	defer reader.Close()
	base, err := scratch.Load(s.Update.SpoolDirectory, reader)
	if err != nil {
		return err
	}
	defer base.Close()

	start, end := reader.Size(), int64(0)
	for _, extent := range item.Base.Extents {
		start, end = min(start, extent.Offset), max(end, extent.End())
	}
	return scratch.Guard(func() error { return visit(base.Bytes[start:end]) })
}
