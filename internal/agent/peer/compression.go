package peer

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/object"
)

// A compressed stream is a sequence of zstd frames, each after its size as a little-endian uint32. Frames are
// independent, so all streams share a few encoders and decoders, however many robots fetch at once.
// See journal/large-images.md.
const (
	frameHeaderSize  = 4
	frameContentSize = 128 << 10
	maxFrameSize     = frameContentSize + 1024
	// maxCodecCount limits the cores that compression takes from the robot's application.
	maxCodecCount = 4
)

// encoderSlots has an element for each running encoder.
var encoderSlots = make(chan struct{}, min(maxCodecCount, runtime.GOMAXPROCS(0)))

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(frameContentSize),
			zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(cap(encoderSlots)))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(frameContentSize), zstd.WithDecoderConcurrency(maxCodecCount))
		return decoder
	})
)

// NewCompressingWriter returns a writer of a compressed stream. Flush ends a frame.
func NewCompressingWriter(output io.Writer) *bufio.Writer {
	return bufio.NewWriterSize(&frameWriter{output: output, isLinkIdle: func() bool { return false }}, frameContentSize)
}

type frameWriter struct {
	output io.Writer
	// isLinkIdle reports that the link is fast and waits for this writer.
	isLinkIdle func() bool
	frame      []byte
}

// appendFrame leaves content uncompressed if it would have to wait for an encoder while the link is idle.
func (w *frameWriter) appendFrame(frame, content []byte) []byte {
	select {
	case encoderSlots <- struct{}{}:
	default:
		if w.isLinkIdle() {
			return appendRawFrame(frame, content)
		}
		encoderSlots <- struct{}{}
	}
	defer func() { <-encoderSlots }()
	return getEncoder().EncodeAll(content, frame)
}

// appendRawFrame appends a zstd frame with one raw block (RFC 8878, section 3.1.1).
func appendRawFrame(frame, content []byte) []byte {
	header := zstd.Header{SingleSegment: true, HasFCS: true, FrameContentSize: uint64(len(content))}
	frame, _ = header.AppendTo(frame)  // It fails only for a skippable frame.
	blockHeader := len(content)<<3 | 1 // The lowest bit marks the last block.
	return append(append(frame, byte(blockHeader), byte(blockHeader>>8), byte(blockHeader>>16)), content...)
}

func (w *frameWriter) Write(data []byte) (count int, err error) {
	for content := range slices.Chunk(data, frameContentSize) {
		w.frame = w.appendFrame(binary.LittleEndian.AppendUint32(w.frame[:0], 0), content)
		binary.LittleEndian.PutUint32(w.frame, uint32(len(w.frame)-frameHeaderSize))
		if _, err := w.output.Write(w.frame); err != nil {
			return count, err
		}
		count += len(content)
	}
	return count, nil
}

// NewDecompressingReader returns the content of a compressed stream.
func NewDecompressingReader(input io.Reader) io.Reader {
	return &decompressingReader{input: input, reportSaving: func(int64) {}}
}

// decompressingReader reads a compressed stream.
type decompressingReader struct {
	input io.Reader
	// unread is a suffix of content, which is the decoded frame.
	frame, content, unread []byte
	// inputSize is the size of the frames that have been read.
	inputSize int64
	// reportSaving receives the number of bytes by which each frame is shorter than its content.
	reportSaving func(byteCount int64)
}

func (r *decompressingReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readFrame(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// readFrame returns io.EOF only if input ends between frames.
func (r *decompressingReader) readFrame() (err error) {
	var size uint32
	if err := binary.Read(r.input, binary.LittleEndian, &size); err != nil {
		return err
	}
	if size > maxFrameSize {
		return fmt.Errorf("%w: frame size %d exceeds the limit of %d bytes", object.ErrCorrupt, size, maxFrameSize)
	}
	r.frame = slices.Grow(r.frame[:0], int(size))[:size]
	if _, err := io.ReadFull(r.input, r.frame); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	if r.content, err = getDecoder().DecodeAll(r.frame, r.content[:0]); err != nil || len(r.content) == 0 {
		return fmt.Errorf("%w: decompress frame of %d bytes: %w", object.ErrCorrupt, size, cmp.Or(err, io.ErrNoProgress))
	}
	r.unread = r.content
	r.inputSize += int64(size)
	r.reportSaving(int64(max(len(r.content)-len(r.frame), 0)))
	return nil
}
