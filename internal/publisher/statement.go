// Package publisher has the statements that the builder of an image signs, and verifies their signatures. It uses only
// the standard library's cryptography. See docs/signatures.md.
package publisher

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
)

const statementType = "wisp.statement.v1"

// Statement says that robots may run Version under the names of Repository. It has exactly one encoding, so a robot
// needs only the signature.
type Statement struct {
	Repository string        `json:"repository"`
	Version    object.Digest `json:"digest"`
}

func (s Statement) String() string { return s.Repository + "@" + s.Version.String() }

// Encode returns the bytes that a publisher signs. They are formatted as jq formats them.
func (s Statement) Encode() []byte {
	return fmt.Appendf(nil, "{\n  \"type\": %q,\n  \"repository\": %q,\n  \"digest\": %q\n}\n", statementType, s.Repository, s.Version.String())
}

// DecodeStatement parses the result of Encode and rejects every other input.
func DecodeStatement(content []byte) (statement Statement, err error) {
	if err := json.Unmarshal(content, &statement); err != nil {
		return Statement{}, fmt.Errorf("expected the file that --statement writes: %w", err)
	}
	if !bytes.Equal(statement.Encode(), content) {
		return Statement{}, fmt.Errorf("expected a statement of type %s, with exactly the fields, spaces and line endings that --statement writes", statementType)
	}
	return statement, nil
}
