package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestOnlyRecordsThatNothingAwaitsAreDeferred(t *testing.T) {
	t.Parallel()
	finished, running := protocol.Transfer{Holders: []string{"a"}}, protocol.Transfer{Plan: object.Digest{1}}
	offer := protocol.PlanOffer{InlineBytes: protocol.MaxInlineBytes}
	for name, test := range map[string]struct {
		previous, next            protocol.Transfer
		nextOffer                 protocol.PlanOffer
		isDownloading, isDeferred bool
	}{
		"new holder":       {next: finished, nextOffer: offer, isDeferred: true},
		"new base":         {nextOffer: protocol.PlanOffer{InlineBytes: offer.InlineBytes, Bases: []object.Digest{{2}}}, isDeferred: true},
		"download begins":  {next: running, nextOffer: offer},
		"download ends":    {previous: running, next: finished, nextOffer: offer},
		"another download": {next: finished, nextOffer: offer, isDownloading: true},
		"holder timeout":   {next: protocol.Transfer{WaitDuration: time.Second}, nextOffer: offer},
		"withdrawn offer":  {next: finished},
	} {
		reporter, snapshot := newReporter(), Snapshot{View: site.View{{Name: "a"}}}
		snapshot.Decision.Update = protocol.TransferUpdate{ID: 1, Transfers: []protocol.Transfer{test.previous}, Offer: &offer}
		reporter.buildMessage(snapshot, true)

		snapshot.Decision.Update = protocol.TransferUpdate{ID: 2, Transfers: []protocol.Transfer{test.next}, Offer: &test.nextOffer}
		snapshot.Decision.IsDownloading = test.isDownloading
		first, _ := reporter.buildMessage(snapshot, false)
		require.Equal(t, test.isDeferred, first.Transfers == nil, name)
		require.Equal(t, test.isDeferred, reporter.hasDeferredChanges(snapshot), name)
		second, _ := reporter.buildMessage(snapshot, true)
		require.Equal(t, test.isDeferred, second.Transfers != nil, name)
	}
}
