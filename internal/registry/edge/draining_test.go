package edge

import (
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestSessionsLeaveOnlyAHungNodeAtOnce(t *testing.T) {
	t.Parallel()
	const sessionCount, edgeCount, pollCount = 1000, 5, 24
	const movedCount = drainRate / edgeCount * 2 // drainDelay leaves 2 of the 6 seconds.
	busy, hung := protocol.Errorf(protocol.CodeOverloaded, "busy"), protocol.Errorf(protocol.CodeUnavailable, "hung")
	for name, test := range map[string]struct {
		// pollErrors has one cycle of results for each node. The first node has the sessions.
		pollErrors    [][]error
		expectedCount int
	}{
		"busy alone":            {[][]error{{busy}, {nil}, {nil}}, sessionCount - movedCount},
		"busy at times":         {[][]error{{busy, busy, busy, nil}, {nil}, {nil}}, sessionCount},
		"all busy":              {[][]error{{busy}, {busy}, {busy}}, sessionCount},
		"most busy":             {[][]error{{busy}, {busy}, {busy}, {nil}}, sessionCount},
		"others busy at times":  {[][]error{{busy}, {nil, nil, nil, busy}, {nil, busy, nil, nil}}, sessionCount},
		"hung":                  {[][]error{{hung}, {nil}, {nil}}, 0},
		"silent, others busy":   {[][]error{{context.Canceled}, {busy}, {busy}}, 0},
		"all without a quorum":  {[][]error{{hung}, {hung}, {hung}}, sessionCount},
		"busy beside a failure": {[][]error{{busy}, {hung}, {nil}}, sessionCount - movedCount},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				set := &coreSet{config: Config{Logger: slog.New(slog.DiscardHandler)}, upstreams: map[upstreamKey]*upstream{}}
				set.nodes = slices.Repeat(metadata.Topology{{Role: protocol.RoleEdge}}, edgeCount)
				cores := make([]*upstream, len(test.pollErrors))
				for index := range cores {
					cores[index] = newUpstream(metadata.Node{}, &tls.Config{}, 1, &segmentLimit{})
					set.upstreams[upstreamKey{name: strconv.Itoa(index)}] = cores[index]
				}
				sessions := make([]context.Context, sessionCount)
				for index := range sessions {
					var cancel context.CancelFunc
					sessions[index], cancel = cores[0].withLifetime(t.Context(), classSessions)
					defer cancel()
				}

				for pollIndex := range pollCount {
					for index, core := range cores {
						if err := test.pollErrors[index][pollIndex%len(test.pollErrors[index])]; err != nil {
							set.handlePollFailure(core, err, time.Now())
						} else {
							core.recordAnswer(time.Now())
						}
					}
					time.Sleep(pollInterval)
				}
				require.Len(t, slices.DeleteFunc(sessions, func(ctx context.Context) bool { return ctx.Err() != nil }), test.expectedCount)
			})
		})
	}
}

func TestPollTellsASlowNodeFromAHungOne(t *testing.T) {
	t.Parallel()
	refusal := protocol.Errorf(protocol.CodeUnavailable, "refusal")
	for _, test := range []struct {
		keyErr, storageErr error
		isProgressing      bool
		expected           protocol.Code
	}{
		{nil, nil, true, protocol.CodeOverloaded},
		{nil, nil, false, protocol.CodeUnavailable},
		{refusal, nil, true, protocol.CodeUnavailable},
		{nil, refusal, true, protocol.CodeUnavailable},
	} {
		_, err := CoreService{
			CheckSpeed: func() error { return refusal }, CheckKey: func() error { return test.keyErr }, IsProgressing: func() bool { return test.isProgressing },
			CheckStorage: func() error { return test.storageErr },
		}.answerPoll(t.Context(), protocol.Empty{})
		require.Equal(t, test.expected, protocol.ConvertError(err).Code)
	}
}
