// Package defect lets tests run agents that misbehave in ways that no fault of a disk or network causes. A build
// without the tag "defects" has none of that code.
package defect

import (
	"os"
	"slices"
	"strings"
)

// Variable is the environment variable that lists the enabled defects, separated by commas.
const Variable = "WISP_TEST_DEFECTS"

// The names of the defects.
const (
	// CorruptResponses sends zeros to peers instead of segments and files.
	CorruptResponses = "corrupt-responses"
	// OlderCodecs announces no delta codec.
	OlderCodecs = "older-codecs"
	// FailingDeltaDecoder fails to decode any delta.
	FailingDeltaDecoder = "failing-delta-decoder"
)

// IsEnabled reports whether this process has the named defect.
func IsEnabled(name string) bool {
	return isBuiltIn && slices.Contains(strings.Split(os.Getenv(Variable), ","), name)
}
