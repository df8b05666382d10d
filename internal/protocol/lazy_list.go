package protocol

import (
	"encoding/json"
	"io"
)

// LazyList is a response that is encoded one element at a time. It passes each to visit, and returns the first error.
// Its methods write nothing before the first element, so that an early error can become an error response.
type LazyList func(visit func(element any) error) error

// WriteCBOR writes l as an array of indefinite length.
func (l LazyList) WriteCBOR(output io.Writer) error {
	return l.writeArray(output, "\x9f", "", "\xff", func(element any) ([]byte, error) { return Marshal(element), nil })
}

// WriteJSON writes l as the function WriteJSON would write a slice.
func (l LazyList) WriteJSON(output io.Writer) error {
	return l.writeArray(output, "[", ",", "]\n", json.Marshal)
}

func (l LazyList) writeArray(output io.Writer, start, separator, end string, encode func(any) ([]byte, error)) error {
	prefix := start
	err := l(func(element any) error {
		encoded, err := encode(element)
		if err == nil {
			_, err = output.Write(append([]byte(prefix), encoded...))
		}
		start, prefix = "", separator
		return err
	})
	if err == nil {
		_, err = io.WriteString(output, start+end)
	}
	return err
}
