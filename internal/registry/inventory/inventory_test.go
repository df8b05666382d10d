package inventory

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPatternSelectsNamesPathsAndDirectories(t *testing.T) {
	for text, expected := range map[string]bool{
		"": true, "/": true, "libssl.so*": true, "x86_64": true, "/usr/lib/*/libssl.so.3": true, "usr/lib/": true, "./usr//lib": true,
		"libssl": false, "/lib": false, "/usr/*/libssl.so.3": false, "/usr/li": false,
	} {
		pattern, err := parsePattern(text)
		require.NoError(t, err)
		assert.Equal(t, expected, pattern.matchesPath("usr/lib/x86_64/libssl.so.3"), text)
	}
	for _, text := range []string{"lib[", "**/libssl.so"} {
		_, err := parsePattern(text)
		require.ErrorContains(t, err, "invalid --path")
	}
}
