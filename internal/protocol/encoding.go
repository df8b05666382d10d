// Package protocol defines what clients, robots and registry nodes exchange: routes, messages and signatures.
//
// Every operation is an HTTP/2 POST below /wisp/v1/. Messages are CBOR maps with integer keys. A receiver
// ignores unknown keys, so fields may be added within version 1; a key is never reused.
package protocol

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
)

// MaxMessageSize is the size limit of one encoded message.
const MaxMessageSize = 64 << 20

var encodingMode, decodingMode = func() (cbor.EncMode, cbor.DecMode) {
	encoding, err := cbor.CoreDetEncOptions().EncMode()
	if err != nil {
		panic(err)
	}
	decoding, err := cbor.DecOptions{MaxArrayElements: 1 << 21, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		panic(err)
	}
	return encoding, decoding
}()

// Marshal returns the deterministic CBOR encoding of message. It panics on a type that CBOR cannot represent.
func Marshal(message any) []byte {
	data, err := encodingMode.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// Unmarshal decodes data into the value that message points to.
func Unmarshal(data []byte, message any) error {
	if err := decodingMode.Unmarshal(data, message); err != nil {
		return Errorf(CodeInvalid, "decode %T: %v", message, err)
	}
	return nil
}

// UnmarshalKnownFields is Unmarshal, but fails with a cbor.UnknownFieldError at a field that message lacks.
func UnmarshalKnownFields(data []byte, message any) error {
	return strictDecodingMode.Unmarshal(data, message)
}

var strictDecodingMode = func() cbor.DecMode {
	options := decodingMode.DecOptions()
	options.ExtraReturnErrors = cbor.ExtraDecErrorUnknownField
	mode, _ := options.DecMode() // The options are valid.
	return mode
}()

// ReadMessage decodes all of input, which may hold at most MaxMessageSize bytes.
func ReadMessage(input io.Reader, message any) error {
	return readLimitedMessage(input, message, MaxMessageSize)
}

func readLimitedMessage(input io.Reader, message any, maxSize int) error {
	data, err := io.ReadAll(io.LimitReader(input, int64(maxSize)+1))
	if err != nil {
		return err
	}
	if err := checkMessageSize(uint64(len(data)), maxSize); err != nil {
		return err
	}
	return Unmarshal(data, message)
}

// WriteFrame writes one message of a message stream, prefixed by its size, in a single Write.
func WriteFrame(output io.Writer, message any) error {
	data := Marshal(message)
	_, err := output.Write(append(binary.AppendUvarint(nil, uint64(len(data))), data...))
	return err
}

// ReadFrame reads a message that WriteFrame wrote. It returns io.EOF at the end of the stream.
func ReadFrame(input *bufio.Reader, message any) error {
	return ReadLimitedFrame(input, message, MaxMessageSize)
}

// ReadLimitedFrame is ReadFrame for a message of at most maxSize bytes, such as Route.MaxRequestSize.
func ReadLimitedFrame(input *bufio.Reader, message any, maxSize int) error {
	size, err := binary.ReadUvarint(input)
	if err != nil {
		return err
	}
	if err := checkMessageSize(size, maxSize); err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(input, int64(size)))
	if err != nil {
		return err
	}
	if uint64(len(data)) < size {
		return io.ErrUnexpectedEOF
	}
	return Unmarshal(data, message)
}

func checkMessageSize(size uint64, maxSize int) error {
	if size > uint64(maxSize) {
		return Errorf(CodeInvalid, "message exceeds the limit of %d bytes", maxSize)
	}
	return nil
}
