package protocol

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/wire"
)

// robotsPerChunk keeps a chunk below MaxMessageSize even if all its robots have the largest state.
const robotsPerChunk = 512

var statusCompressor = wire.NewSmallCompressor(zstd.SpeedFastest)

// RobotList is encoded in compressed chunks, which are processed concurrently. As one array, 100,000 robots with four
// tags would exceed MaxMessageSize.
type RobotList []RobotStatus

type robotChunk struct {
	Size       int64  `cbor:"1,keyasint"`
	Compressed []byte `cbor:"2,keyasint"`
}

// MarshalCBOR implements cbor.Marshaler.
func (l RobotList) MarshalCBOR() ([]byte, error) {
	chunks, err := batch.MapChunks(l, robotsPerChunk, func(robots []RobotStatus) (robotChunk, error) {
		encoded := Marshal(robots)
		return robotChunk{int64(len(encoded)), statusCompressor.Compress(encoded)}, nil
	})
	return Marshal(chunks), err
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (l *RobotList) UnmarshalCBOR(data []byte) error {
	var chunks []robotChunk
	if err := Unmarshal(data, &chunks); err != nil {
		return err
	}

	decoded, err := batch.MapChunks(chunks, 1, func(chunk []robotChunk) ([]RobotStatus, error) { return chunk[0].decodeRobots() })
	*l = slices.Concat(decoded...)
	return err
}

func (c robotChunk) decodeRobots() (robots []RobotStatus, err error) {
	if c.Size <= 0 || c.Size > MaxMessageSize {
		return nil, Errorf(CodeInvalid, "invalid fleet status: a chunk has %d bytes, expected 1 to %d; the registry may run another release", c.Size, MaxMessageSize)
	}

	var encoded bytes.Buffer
	encoded.Grow(int(c.Size) + bytes.MinRead)
	if err := wire.Decompress(&encoded, bytes.NewReader(c.Compressed), c.Size, nil); err != nil {
		return nil, err
	}
	err = Unmarshal(encoded.Bytes(), &robots)
	return robots, err
}
