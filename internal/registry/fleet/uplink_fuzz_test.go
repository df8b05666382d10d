package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseWindow(f *testing.F) {
	f.Add("22:00-06:00")
	f.Add(" 6:30 - 24:00")
	f.Fuzz(func(t *testing.T, window string) {
		if start, end, err := parseWindow(window); err == nil {
			require.NotEqual(t, start, end)
			require.Regexp(t, `^(([01]\d|2[0-3]):[0-5]\d){2}$`, start+end)
		}
	})
}
