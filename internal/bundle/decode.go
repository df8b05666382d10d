package bundle

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Decode reads one bundle from input, to its end, and writes the concatenated target ranges of spec to
// output as they become available. source supplies the bases. Whatever input contains, Decode uses bounded
// memory and writes at most spec.DecodedSize() bytes. A bundle has no checksum: callers verify the output.
func Decode(ctx context.Context, output io.Writer, input io.Reader, spec Spec, source object.Source) error {
	if err := decodeBundle(ctx, output, bufio.NewReader(input), section{spec, source}); err != nil {
		return fmt.Errorf("decode bundle: %w", err)
	}
	return nil
}

func decodeBundle(ctx context.Context, output io.Writer, input *bufio.Reader, remaining section) error {
	if err := remaining.Validate(); err != nil {
		return err
	}
	if _, err := readField(input, "format version", formatVersion, formatVersion); err != nil {
		return err
	}
	for len(remaining.Items) > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		itemCount, err := decodeNextSection(ctx, output, input, remaining)
		if err != nil {
			return err
		}
		remaining.Items = remaining.Items[itemCount:]
	}
	return wire.ExpectEOF(input)
}

// decodeNextSection decodes a prefix of items and returns its length.
func decodeNextSection(ctx context.Context, output io.Writer, input *bufio.Reader, items section) (int, error) {
	codecID, err := readField(input, "codec", 0, math.MaxUint8)
	if err != nil {
		return 0, err
	}
	codec, found := sectionCodecs[Codec(codecID)]
	if !found {
		return 0, fmt.Errorf("unsupported codec %d, expected one of %v", codecID, SupportedCodecs())
	}
	itemCount, err := readField(input, "item count", 1, len(items.Items))
	if err != nil {
		return 0, err
	}
	payloadSize, err := readField(input, "payload size", 0, MaxEncodedSize)
	if err != nil {
		return 0, err
	}
	items.Items = items.Items[:itemCount]
	payload := &io.LimitedReader{R: input, N: int64(payloadSize)}
	if err := codec.decodeSection(ctx, items, output, payload); err != nil {
		return 0, fmt.Errorf("codec %d: %w", codecID, err)
	}
	if payload.N > 0 {
		return 0, fmt.Errorf("payload lacks %d of %d bytes: %w", payload.N, payloadSize, io.ErrUnexpectedEOF)
	}
	return itemCount, nil
}

// readField reads a varint from minimum to maximum.
func readField(input io.ByteReader, name string, minimum, maximum int) (int, error) {
	value, err := binary.ReadUvarint(input)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", name, err)
	}
	if value < uint64(minimum) || value > uint64(maximum) {
		return 0, fmt.Errorf("%s %d is outside the supported range of %d to %d", name, value, minimum, maximum)
	}
	return int(value), nil
}
