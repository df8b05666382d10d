package activation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestClientMatchesContainerWhenOtherArgumentsEqualTheImageName(t *testing.T) {
	container := Container{ID: "check", Image: "localhost/app:latest", Command: []string{"/self-test"}}
	for arguments, expected := range map[string]bool{
		"--hostname app localhost/app:latest /self-test": true,
		"--name app --user app app":                      true,
		"--hostname app localhost/app:latest check":      true,
		"--hostname app other /self-test":                false,
		"--rm localhost/app:latest /ping app":            false,
		"--rm app /ping app":                             false,
	} {
		assert.Equal(t, expected, runClient{arguments: strings.Fields(arguments)}.matchesContainer(container), arguments)
	}
}
