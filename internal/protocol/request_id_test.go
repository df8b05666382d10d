package protocol_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Pruning relies on IDs with a time sorting by that time.
func FuzzGetRequestTime(f *testing.F) {
	require.NotZero(f, protocol.GetRequestTime(protocol.GenerateRequestID()))
	f.Add(protocol.GenerateRequestID())
	f.Add("t+123456789-x")
	f.Fuzz(func(t *testing.T, requestID string) {
		if unixTime := protocol.GetRequestTime(requestID); unixTime != 0 {
			require.True(t, strings.HasPrefix(requestID, fmt.Sprintf("t%010d", unixTime)))
		}
	})
}
