package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

var historyTag = protocol.Reference{Repository: "app", Tag: "stable"}

func TestHistoryMeasuresTheSuccessorOfACandidateAgainstTheTagVersion(t *testing.T) {
	f := startFixture(t, 1)
	f.cluster.CreateToken(protocol.ScopeSite, "lab")
	base := f.pushFiles("stable", map[string][]byte{"name": nil})
	var expected []int64
	for _, tag := range []string{"first", "second", "stable"} {
		build := f.pushFiles(tag, map[string][]byte{"name": []byte(tag), "model": testenv.GenerateContent(1, 50_000)})
		expected = append(expected, servertest.CallRoute(t, f.registry, protocol.DiffImages, protocol.DiffRequest{Old: base, New: build}).DownloadBytes)
		if tag != historyTag.Tag {
			servertest.CallRoute(t, f.registry, protocol.ChangeRollout,
				protocol.RolloutChange{RequestID: tag, Action: protocol.RolloutStart, Tag: historyTag, Source: build, Sites: []string{"lab"}})
		}
	}
	for index, size := range expected {
		var actual *int64
		testenv.WaitUntil(t, func() bool {
			actual = servertest.CallRoute(t, f.registry, protocol.DescribeTagHistory, historyTag)[index+1].DownloadBytes
			return actual != nil
		})
		require.Equal(t, size, *actual)
	}
}

func TestHistoryMayExceedTheMessageLimit(t *testing.T) {
	const eventCount = 250
	f := startFixture(t, 1)
	history := kv.NewTable[protocol.TagEvent](f.cluster.Nodes[0].Metadata.KV, "tag-history")
	event := protocol.TagEvent{Rollout: protocol.Rollout{Candidate: object.Digest{1}, Sites: []string{strings.Repeat("s", protocol.MaxMessageSize/eventCount)}}}
	for event.Sequence = range eventCount {
		_, err := history.CompareAndPut(t.Context(), fmt.Sprintf("%s/%020d", historyTag, event.Sequence), 0, event)
		require.NoError(t, err)
	}
	events := servertest.CallRoute(t, f.registry, protocol.DescribeTagHistory, historyTag)
	for index := range eventCount {
		require.EqualValues(t, index, events[index].Sequence)
	}
}
