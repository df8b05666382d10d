package kubernetes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectEvictions(t *testing.T) {
	// Each letter is a pod: c is current and o is outdated. Upper case means ready.
	for states, expectedNames := range map[string]string{"CCC": "", "COO": "1", "cOO": "", "OOc": "", "OoO": "1", "oOo": "02"} {
		var pods []podState
		for index, state := range states {
			pods = append(pods, podState{name: string(rune('0' + index)), isReady: strings.ContainsRune("CO", state), isOutdated: strings.ContainsRune("oO", state)})
		}
		actualNames := ""
		for _, pod := range selectEvictions(pods) {
			actualNames += pod.name
		}
		require.Equal(t, expectedNames, actualNames, states)
	}
}
