package packstore

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

func TestSlowTransferIsHedgedOnOtherNodes(t *testing.T) {
	t.Parallel()
	const slow, fast = 10 * time.Minute, time.Second
	for name, test := range map[string]struct {
		durations                 map[string]time.Duration
		corruptNode, expectedNode string
		expectedDuration          time.Duration
	}{
		"one slow node":        {map[string]time.Duration{"a": slow, "b": fast, "c": fast}, "", "b", slowReadDelay + fast},
		"two slow nodes":       {map[string]time.Duration{"a": slow, "b": slow, "c": fast}, "", "c", 2*slowReadDelay + fast},
		"slow local link":      {map[string]time.Duration{"a": slow, "b": slow, "c": slow}, "", "a", slow},
		"end during a hedge":   {map[string]time.Duration{"a": slowReadDelay + fast, "b": slow, "c": slow}, "", "a", slowReadDelay + fast},
		"corrupt fast replica": {map[string]time.Duration{"a": slow, "b": fast, "c": slow}, "b", "a", slow},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var runningCount atomic.Int32
				read := func(ctx context.Context, listed catalog.Replica) ([]byte, error) {
					runningCount.Add(1)
					defer runningCount.Add(-1)
					httptrace.ContextClientTrace(ctx).GotFirstResponseByte()
					return nil, notify.Sleep(ctx, test.durations[listed.Node])
				}
				reader, startTime, actualNode := &cluster{}, time.Now(), ""
				for attempt := range reader.readReplicas(t.Context(), []catalog.Replica{{Node: "a"}, {Node: "b"}, {Node: "c"}}, read) {
					require.NoError(t, attempt.err)
					if actualNode = attempt.listed.Node; actualNode != test.corruptNode {
						break
					}
				}
				require.Equal(t, test.expectedNode, actualNode)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				_, hasPenalty := reader.readTimeouts.Load("a")
				require.Equal(t, test.expectedNode != "a", hasPenalty)
				synctest.Wait()
				require.Zero(t, runningCount.Load())
			})
		})
	}
}
