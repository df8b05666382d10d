package bundle

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/gpu"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// gpuEncoderMemory covers the encoder, the verifying decoder, the pieces of the unit and the garbage of all three.
// The libraries in gpuLibraries are shared.
const gpuEncoderMemory = 3 * gpu.DecoderMemory

// gpuLibraries is small because the index of a library that has served as a base takes up to 200 MiB.
var gpuLibraries = newIndexCache[gpu.Library](4)

// LoadGPULibrary returns the fatbin entries of an object. It caches recent results, because every KindGPU item of
// a file needs those of the whole base.
func LoadGPULibrary(ctx context.Context, source object.Source, digest object.Digest) (*gpu.Library, error) {
	return gpuLibraries.loadIndex(ctx, source, digest, gpu.Scan)
}

// IsGPU reports whether s is one item of KindGPU.
func (s Spec) IsGPU() bool { return len(s.Items) == 1 && s.Items[0].Kind == KindGPU }

// encodeGPUUnit uses CodecGPU, without the base if that fails, and then zstd.
func (e *encoder) encodeGPUUnit(ctx context.Context, output *wire.Writer, spec Spec) error {
	if e.isOffered(CodecGPU) && (spec.Items[0].HasBase() || e.effort == EffortFull) {
		all, err := readInputs(ctx, spec.RemoveBases().Items, e.source)
		if err != nil {
			return err
		}
		all.inputs[0].Item = spec.Items[0]

		result, err := e.encodeGPU(ctx, all, flagBase)
		if err != nil && spec.Items[0].HasBase() && ctx.Err() == nil {
			e.recordFallback(fmt.Errorf("%s section at object %s: %w", CodecGPU, spec.Items[0].Target.Digest, err))
			result, err = e.encodeGPU(ctx, all, 0)
		}
		if err == nil && len(result.payload) < len(all.content) {
			e.report.Content = object.ComputeInfo(all.content)
			e.writeSection(output, result)
			return nil
		} else if err != nil {
			e.recordFallback(fmt.Errorf("%s section at object %s without a base: %w", CodecGPU, spec.Items[0].Target.Digest, err))
		}
	}

	spec, e.effort = spec.RemoveBases(), max(e.effort, EffortHigh)
	if err := cmp.Or(ctx.Err(), e.memory.reserve(spec.measureEncoderMemory(0))); err != nil {
		return err
	}
	return e.encodeItems(ctx, output, spec)
}

// visitGPUBase calls visit with the whole object that base names, or with none.
func visitGPUBase(ctx context.Context, source object.Source, base Base, visit func(gpu.Base) error) error {
	if len(base.Extents) == 0 {
		return visit(gpu.Base{})
	}
	return visitObject(ctx, source, object.Info{Digest: base.Digest, Size: base.Size()}, func(reader object.Reader) error {
		return visit(gpu.Base{File: reader, Size: reader.Size()})
	})
}

// encodeGPU returns the verified section of the only input of unit. As in encodeDelta, the verifying decoder
// follows the encoder concurrently.
func (e *encoder) encodeGPU(ctx context.Context, unit run, flags int) (result section, err error) {
	selected := selectBase(unit.inputs[0].Item, flags)
	payload, verification := &growingPayload{content: []byte{byte(flags)}}, make(chan error)
	go func() { verification <- e.verifyPayload(ctx, CodecGPU, payload, unit) }()
	defer func() {
		result = section{codec: CodecGPU, payload: payload.closePayload(), isVerified: true}
		result.costs = []ItemCost{{Codec: CodecGPU, Size: int64(len(result.payload)), UsesBase: len(selected.Extents) > 0}}
		err = cmp.Or(err, <-verification)
	}()

	return result, visitGPUBase(ctx, e.source, selected, func(base gpu.Base) (err error) {
		if base.File != nil {
			if base.Library, err = LoadGPULibrary(ctx, e.source, selected.Digest); err != nil {
				return err
			}
		}
		return gpu.Encode(ctx, payload.appendBytes, base, unit.content, e.spoolDirectory)
	})
}

func (d *decoder) decodeGPU(ctx context.Context, items []Item, output io.Writer, payload io.Reader) error {
	if len(items) != 1 {
		return fmt.Errorf("expected 1 item, actual %d items", len(items))
	}
	input := bufio.NewReader(payload)
	flags, err := readField(input, "item flags", 0, flagBase)
	if err != nil {
		return err
	}
	if err := d.reserveMemory(ctx, gpu.DecoderMemory); err != nil {
		return err
	}

	err = visitGPUBase(ctx, d.source, selectBase(items[0], flags), func(base gpu.Base) error {
		return gpu.Decode(ctx, output, input, base, int(items[0].Target.Length), d.spoolDirectory)
	})
	if err != nil {
		return err
	}
	return wire.ExpectEOF(input)
}
