package bundle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/bytecode"
	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// ItemCost states how one item was encoded.
type ItemCost struct {
	_     struct{} `cbor:",toarray"`
	Codec Codec
	// Size is the item's share of the bundle's bytes. The items of a zstd section share it by length.
	Size     int64
	UsesBase bool
}

// Report describes the result of Encode.
type Report struct {
	// Costs has one element for each item that is not KindCopied, in order.
	Costs []ItemCost
	// Fallbacks lists the unreadable bases, codec failures and exceeded limits that made the bundle larger.
	Fallbacks []error
	// Content describes the concatenated encoded items.
	Content object.Info
	// DecodeTime approximates the CPU time of Decode on one server core.
	DecodeTime time.Duration
	// TemporarySize estimates the temporary files of Decode for compressed streams and archived executables, in bytes.
	TemporarySize int64
}

// input is an item with its content.
type input struct {
	Item
	// base is nil if the item has none, or if reading it failed with baseErr.
	target, base []byte
	baseErr      error
	// expansion is nil unless alignments are those of the decompressed forms.
	expansion *container.Expansion
	// alignments and memberTable are the results of member.Align.
	alignments  []*delta.Alignment
	memberTable []byte
}

// run is consecutive inputs and their concatenated targets.
type run struct {
	inputs  []*input
	content []byte
}

// section is an encoded run.
type section struct {
	codec      Codec
	payload    []byte
	costs      []ItemCost
	isVerified bool
}

// encoder holds the state of one Encode call.
type encoder struct {
	source         object.Source
	codecs         []Codec
	effort         Effort
	spoolDirectory string
	limits         Limits
	// expansionBudget is the size that the remaining items may expand to.
	expansionBudget int
	hasManyItems    bool
	// hasBytecode means that the bundle has .pyc files, so its text is probably their source.
	hasBytecode bool
	memory      encoderMemory
	report      Report
}

// Encode writes the bundle of spec, at most MaxEncodedSize bytes, using only codecs and CodecStored. It decodes
// each section before it writes it, and replaces one that fails by a simpler codec. It verifies the digests
// of whole targets, and relies on source for other ranges and on spec for copied items. One build always
// produces the same bytes for the same arguments and readable objects.
func Encode(ctx context.Context, output io.Writer, spec Spec, source object.Source, codecs []Codec) (Report, error) {
	return EncodeWithin(ctx, output, spec, source, codecs, Resources{ReserveMemory: func(int64) error { return nil }})
}

// Resources is what an encoding may use.
type Resources struct {
	// ReserveMemory is called with the total size before the encoding needs more than Spec.EstimateEncoderMemory. Its
	// error fails the encoding.
	ReserveMemory func(size int64) error
	// SpoolDirectory holds unnamed temporary files, of several times the size of a large file. Empty means os.TempDir().
	SpoolDirectory string
	// Limits are those of the planner. Zero means DefaultLimits.
	Limits Limits
}

// EncodeWithin is Encode within resources.
func EncodeWithin(ctx context.Context, output io.Writer, spec Spec, source object.Source, codecs []Codec, resources Resources) (Report, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	var err error
	for range maxAttemptCount {
		e := encoder{source: source, codecs: codecs, effort: min(spec.Effort, EffortLow), spoolDirectory: resources.SpoolDirectory, limits: cmp.Or(resources.Limits, DefaultLimits)}
		e.memory = encoderMemory{reserve: resources.ReserveMemory, cancel: cancel, initialSize: spec.measureEncoderMemory(0)}
		if err = e.encodeBundle(ctx, output, spec); err == nil {
			return e.report, nil
		} else if !errors.Is(err, errBaseDeleted) {
			break
		}
	}
	return Report{}, fmt.Errorf("encode bundle: %w", err)
}

// errBaseDeleted restarts an encoding. A base that is absent from the start costs only its own item's delta,
// whereas one that disappears before the verification would cost those of the whole section.
var errBaseDeleted = errors.New("a base was deleted during the encoding")

const maxAttemptCount = 4

func (e *encoder) encodeBundle(ctx context.Context, output io.Writer, spec Spec) error {
	if err := spec.Validate(); err != nil {
		return err
	}
	var encoded wire.Writer
	encoded.WriteCount(FormatVersion)

	encodeSections := e.encodeItems
	if spec.IsExecutable() {
		encodeSections = e.encodeWindow
	} else if spec.IsGPU() {
		encodeSections = e.encodeGPUUnit
	}
	err := encodeSections(ctx, &encoded, spec)
	// Cancellation makes codecs fail, and the result of their fallbacks must not be published.
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	_, err = output.Write(encoded)
	return err
}

// encodeWindow uses CodecExecutable, and no base if that fails.
func (e *encoder) encodeWindow(ctx context.Context, output *wire.Writer, spec Spec) error {
	if e.isOffered(CodecExecutable) && (spec.Items[0].HasBase() || e.effort == EffortFull) {
		err := scratch.Guard(func() error {
			result, err := e.encodeExecutable(ctx, spec)
			if err == nil {
				e.writeSection(output, result)
			}
			return err
		})
		if err == nil || ctx.Err() != nil || errors.Is(err, scratch.ErrTemporaryFile) {
			return cmp.Or(context.Cause(ctx), err)
		}
		e.recordFallback(fmt.Errorf("%s section at object %s: %w", CodecExecutable, spec.Items[0].Target.Digest, err))
	}

	spec, e.effort = spec.RemoveBases(), max(e.effort, EffortHigh)
	if err := e.memory.reserve(spec.EstimateEncoderMemory()); err != nil {
		return err
	}
	return e.encodeItems(ctx, output, spec)
}

