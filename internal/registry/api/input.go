package api

// An operation refuses input that it would otherwise ignore, because an absent field usually selects more robots.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/gorilla/schema"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var queryDecoder = newQueryDecoder()

func newQueryDecoder() *schema.Decoder {
	decoder := schema.NewDecoder()
	decoder.SetAliasTag("json")
	return decoder
}

// decodeInput takes a pointer to a struct.
func decodeInput(request *http.Request, input any, maxSize int) error {
	if request.Method != http.MethodPost {
		return decodeQuery(request.URL.RawQuery, input)
	}
	// Another site's page cannot send this type, although a browser would add the credentials of the fleet page.
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != "application/json" || request.URL.RawQuery != "" {
		return errors.New("expected Content-Type: application/json, and no query")
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, int64(maxSize)))
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(input); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("expected one JSON object")
	}
	return checkFields(body, reflect.TypeOf(input).Elem())
}

// checkFields refuses a field that is null or repeated, and an empty reference. body is a valid JSON object that fits objectType,
// which is a struct or a map.
func checkFields(body []byte, objectType reflect.Type) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	isSeen := map[string]bool{}
	for decoder.More() {
		var value json.RawMessage
		token, tokenErr := decoder.Token()
		if err := errors.Join(tokenErr, decoder.Decode(&value)); err != nil {
			return err
		}
		name, fieldType := findField(objectType, fmt.Sprint(token))
		switch {
		case string(value) == "null":
			return fmt.Errorf("field %q is null: expected a value, or no such field", token)
		case string(value) == `""` && fieldType == reflect.TypeFor[protocol.Reference]():
			return fmt.Errorf("field %q is empty: expected a reference, or no such field", token)
		case isSeen[name]:
			return fmt.Errorf("field %q occurs twice", token)
		case fieldType.Kind() == reflect.Map:
			if err := checkFields(value, fieldType); err != nil {
				return err
			}
		}
		isSeen[name] = true
	}
	return nil
}

// findField returns the name and type of the field into which key is decoded. The fields of a struct match in any case.
func findField(objectType reflect.Type, key string) (name string, fieldType reflect.Type) {
	if objectType.Kind() == reflect.Map {
		return key, objectType.Elem()
	}
	for _, field := range reflect.VisibleFields(objectType) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); strings.EqualFold(cmp.Or(name, field.Name), key) {
			return field.Name, field.Type
		}
	}
	return key, reflect.TypeFor[any]()
}

// decodeQuery allows an empty value only for a cursor, where it stands for the first page.
func decodeQuery(query string, input any) error {
	values, err := url.ParseQuery(query)
	if err != nil {
		return err
	}
	for field := range reflect.TypeOf(input).Elem().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		for key, texts := range values {
			switch {
			case !strings.EqualFold(key, name):
			case key != name && values.Has(name):
				return fmt.Errorf("parameter %q is also spelled %q: expected one spelling", name, key)
			case name != "after" && slices.Contains(texts, ""):
				return fmt.Errorf("parameter %q is empty: expected a value, or no such parameter", key)
			case len(texts) > 1 && field.Type.Kind() != reflect.Slice:
				return fmt.Errorf("parameter %q has %d values: expected one", key, len(texts))
			}
		}
	}
	return queryDecoder.Decode(input, values)
}
