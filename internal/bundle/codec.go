package bundle

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/wire"
)

// Codec identifies an encoding of bundle content. Its values are part of the wire format.
type Codec uint8

const (
	// CodecStored is uncompressed content. Every decoder supports it, whichever codecs it lists.
	CodecStored Codec = iota
	// CodecZstd is one zstd frame of the concatenated items.
	CodecZstd
	// CodecDelta is one stream of package delta. A decoder that lists it also supports KindCopied.
	CodecDelta
	// CodecContainer is CodecDelta in which the deflate streams of some items are decompressed.
	CodecContainer
	// CodecWeights is one item, encoded by package weights.
	CodecWeights
)

// zstdDecoderMemory covers the history and block buffers of the largest window.
const zstdDecoderMemory = 20 << 20

var (
	codecNames = [...]string{CodecStored: "stored", CodecZstd: "zstd", CodecDelta: "delta", CodecContainer: "container", CodecWeights: "weights"}

	fastestCompressor = wire.NewCompressor(zstd.SpeedFastest, nil)
	bestCompressor    = wire.NewCompressor(zstd.SpeedBestCompression, nil)
	compressors       = [...]*wire.Compressor{
		EffortFull:   bestCompressor,
		EffortHigh:   bestCompressor,
		EffortMedium: wire.NewCompressor(zstd.SpeedBetterCompression, nil),
		EffortLow:    wire.NewCompressor(zstd.SpeedDefault, nil),
	}
)

// String returns the name of c.
func (c Codec) String() string {
	if int(c) >= len(codecNames) {
		return fmt.Sprintf("codec %d", uint8(c))
	}
	return codecNames[c]
}

// SupportedCodecs returns the codecs that this build encodes and decodes, in ascending order.
func SupportedCodecs() []Codec {
	return []Codec{CodecStored, CodecZstd, CodecDelta, CodecContainer, CodecWeights}
}

// negotiateCodecs returns CodecStored and the supported codecs among offered, in ascending order.
func negotiateCodecs(offered []Codec) []Codec {
	return slices.DeleteFunc(SupportedCodecs(), func(codec Codec) bool {
		return codec != CodecStored && !slices.Contains(offered, codec)
	})
}

// decodeSection reads payload to its end and writes exactly the content of items, or fails.
func (d *decoder) decodeSection(ctx context.Context, codec Codec, items []Item, output io.Writer, payload io.Reader) (err error) {
	defer RecoverPanic(&err)
	switch codec {
	case CodecStored:
		return wire.CopyExactly(output, payload, measureContent(items))
	case CodecZstd:
		if err := d.reserveMemory(ctx, zstdDecoderMemory); err != nil {
			return err
		}
		return wire.Decompress(output, payload, measureContent(items), nil)
	case CodecDelta, CodecContainer:
		return d.decodeDelta(ctx, codec, items, output, payload)
	case CodecWeights:
		return d.decodeWeights(ctx, items, output, payload)
	}
	return fmt.Errorf("unsupported %s, expected one of %v", codec, SupportedCodecs())
}

// RecoverPanic stores a panic in *err, and must be deferred. Codecs parse arbitrary files, and a defect in one
// must not end the process.
func RecoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v", value)
	}
}
