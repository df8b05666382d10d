package durable

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// ErrDamaged reports that a file was read without an error, and that its content is wrong.
// An absent file gives fs.ErrNotExist. Any other error is a read error, which says nothing about the content.
var ErrDamaged = errors.New("content is damaged")

// A checksumFormat puts a header with the SHA-256 of the body in front of the body.
// The header has two markers, so that damage to one does not make it a file without a checksum.
type checksumFormat struct{ firstMarker, secondMarker, terminator string }

var (
	jsonFormat   = checksumFormat{"{\n  \"checksum\": ", `"sha256=`, `"`}
	binaryFormat = checksumFormat{"wisp-checksum ", "sha256=", "\n"}
)

func (f checksumFormat) addHeader(body []byte) []byte {
	return fmt.Appendf(nil, "%s%s%x%s%s", f.firstMarker, f.secondMarker, sha256.Sum256(body), f.terminator, body)
}

// verifyHeader returns the body of content. Content without a header, as release 1 wrote it, is its own body.
func (f checksumFormat) verifyHeader(content []byte) ([]byte, error) {
	afterFirstMarker := content[min(len(f.firstMarker), len(content)):]
	if !bytes.HasPrefix(content, []byte(f.firstMarker)) && !bytes.HasPrefix(afterFirstMarker, []byte(f.secondMarker)) {
		return content, nil
	}

	body := content[min(len(f.addHeader(nil)), len(content)):]
	if !bytes.Equal(content, f.addHeader(body)) {
		return nil, fmt.Errorf("%w: the checksum does not match its %d bytes", ErrDamaged, len(content))
	}
	return body, nil
}

// EncodeJSON returns value as an indented JSON object whose first member, "checksum", covers all the others.
func EncodeJSON(value any) ([]byte, error) {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return nil, err
	}

	body, isObject := bytes.CutPrefix(append(encoded, '\n'), []byte("{"))
	if !isObject {
		return nil, fmt.Errorf("encode %T: expected a JSON object", value)
	}
	if body[0] != '}' {
		body = append([]byte(","), body...)
	}
	return jsonFormat.addHeader(body), nil
}

// DecodeJSON decodes the result of EncodeJSON, or a JSON object without a checksum. Every error is ErrDamaged.
func DecodeJSON(content []byte, value any) error {
	if _, err := jsonFormat.verifyHeader(content); err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

// WriteJSON replaces path with the result of EncodeJSON, as WriteVerified does.
func WriteJSON(path string, value any, mode fs.FileMode) error {
	content, err := EncodeJSON(value)
	if err != nil {
		return err
	}
	return WriteVerified(path, content, mode)
}

// ReadJSON decodes the file at path into value. See ErrDamaged for the kinds of error.
func ReadJSON(path string, value any) error {
	return decodeFile(path, func(content []byte) error { return DecodeJSON(content, value) })
}

// WriteChecksummed replaces path with a checksum line followed by content, as WriteVerified does.
// It is for state in formats other than JSON.
func WriteChecksummed(path string, content []byte, mode fs.FileMode) error {
	return WriteVerified(path, binaryFormat.addHeader(content), mode)
}

// OverwriteChecksummed is WriteChecksummed within the blocks of an existing file, for a full disk. A crash can damage the file.
// encode returns at least minLength bytes, because a truncation would free the blocks of ReserveGrowth.
func OverwriteChecksummed(path string, encode func(minLength int) []byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}

	content := binaryFormat.addHeader(encode(int(info.Size()) - len(binaryFormat.addHeader(nil))))
	// This fails before any byte has changed, if the blocks do not suffice.
	if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(len(content))); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return writeAndCompare(file, content)
}

// ReserveGrowth lets a later OverwriteChecksummed add byteCount bytes to the file at path.
func ReserveGrowth(path string, byteCount int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, info.Size()+byteCount)
}

// ReadChecksummed passes to decode the content that WriteChecksummed or WriteFile stored at path.
// An error of decode is ErrDamaged.
func ReadChecksummed(path string, decode func(content []byte) error) error {
	return decodeFile(path, func(content []byte) error {
		body, err := binaryFormat.verifyHeader(content)
		if err != nil {
			return err
		}
		if err := decode(body); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return nil
	})
}

func decodeFile(path string, decode func(content []byte) error) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decode(content); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
