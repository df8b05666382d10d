package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestStoredSiteHasEachDistinctStateOnce(t *testing.T) {
	t.Parallel()
	expected := siteRecord{Robots: map[string]robotRecord{}}
	for index := range 30 {
		digest := object.Digest{1, byte(index % 2)}
		expected.Robots[fmt.Sprint("robot-", index)] = robotRecord{
			State: protocol.RobotState{Images: []protocol.ImageStatus{{Digest: digest}}, IsOffline: index == 7}, ReadyTimes: []int64{int64(index)},
			PreviousVersions: []protocol.Reference{{Repository: "app", Digest: digest}}, Agent: protocol.AgentInfo{Platform: "linux/arm64"}, KeyID: protocol.KeyID(index),
		}
	}
	size := len(protocol.Marshal(expected)) / 2
	for _, hasFormat5 := range []bool{false, true} {
		stored := buildStoredRecord(expected, hasFormat5).encoded
		require.Less(t, len(stored), size)
		size = len(stored)

		var actual siteRecord
		require.NoError(t, protocol.Unmarshal(stored, &actual))
		require.Equal(t, hasFormat5, actual.Robots["robot-0"].PreviousVersions == nil, "release 4 reads only that field")
		actual.Expand()
		require.Equal(t, expected, actual)
	}
}
