package webhook

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestAddedEventTypeDeliversOnlyLaterEvents(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	service, err := NewService(t.Context(), store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	setPatterns := func(patterns ...string) {
		request := protocol.SetWebhookRequest{Name: "ci", URL: "https://receiver.invalid", Format: protocol.WebhookJSON, Secret: make([]byte, minSecretSize), Patterns: patterns}
		_, err := service.setWebhook(t.Context(), request)
		require.NoError(t, err)
	}
	countPendingEvents := func() int {
		statuses, err := service.listWebhooks(t.Context(), protocol.Empty{})
		require.NoError(t, err)
		return statuses[0].PendingCount
	}

	addEvent := func(eventType protocol.EventType) {
		metadatatest.CommitOperations(t, store, store.Events.BuildWrite(t.Context(), protocol.Event{Type: eventType}, protocol.TagEvent{}))
	}

	setPatterns("robot.failed")
	addEvent(protocol.EventRobotFailed)
	addEvent(protocol.EventTagMoved)
	require.Equal(t, 1, countPendingEvents())
	setPatterns("robot.failed", "tag.moved")
	require.Equal(t, 1, countPendingEvents())
	addEvent(protocol.EventTagMoved)
	setPatterns()
	require.Equal(t, 2, countPendingEvents())
}
