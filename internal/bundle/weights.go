package bundle

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/weights"
	"github.com/wisp-registry/wisp/internal/wire"
)

// tensorTables lets the pieces of a model share the parsing of its table.
var tensorTables = newIndexCache[[]weights.Tensor](4)

func readTensorTable(_ context.Context, file io.ReaderAt, size int64) (*[]weights.Tensor, error) {
	return new(weights.ListTensors(file, size)), nil
}

func (e *encoder) encodeWeights(ctx context.Context, current *input) (section, error) {
	tensors, err := tensorTables.loadIndex(ctx, e.source, current.Target.Digest, readTensorTable)
	if err != nil {
		return section{}, err
	}

	encoded, err := weights.Encode(ctx, current.base, current.target, *tensors, current.Target.Offset)
	payload := append([]byte{byte(current.getFlags())}, encoded...)
	return section{codec: CodecWeights, payload: payload, costs: []ItemCost{{Codec: CodecWeights, Size: int64(len(payload)), UsesBase: current.base != nil}}}, err
}

// measureWeightsMemory bounds weights.Decoder.MeasureMemory: the base, one copy of it and the output.
func measureWeightsMemory(item Item) int64 {
	return delta.DecoderMemory + 2*item.Base.Size() + item.Target.Length
}

func (d *decoder) decodeWeights(ctx context.Context, items []Item, output io.Writer, payload io.Reader) error {
	if len(items) != 1 {
		return fmt.Errorf("expected 1 item, actual %d items", len(items))
	}
	item, input := items[0], bufio.NewReader(payload)
	flags, err := readField(input, "item flags", 0, flagBase)
	if err != nil {
		return err
	}
	stream, err := weights.NewDecoder(input, int(selectBase(item, flags).Size()), int(item.Target.Length))
	if err != nil {
		return err
	}
	if err := d.reserveMemory(ctx, int64(stream.MeasureMemory())); err != nil {
		return err
	}
	base, err := ReadBase(ctx, d.source, selectBase(item, flags))
	if err != nil {
		return err
	}
	content, err := stream.Decode(ctx, base)
	if err != nil {
		return err
	}
	return wire.CopyExactly(output, bytes.NewReader(content), item.Target.Length)
}
