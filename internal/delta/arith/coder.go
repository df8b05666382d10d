// Package arith is a binary arithmetic coder with integer-only probability models. One type both encodes
// and decodes, so that a model is written once for both directions.
package arith

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
)

// Coder encodes or decodes one stream. Each Code method takes the value to encode, which a decoder
// ignores, and returns the coded value. A decoder reads exactly the bytes that the encoder produced.
type Coder struct {
	low, high, code uint32
	input           io.ByteReader // nil when encoding
	output          []byte
	err             error
	// receiveOutput is set by StreamOutput, and has received streamedSize bytes.
	receiveOutput func([]byte)
	streamedSize  int
}

// streamChunkSize is small because one output byte can represent kilobytes of input.
const streamChunkSize = 64

// StreamOutput makes an encoder pass its bytes to receive as they become final. receive must copy them.
// Finish then returns only the remainder.
func (c *Coder) StreamOutput(receive func([]byte)) { c.receiveOutput = receive }

// NewEncoder returns a Coder that encodes into memory.
func NewEncoder() *Coder { return &Coder{high: math.MaxUint32} }

// NewDecoder returns a Coder that decodes input. It reads the first 4 bytes.
func NewDecoder(input io.ByteReader) *Coder {
	c := &Coder{high: math.MaxUint32, input: input}
	for range 4 {
		c.readByte()
	}
	return c
}

// Decoding reports whether c is a decoder.
func (c *Coder) Decoding() bool { return c.input != nil }

// Err returns the first read error. After one, the decoder returns arbitrary values.
func (c *Coder) Err() error { return c.err }

// Len returns the size that the encoded stream would have if it were finished now.
func (c *Coder) Len() int { return c.streamedSize + len(c.output) + 4 }

// Finish returns the encoded stream. The encoder must not be used afterwards.
func (c *Coder) Finish() []byte { return binary.BigEndian.AppendUint32(c.output, c.low) }

// CodeBit codes bit (0 or 1). probability, from 1 to 65535, is that of a 1 in units of 1/65536.
func (c *Coder) CodeBit(bit, probability uint32) uint32 {
	low, high := c.low, c.high
	middle := low + uint32(uint64(high-low)*uint64(probability)>>16)
	if c.input != nil {
		bit = uint32((uint64(middle)-uint64(c.code))>>63) ^ 1
	}
	c.high = high ^ (high^middle)&-bit
	c.low = low ^ (low^(middle+1))&(bit-1)
	if c.low^c.high < 1<<24 {
		c.shiftBytes()
	}
	return bit
}

// CodeBits codes the low bitCount bits of value, at most 32, with a uniform distribution.
func (c *Coder) CodeBits(value uint32, bitCount int) uint32 {
	var result uint32
	for bitCount > 0 {
		if c.high-c.low < 1<<20 { // The range is too narrow to divide evenly.
			bitCount--
			result = result<<1 | c.CodeBit(value>>bitCount&1, 1<<15)
			continue
		}
		width := min(bitCount, 8)
		bitCount -= width
		step, mask := (c.high-c.low)>>width, uint32(1)<<width-1
		digit := value >> bitCount & mask
		if c.input != nil {
			digit = (c.code - c.low) / step & mask
		}
		c.low += digit * step
		c.high = c.low + step - 1
		c.shiftBytes()
		result = result<<width | digit
	}
	return result
}

// CodeIndex codes index, which is below count, with a uniform distribution. count is at most 65536.
func (c *Coder) CodeIndex(index, count int) (result int) {
	for count > 1 {
		lowerCount := count / 2
		if c.CodeBit(ToBit(index < result+lowerCount), uint32(lowerCount<<16/count)) == 1 {
			count = lowerCount
		} else {
			result, count = result+lowerCount, count-lowerCount
		}
	}
	return result
}

// shiftBytes removes the leading bytes on which low and high agree.
func (c *Coder) shiftBytes() {
	for c.low^c.high < 1<<24 {
		if c.input != nil {
			c.readByte()
		} else if c.output = append(c.output, byte(c.low>>24)); c.receiveOutput != nil && len(c.output) >= streamChunkSize {
			c.receiveOutput(c.output)
			c.streamedSize, c.output = c.streamedSize+len(c.output), c.output[:0]
		}
		c.low, c.high = c.low<<8, c.high<<8|0xFF
	}
}

func (c *Coder) readByte() {
	c.code <<= 8
	if c.err != nil {
		return
	}
	value, err := c.input.ReadByte()
	if err != nil && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	c.code, c.err = c.code|uint32(value), err
}
