package wire

import (
	"errors"
	"fmt"
)

// ErrUnsupportedVersion reports data that another release wrote, and that is therefore not damaged.
var ErrUnsupportedVersion = errors.New("the data needs another release of Wisp")

// CheckFormatVersion returns decodingError unless the version of a JSON, TOML or CBOR document is wrong. The version
// takes precedence, because another version may have other fields. actual is 0 if the version was not decoded.
func CheckFormatVersion(expected, actual int, decodingError error) error {
	switch {
	case actual != expected && actual != 0:
		return fmt.Errorf("%w: expected format version %d, actual format version %d", ErrUnsupportedVersion, expected, actual)
	case actual != expected && decodingError == nil:
		return fmt.Errorf("the format version is missing: expected format version %d", expected)
	}
	return decodingError
}
