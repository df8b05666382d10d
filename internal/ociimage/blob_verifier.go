package ociimage

import (
	"errors"
	"io"

	"github.com/wisp-registry/wisp/internal/object"
)

// newBlobVerifier returns a reader that ends with ErrInvalid unless blob matches expected or its digest is zero.
func newBlobVerifier(blob io.Reader, expected object.Info) io.Reader {
	blob = errorMappingReader{blob, func(err error) error { return inputError{err} }}
	if expected.Digest.IsZero() {
		return blob
	}
	return errorMappingReader{object.NewVerifyingReader(blob, expected), classifyDecodingError}
}

// inputError is a failure to read a blob, which gives no information about the blob's validity.
type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

// classifyDecodingError wraps the error of a decoder or verifier in ErrInvalid, unless its input failed.
func classifyDecodingError(err error) error {
	if _, isInputError := errors.AsType[inputError](err); err == nil || isInputError || errors.Is(err, ErrInvalid) {
		return err
	}
	return newInvalidError("truncated or corrupt data: %w", err)
}

// errorMappingReader applies mapError to every error of input but io.EOF.
type errorMappingReader struct {
	input    io.Reader
	mapError func(error) error
}

func (r errorMappingReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Only the bare io.EOF ends a stream.
		err = r.mapError(err)
	}
	return count, err
}
