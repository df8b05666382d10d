package xz

import (
	"encoding/binary"
	"fmt"
)

// The control byte of an LZMA2 chunk. From controlCompressed on, its low 5 bits belong to the plain size.
const (
	controlEnd             = 0x00
	controlStoredReset     = 0x01
	controlStored          = 0x02
	controlCompressed      = 0x80
	controlResetState      = 0xa0
	controlResetProperties = 0xc0
	controlResetDictionary = 0xe0

	maxPayloadSize    = 1 << 16
	maxChunkPlainSize = 1 << 21
)

// getMaxChunkCount bounds the memory of a list of chunks, and the time that their state resets take.
func getMaxChunkCount(plainSize int) int { return 16 + plainSize>>10 }

// chunk is a part of LZMA2 data. Each compressed chunk has its own range coder.
type chunk struct {
	// control is one of the constants. properties is set from controlResetProperties on.
	control, properties byte
	plainSize           int
	// payload is nil during Rebuild.
	payload []byte
}

func (c *chunk) isStored() bool { return c.control < controlCompressed }

func (c *chunk) resetsDictionary() bool {
	return c.control == controlStoredReset || c.control == controlResetDictionary
}

func (c *chunk) isValid() bool {
	if c.isStored() {
		return (c.control == controlStoredReset || c.control == controlStored) && c.plainSize <= maxPayloadSize
	}
	_, areValid := parseProperties(c.properties)
	return c.control&0x1f == 0 && c.plainSize <= maxChunkPlainSize && areValid
}

// parseChunk reads the chunk at the start of data, which is not empty.
func parseChunk(data []byte) (result chunk, size int, err error) {
	result.control, size = data[0], 3
	if !result.isStored() {
		if result.control, size = result.control&controlResetDictionary, 5; result.control >= controlResetProperties {
			size++
		}
	}
	if len(data) < size {
		return result, 0, ErrTruncated
	}

	result.plainSize = int(binary.BigEndian.Uint16(data[1:])) + 1
	payloadSize := result.plainSize
	if !result.isStored() {
		result.plainSize, payloadSize = result.plainSize+int(data[0]&0x1f)<<16, int(binary.BigEndian.Uint16(data[3:]))+1
	}
	if result.control >= controlResetProperties {
		result.properties = data[5]
	}
	if !result.isValid() {
		return result, 0, fmt.Errorf("%w: chunk header %x", ErrInvalid, data[:size])
	} else if len(data) < size+payloadSize {
		return result, 0, ErrTruncated
	}
	result.payload = data[size:][:payloadSize]
	return result, size + payloadSize, nil
}

// appendChunk is the inverse of parseChunk. payload has 1 to maxPayloadSize bytes.
func (c *chunk) appendChunk(output, payload []byte) []byte {
	output = binary.BigEndian.AppendUint16(append(output, c.control|byte((c.plainSize-1)>>16)), uint16(c.plainSize-1))
	if !c.isStored() {
		output = binary.BigEndian.AppendUint16(output, uint16(len(payload)-1))
	}
	if c.control >= controlResetProperties {
		output = append(output, c.properties)
	}
	return append(output, payload...)
}

// checkChunkOrder requires a dictionary reset in the first chunk, and properties in the first compressed chunk after each.
func checkChunkOrder(chunks []chunk) error {
	if len(chunks) == 0 || !chunks[0].resetsDictionary() {
		return fmt.Errorf("%w: no initial dictionary reset", ErrInvalid)
	}
	hasProperties := false
	for index, current := range chunks {
		hasProperties = current.control >= controlResetProperties || (hasProperties && !current.resetsDictionary())
		if !current.isStored() && !hasProperties {
			return fmt.Errorf("%w: chunk %d has no properties", ErrInvalid, index)
		}
	}
	return nil
}

// visitSegments calls visit for each run of chunks that share a dictionary, with their part of plain.
func visitSegments(plain []byte, chunks []chunk, visit func(plain []byte, chunks []chunk) error) error {
	for len(chunks) > 0 {
		count, size := 1, chunks[0].plainSize
		for ; count < len(chunks) && !chunks[count].resetsDictionary(); count++ {
			size += chunks[count].plainSize
		}
		if err := visit(plain[:size:size], chunks[:count]); err != nil {
			return err
		}
		plain, chunks = plain[size:], chunks[count:]
	}
	return nil
}

func decompressChunks(plain []byte, chunks []chunk) error {
	coder := new(tokenCoder)
	return visitSegments(plain, chunks, func(plain []byte, chunks []chunk) error {
		coder.plain, coder.position = plain, 0
		for _, current := range chunks {
			if current.isStored() {
				coder.position += copy(plain[coder.position:], current.payload)
			} else if err := coder.decompressChunk(current); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *tokenCoder) decompressChunk(current chunk) error {
	c.startChunk(current)
	for c.position < c.chunkEnd {
		start := c.position
		decoded, err := c.codeToken(token{})
		if err != nil {
			return err
		} else if decoded.source == sourceLiteral {
			c.plain[start] = c.literal
			continue
		}
		// Each copy doubles the repeated pattern of an overlapping match.
		for from := start - c.distances.getDistance(0); start < c.position; {
			start += copy(c.plain[start:c.position], c.plain[from:start])
		}
	}
	return c.finishDecoding()
}
