package bundle

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/base/defect"
	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/delta/gpu"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/delta/weights"
	"github.com/wisp-registry/wisp/internal/delta/xz"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Codec identifies an encoding of bundle content, together with the versions of all formats that it uses. A new
// format version therefore yields new values, and a decoder never lists a codec that it would fail to decode.
type Codec uint8

const (
	// CodecStored is uncompressed content. Every decoder supports it, whichever codecs it lists.
	CodecStored Codec = 0
	// CodecZstd is one zstd frame of the concatenated items. A decoder that lists it has this build's FormatVersion.
	CodecZstd Codec = 1 + bundleRevision*codecKindCount
	// CodecDelta is one stream of package delta. A decoder that lists it also supports KindCopied.
	CodecDelta Codec = 2 + deltaRevision*codecKindCount
	// CodecContainer is CodecDelta in which the deflate streams of some items are decompressed.
	CodecContainer Codec = 3 + (deltaRevision+container.FormatVersion-1)*codecKindCount
	// CodecWeights is one item, encoded by package weights.
	CodecWeights Codec = 4 + (deltaRevision+weights.FormatVersion-2)*codecKindCount
	// CodecGPU is one item, encoded by package gpu.
	CodecGPU Codec = 5 + (bundleRevision+gpu.FormatVersion-1)*codecKindCount
	// CodecExecutable is one item, encoded as a window stream of package delta. A decoder that lists it also supports
	// Spec.OtherBases.
	CodecExecutable Codec = 6 + (deltaRevision+delta.WindowFormatVersion-1)*codecKindCount
	// CodecArchive is CodecContainer with the framings of container.Options.IsExtended, and with the executables within items
	// coded by package member. A decoder that lists it also lists CodecContainer.
	CodecArchive Codec = 7 + (deltaRevision+container.FormatVersion-2+xz.FormatVersion-1+member.FormatVersion-1)*codecKindCount
)

// OptionPreferBytes is no encoding. A decoder lists it among its codecs to accept any decoding time for fewer bytes. That saves about
// 12% where much code is new, for about 2.5 times the CPU time, so it pays only on a metered or very slow uplink. See journal/delta-policy.md.
const OptionPreferBytes = CodecStored + codecKindCount

// OptionLargeStreams is no encoding either. A decoder lists it if it accepts the record for ranges of PNG files, and keeps large nested archives
// out of its heap. Release 4 does not.
const OptionLargeStreams = CodecStored + 2*codecKindCount

// These codecs are only decoded. Seed archives of release 1 contain them.
const (
	codecContainerOfRelease1 Codec = 3
	codecWeightsOfRelease1   Codec = 4
)

// A revision counts the format changes since release 1.
const (
	codecKindCount = 8
	bundleRevision = FormatVersion - 1
	deltaRevision  = bundleRevision + delta.FormatVersion - 2
)

// zstdDecoderMemory covers the history and block buffers of the largest window.
const zstdDecoderMemory = 20 << 20

var (
	codecNames = [codecKindCount]string{"stored", "zstd", "delta", "container", "weights", "gpu", "executable", "archive"}

	fastestCompressor = wire.NewWindowCompressor(zstd.SpeedFastest, sampleCount*sampleSize)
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
	switch c {
	case OptionPreferBytes:
		return "prefer-bytes"
	case OptionLargeStreams:
		return "large-streams"
	default:
		return codecNames[c%codecKindCount]
	}
}

// SupportedCodecs returns ListSectionCodecs, followed by the options that every agent of this build lists.
func SupportedCodecs() []Codec { return append(ListSectionCodecs(), OptionLargeStreams) }

// ListSectionCodecs returns the codecs that this build encodes and decodes.
func ListSectionCodecs() []Codec { return append(ListPortableCodecs(), CodecArchive) }

// ListPortableCodecs returns the codecs of release 3, which every agent that may run beside this build decodes.
func ListPortableCodecs() []Codec {
	return []Codec{CodecStored, CodecZstd, CodecDelta, CodecContainer, CodecWeights, CodecExecutable, CodecGPU}
}

// ListCodecs returns SupportedCodecs, followed by OptionPreferBytes if prefersBytes.
func ListCodecs(prefersBytes bool) []Codec {
	if prefersBytes {
		return append(SupportedCodecs(), OptionPreferBytes)
	}
	return SupportedCodecs()
}

// DescribeMismatch states what it costs that an agent decodes only the codecs with the given IDs, or returns "" if
// it decodes all that this build encodes. An agent that states no IDs is of release 1.
func DescribeMismatch(ids []uint8) string {
	if len(ids) == 0 {
		ids = []uint8{0, 1, 2, 3, 4}
	}
	if !slices.Contains(ids, uint8(CodecZstd)) {
		return "the agent cannot decode this registry's update format: install the registry's release on the robot"
	}

	var names []string
	for _, codec := range SupportedCodecs() {
		if codec != CodecStored && !slices.Contains(ids, uint8(codec)) {
			names = append(names, codec.String())
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("the agent lacks this registry's version of the codecs %s, so its site downloads more than necessary: "+
		"install the registry's release on the robot", strings.Join(names, ", "))
}

// decodeSection reads payload to its end and writes exactly the content of items, or fails.
func (d *decoder) decodeSection(ctx context.Context, codec Codec, items []Item, output io.Writer, payload io.Reader) (err error) {
	defer RecoverPanic(&err)
	if defect.IsEnabled(defect.FailingDeltaDecoder) && codec > CodecZstd {
		return fmt.Errorf("defect in codec %s", codec)
	}
	switch codec {
	case CodecStored:
		return wire.CopyExactly(output, payload, measureContent(items))
	case CodecZstd:
		if err := d.reserveMemory(ctx, zstdDecoderMemory); err != nil {
			return err
		}
		return wire.Decompress(output, payload, measureContent(items), nil)
	case codecContainerOfRelease1:
		return d.decodeDelta(ctx, CodecContainer, items, output, payload)
	case CodecDelta, CodecContainer, CodecArchive:
		return d.decodeDelta(ctx, codec, items, output, payload)
	case CodecWeights, codecWeightsOfRelease1:
		return d.decodeWeights(ctx, items, output, payload)
	case CodecGPU:
		return d.decodeGPU(ctx, items, output, payload)
	case CodecExecutable:
		return d.decodeExecutable(ctx, items, output, payload)
	}
	return fmt.Errorf("unsupported codec %d, expected one of %d", codec, ListSectionCodecs())
}

// RecoverPanic stores a panic in *err, and must be deferred. Codecs parse arbitrary files, and a defect in one
// must not end the process.
func RecoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v", value)
	}
}
