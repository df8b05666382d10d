package xz

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// FormatVersion covers the record and the model of the compressor.
	FormatVersion = 1
	// HeapMemory bounds the heap of Analyze and of Rebuild, without their arguments and results. Larger tables are temporary
	// files: at most 128 MiB, and 9 bytes for each plain byte.
	HeapMemory = 3*scratch.MaxHeapSize + 8<<20

	maxHeaderSize = 1024
	// sampleSize is the number of plain bytes on which presets are compared if none is exact.
	sampleSize = 128 << 10
)

// EstimateRebuildTime returns the CPU time of Rebuild on one server core. Long matches are several times faster than other bytes.
func EstimateRebuildTime(size, plainSize int) time.Duration {
	return time.Duration(plainSize)*200*time.Nanosecond + time.Duration(size)*1200*time.Nanosecond
}

// Analyze returns the record of the block in data, for which Decompress has yielded plain. Temporary files are in directory.
func Analyze(ctx context.Context, data, plain []byte, directory string) ([]byte, error) {
	parsed, err := parseBlock(data, len(plain))
	if err != nil {
		return nil, err
	}
	checkSize, trailerSize := findCheck(data, parsed.size, plain)
	encodedHeader := parsed.encodeHeader(parsed.size-parsed.header.size, parsed.plainSize)
	if parsed.plainSize != len(plain) || parsed.size+trailerSize != len(data) || !bytes.HasPrefix(data, encodedHeader) {
		return nil, fmt.Errorf("%w: header, check or plain size %d do not match the block of %d bytes", ErrInvalid, len(plain), len(data))
	}

	arena := scratch.Arena{Directory: directory}
	defer arena.Close()
	r, err := newRecompressor(parsed, plain, &arena)
	if err != nil {
		return nil, err
	}
	presetIndex, corrections, err := r.selectPreset(ctx)
	if err != nil {
		return nil, err
	}

	var record wire.Writer
	for _, field := range [...]int{presetIndex, checkSize, parsed.header.size, int(parsed.flags)} {
		record.WriteCount(field)
	}
	record.WriteString(string(parsed.filters))
	for index, current := range parsed.chunks {
		if record.WriteRaw([]byte{current.control}); current.control >= controlResetProperties {
			record.WriteRaw([]byte{current.properties})
		}
		if index == len(parsed.chunks)-1 {
			current.plainSize = 0
		}
		record.WriteCount(current.plainSize)
	}
	record.WriteRaw(corrections)
	return record, nil
}

var errTrialEnded = errors.New("trial of a preset ended")

// selectPreset returns the first preset that predicts every token, or else the best one on a sample, with its corrections.
func (r *recompressor) selectPreset(ctx context.Context) (presetIndex int, corrections []byte, err error) {
	// A failed trial usually ends within a few KiB. This bounds the time if it does not.
	budget := 2*len(r.filtered) + sampleSize
	for index := 0; index < len(presets) && budget > 0; index++ {
		err := r.readTokens(ctx, presets[index], func(options *tokenOptions, actual token) error {
			if budget -= int(actual.length); actual != options.predicted {
				return errTrialEnded
			}
			return nil
		})
		if !errors.Is(err, errTrialEnded) {
			return index, nil, err
		}
	}

	for index, preset := range presets {
		sample, err := r.encodeCorrections(ctx, preset, min(len(r.filtered)/4, sampleSize))
		if err != nil && !errors.Is(err, errTrialEnded) {
			return 0, nil, err
		} else if index == 0 || len(sample) < len(corrections) {
			presetIndex, corrections = index, sample
		}
	}
	corrections, err = r.encodeCorrections(ctx, presets[presetIndex], len(r.filtered))
	return presetIndex, corrections, err
}