func (e *encoder) writeSection(output *wire.Writer, result section) {
	for _, field := range [...]int{int(result.codec), len(result.costs), len(result.payload)} {
		output.WriteCount(field)
	}
	output.WriteRaw(result.payload)
	e.report.Costs = append(e.report.Costs, result.costs...)
}

func (e *encoder) encodeItems(ctx context.Context, output *wire.Writer, spec Spec) error {
	all, err := readInputs(ctx, spec.listEncodedItems(), e.source)
	if err != nil {
		return err
	}

	var hashing sync.WaitGroup
	if len(all.inputs) == 1 && all.inputs[0].Target.Length == all.inputs[0].TargetSize { // readTarget has verified the digest.
		e.report.Content = object.Info{Digest: all.inputs[0].Target.Digest, Size: all.inputs[0].TargetSize}
	} else {
		hashing.Go(func() { e.report.Content = object.ComputeInfo(all.content) })
	}
	defer hashing.Wait()

	for _, current := range all.inputs {
		e.recordFallback(current.baseErr)
		e.hasBytecode = e.hasBytecode || bytecode.IsWorthExpanding(current.target)
	}
	e.expansionBudget, e.hasManyItems = int(e.limits.maxExpandedSize), len(all.inputs) > 1
	for _, selected := range e.selectCodecs(ctx, all) {
		fallbackCount := len(e.report.Fallbacks)
		result := e.encodeRun(ctx, selected)
		if errors.Is(errors.Join(e.report.Fallbacks[fallbackCount:]...), object.ErrNotFound) {
			return errBaseDeleted
		}
		e.writeSection(output, result)
	}
	return nil
}

func (e *encoder) isOffered(codec Codec) bool { return slices.Contains(e.codecs, codec) }

// recordFallback cancels the encoding if a temporary file has failed. A full disk is no reason to publish a larger bundle.
func (e *encoder) recordFallback(err error) {
	if errors.Is(err, scratch.ErrTemporaryFile) {
		e.memory.cancel(err)
	} else if err != nil {
		e.report.Fallbacks = append(e.report.Fallbacks, err)
	}
}

// encodeRun returns the shortest verified section among the selected codec, zstd and stored content.
func (e *encoder) encodeRun(ctx context.Context, selected selection) section {
	best := newSolidSection(CodecStored, selected.run, selected.content)
	tryCodec := func(codec Codec) {
		candidate, err := e.encodeSection(ctx, codec, selected)
		if err == nil && len(candidate.payload) < len(best.payload) {
			if !candidate.isVerified {
				err = e.verifyPayload(ctx, candidate.codec, bytes.NewReader(candidate.payload), selected.run)
			}
			if err == nil {
				best = candidate
			}
		}
		if err != nil {
			e.recordFallback(fmt.Errorf("%s section at object %s: %w", codec, selected.inputs[0].Target.Digest, err))
		}
	}
	if selected.codec > CodecZstd {
		tryCodec(selected.codec)
	}
	if selected.codec == CodecWeights && e.mayDeltaBeShorter(ctx, selected, len(best.payload)) {
		tryCodec(CodecDelta)
	}
	if e.isOffered(CodecZstd) && ctx.Err() == nil && (best.codec == CodecStored || selected.mayZstdBeShorter(len(best.payload))) {
		tryCodec(CodecZstd)
	}
	return best
}

func (e *encoder) encodeSection(ctx context.Context, codec Codec, selected selection) (result section, err error) {
	defer RecoverPanic(&err)
	switch codec {
	case CodecDelta:
		return e.encodeDelta(ctx, selected.run, e.selectLevel(selected.estimateCost, selected.zstdSize))
	case CodecWeights:
		return e.encodeWeights(ctx, selected.inputs[0])
	default:
		return newSolidSection(CodecZstd, selected.run, compressors[selected.selectZstdEffort(e.effort)].Compress(selected.content)), nil
	}
}

func newSolidSection(codec Codec, items run, payload []byte) section {
	result := section{codec: codec, payload: payload}
	var contentSize, assignedSize int64
	for _, current := range items.inputs {
		contentSize += current.Target.Length
		size := int64(len(payload))*contentSize/int64(len(items.content)) - assignedSize
		result.costs, assignedSize = append(result.costs, ItemCost{Codec: codec, Size: size}), assignedSize+size
	}
	return result
}

// verifyPayload decodes a section as a robot does, with bases from the source.
func (e *encoder) verifyPayload(ctx context.Context, codec Codec, payload io.Reader, expected run) (err error) {
	defer RecoverPanic(&err)
	items := make([]Item, len(expected.inputs))
	for index, current := range expected.inputs {
		items[index] = current.Item
	}
	d, remaining := decoder{source: e.source, reserveMemory: checkDecoderMemory, spoolDirectory: e.spoolDirectory}, comparingWriter(expected.content)
	startTime := time.Now()
	err = d.decodeSection(ctx, codec, items, &remaining, payload)
	e.report.DecodeTime += time.Since(startTime)
	if err == nil && len(remaining) > 0 {
		return errOutputMismatch
	}
	return err
}

var errOutputMismatch = errors.New("decoded output differs from the target")

// comparingWriter holds the bytes that it still expects.
type comparingWriter []byte

func (w *comparingWriter) Write(data []byte) (int, error) {
	remaining, isEqual := bytes.CutPrefix(*w, data)
	if !isEqual {
		return 0, errOutputMismatch
	}
	*w = remaining
	return len(data), nil
}
