package bundle

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Codec identifies an encoding of bundle content. Its values are part of the wire format.
type Codec uint8

const (
	// CodecStored is uncompressed content. Every decoder supports it, whichever codecs it lists.
	CodecStored Codec = 0
	// CodecZstd is one zstd frame of the concatenated items.
	CodecZstd Codec = 1
)

// section is a run of consecutive items that share one codec and its state.
type section struct {
	Spec
	// source supplies the bases and, when encoding, the targets.
	source object.Source
}

// sectionCodec implements one Codec.
type sectionCodec interface {
	// encodeSection returns the payload for content, the concatenated target ranges of items.
	encodeSection(ctx context.Context, items section, content []byte) ([]byte, error)
	// decodeSection reads payload to its end and writes exactly items.DecodedSize() bytes, or fails.
	decodeSection(ctx context.Context, items section, output io.Writer, payload io.Reader) error
}

var sectionCodecs = map[Codec]sectionCodec{
	CodecStored: storedCodec{},
	CodecZstd:   zstdCodec{wire.NewCompressor(zstd.SpeedBestCompression, nil)},
}

// SupportedCodecs returns the codecs that this build encodes and decodes, in ascending order.
func SupportedCodecs() []Codec { return slices.Sorted(maps.Keys(sectionCodecs)) }

// negotiateCodecs returns CodecStored and the supported codecs among offered, in ascending order.
func negotiateCodecs(offered []Codec) []Codec {
	return slices.DeleteFunc(SupportedCodecs(), func(codec Codec) bool {
		return codec != CodecStored && !slices.Contains(offered, codec)
	})
}

type storedCodec struct{}

func (storedCodec) encodeSection(_ context.Context, _ section, content []byte) ([]byte, error) {
	return content, nil
}

func (storedCodec) decodeSection(_ context.Context, items section, output io.Writer, payload io.Reader) error {
	return wire.CopyExactly(output, payload, items.DecodedSize())
}

type zstdCodec struct{ compressor *wire.Compressor }

func (c zstdCodec) encodeSection(ctx context.Context, _ section, content []byte) ([]byte, error) {
	return c.compressor.Compress(content), ctx.Err()
}

func (zstdCodec) decodeSection(_ context.Context, items section, output io.Writer, payload io.Reader) error {
	return wire.Decompress(output, payload, items.DecodedSize(), nil)
}
