package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestTagHistoryNamesEachKindOfChange(t *testing.T) {
	first, second := object.Digest{1}, object.Digest{2}
	newEvent := func(version object.Digest, rollout protocol.Rollout) protocol.TagEvent {
		return protocol.TagEvent{TagRecord: protocol.TagRecord{Version: version}, Rollout: rollout}
	}
	events := []protocol.TagEvent{
		{},
		newEvent(first, protocol.Rollout{}),
		newEvent(first, protocol.Rollout{Pins: map[string]object.Digest{"depot": first}}),
		newEvent(first, protocol.Rollout{}),
		newEvent(first, protocol.Rollout{Candidate: second}),
		newEvent(first, protocol.Rollout{}),
		newEvent(first, protocol.Rollout{Candidate: second, IsPaused: true}),
		newEvent(second, protocol.Rollout{}),
		newEvent(first, protocol.Rollout{}),
		{IsDeletion: true},
	}

	var actual []string
	for index := 1; index < len(events); index++ {
		actual = append(actual, describeTagChange(events[:index], events[index]))
	}
	require.Equal(t, []string{"set", "pin", "unpin", "rollout:020000000000", "rollback", "pause:020000000000", "promote", "rollback", "delete"}, actual)
}