// encodeCorrections also returns errTrialEnded if the tokens cover more than maxPlainSize bytes.
func (r *recompressor) encodeCorrections(ctx context.Context, preset settings, maxPlainSize int) ([]byte, error) {
	output := arith.NewEncoder()
	corrections := newCorrectionCoder(output)
	err := r.readTokens(ctx, preset, func(options *tokenOptions, actual token) error {
		if maxPlainSize -= int(actual.length); maxPlainSize < 0 {
			return errTrialEnded
		}
		_, err := corrections.codeCorrection(&r.predictor, options, actual)
		return err
	})
	return output.Finish(), err
}

// Rebuild appends the block of plain and record to output, up to maxSize bytes in all. It accepts any record, which has no
// checksum: callers verify the result. Temporary files are in directory.
func Rebuild(ctx context.Context, output, plain, record []byte, maxSize int, directory string) ([]byte, error) {
	fields := wire.NewReader(record)
	preset, checkSize := readSettings(fields)
	parsed, err := readBlock(fields, len(plain))
	if err != nil {
		return nil, err
	}
	var corrections *correctionCoder
	if fields.Len() > 0 {
		corrections = newCorrectionCoder(arith.NewDecoder(bytes.NewReader(fields.ReadRaw(fields.Len()))))
	}

	arena := scratch.Arena{Directory: directory}
	defer arena.Close()
	r, err := newRecompressor(parsed, plain, &arena)
	if err != nil {
		return nil, err
	}
	start, dataStart := len(output), len(output)+parsed.header.size
	if output, err = r.appendChunks(ctx, append(output, make([]byte, parsed.header.size)...), preset, corrections, maxSize); err != nil {
		return nil, err
	}
	copy(output[start:dataStart], parsed.encodeHeader(len(output)-dataStart, len(plain)))
	if output = append(output, computeTrailer(len(output)-start, plain, checkSize)...); len(output) > maxSize {
		return nil, fmt.Errorf("%w: block ends at offset %d, expected at most %d", ErrInvalid, len(output), maxSize)
	}
	return output, nil
}

// MeasureTemporarySize bounds the temporary files of Rebuild for a result of Analyze.
func MeasureTemporarySize(record []byte, plainSize int) (size int) {
	const entrySize = 4
	fields := wire.NewReader(record)
	preset, _ := readSettings(fields)
	parsed, _ := readBlock(fields, plainSize) // Rebuild reports an invalid record.
	if parsed.branchFilter != 0 {
		size = scratch.MeasureFileSize(plainSize)
	}
	headCount, linkCount := measureTables(plainSize, preset, parsed.dictionarySize)
	return size + scratch.MeasureFileSize(entrySize*headCount) + scratch.MeasureFileSize(entrySize*linkCount)
}

func readSettings(fields *wire.Reader) (preset settings, checkSize int) {
	return presets[fields.ReadCount(len(presets)-1)], fields.ReadCount(checkSizes[len(checkSizes)-1])
}

// readBlock reads the header and the chunks of a record.
func readBlock(fields *wire.Reader, plainSize int) (result block, err error) {
	result.header = header{size: fields.ReadCount(maxHeaderSize), flags: byte(fields.ReadCount(0xff))}
	if err := cmp.Or(result.parseFilters(fields.ReadRaw(fields.ReadCount(fields.Len()))), fields.Err()); err != nil {
		return result, err
	}
	readByte := func() (value byte) {
		if data := fields.ReadRaw(1); len(data) == 1 {
			value = data[0]
		}
		return value
	}
	for result.plainSize < plainSize {
		next := chunk{control: readByte()}
		if next.control >= controlResetProperties {
			next.properties = readByte()
		}
		remaining := plainSize - result.plainSize
		next.plainSize = cmp.Or(fields.ReadCount(remaining), remaining)
		if fields.Err() != nil || !next.isValid() || len(result.chunks) == getMaxChunkCount(plainSize) || plainSize > MaxPlainSize {
			return result, fmt.Errorf("%w: chunk %d of the record has control byte %#x and %d plain bytes", ErrInvalid, len(result.chunks), next.control, next.plainSize)
		}
		result.chunks, result.plainSize = append(result.chunks, next), result.plainSize+next.plainSize
	}
	return result, checkChunkOrder(result.chunks)
}
