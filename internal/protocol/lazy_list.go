package protocol

import (
	"bufio"
	"encoding/json"
	"io"
)

// The bytes around a CBOR array of indefinite length.
const indefiniteArrayStart, indefiniteArrayEnd = "\x9f", "\xff"

// LazyList is a response that is encoded one element at a time. It passes each to visit, and returns the first error.
// Its methods write nothing before the first element, so that an early error can become an error response.
type LazyList func(visit func(element any) error) error

// WriteCBOR writes l as an array of indefinite length.
func (l LazyList) WriteCBOR(output io.Writer) error {
	return l.writeArray(output, indefiniteArrayStart, "", indefiniteArrayEnd, func(element any) ([]byte, error) { return Marshal(element), nil })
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

// ReadList passes each element of a response of route to visit. Only a response that is no LazyList is read whole, and
// limited to route.MaxResponseSize.
func ReadList[Request, Element any](route Route[Request, []Element], body io.Reader, visit func(Element) error) error {
	input := bufio.NewReader(body)
	if start, _ := input.Peek(1); string(start) != indefiniteArrayStart {
		var elements []Element
		err := route.ReadResponse(input, &elements)
		for index := 0; err == nil && index < len(elements); index++ {
			err = visit(elements[index])
		}
		return err
	}

	_, _ = input.Discard(1) // Peek has buffered it.
	for decoder := decodingMode.NewDecoder(input); ; {
		var element Element
		if err := decoder.Decode(&element); err != nil {
			if rest, _ := io.ReadAll(decoder.Buffered()); string(rest) == indefiniteArrayEnd {
				return nil
			}
			return err
		}
		if err := visit(element); err != nil {
			return err
		}
	}
}
