package dashboard

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestResumptionAcceptsOnlyTheFailuresThatThePageShows(t *testing.T) {
	for failedCount, expected := range map[int]int{0: 2, 3: 3} {
		shown := &page{Tag: protocol.TagStatus{Tag: protocol.Reference{Repository: "app", Tag: "stable"}}}
		shown.Tag.FailedCount, shown.Tag.Event.Rollout.MaxFailureCount = failedCount, 2
		encoded, err := shown.EncodeRequest(protocol.RolloutResume, false)
		require.NoError(t, err)
		var request protocol.RolloutRequest
		require.NoError(t, json.Unmarshal([]byte(encoded), &request))
		require.Equal(t, &expected, request.MaxFailureCount)
	}
}
