package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const largePartSize = 4 << 20

// largeDownload is a lone leader with a plan of 256 MiB, whose reviews keep that plan.
type largeDownload struct {
	*testMachine
	credits []site.Action
	// reviewedSpeeds has the protocol.PlanRequest.UplinkSpeed of each review.
	reviewedSpeeds []protocol.UplinkSpeed
}

func startLargeDownload(t *testing.T, configure func(*testMachine)) *largeDownload {
	t.Helper()
	d := &largeDownload{testMachine: newTestLeader(nil, newRequester("a", testTarget))}
	configure(d.testMachine)
	state := site.PlanState{Plan: testPlan.describe(), PartSizes: slices.Repeat([]int64{largePartSize}, 65)}
	state.Plan.PartCount, state.Copies = len(state.PartSizes), map[string]site.Copy{"a": {Present: protocol.NewPartSet(0, 1), Synced: protocol.NewPartSet(0, 1)}}
	d.Plans[state.Plan.ID] = state
	d.acceptActions(d.finishAction(t, d.finishAction(t, d.stepAt(0), site.Result{Plan: state.Plan.ID}), site.Result{}))
	return d
}

func (d *largeDownload) acceptActions(decision site.Decision) {
	if decision.Update.ID != 0 {
		d.HandleTransfersSaved(decision.Update.ID)
	}
	for _, action := range decision.Actions {
		switch operation := action.Operation.(type) {
		case site.Credit:
			d.credits = append(d.credits, action)
		case site.ReviewPlan:
			d.reviewedSpeeds = append(d.reviewedSpeeds, operation.Request.UplinkSpeed)
			d.HandleResult(d.now, site.Result{ID: action.ID})
		}
	}
}

// receiveBytes ends credits of about byteCount bytes in total, at the given rate.
func (d *largeDownload) receiveBytes(t *testing.T, byteCount, bitsPerSecond int) {
	t.Helper()
	for byteCount > 0 {
		d.acceptActions(d.stepAt(d.now))
		require.NotEmpty(t, d.credits)
		action := d.credits[0]
		credit, _ := action.Operation.(site.Credit)
		size := credit.Segments.SegmentCount * protocol.SegmentSize
		present := d.Plans[credit.Plan].Copies["a"].Present.Union(protocol.NewSegmentSet(credit.Segments, largePartSize))
		d.Plans[credit.Plan].Copies["a"] = site.Copy{Present: present, Synced: present}
		d.now += time.Duration(8*size) * time.Second / time.Duration(bitsPerSecond)
		d.HandleResult(d.now, site.Result{ID: action.ID})
		d.credits, byteCount = d.credits[1:], byteCount-size
		d.acceptActions(d.stepAt(d.now))
	}
}

func TestOnlyALastingFastUplinkRequestsTheQuickEncoding(t *testing.T) {
	t.Parallel()
	d := startLargeDownload(t, func(*testMachine) {})
	d.receiveBytes(t, 12<<20, 1e9) // The burst of a policer.
	d.receiveBytes(t, 20<<20, 5e6)
	d.receiveBytes(t, 40<<20, 40e6)
	require.Empty(t, d.reviewedSpeeds)

	d.receiveBytes(t, 60<<20, 100e6)
	require.Equal(t, []protocol.UplinkSpeed{protocol.UplinkFast}, d.reviewedSpeeds)
}

func TestUplinkThatBecomesSlowRestoresTheModelledEncodingForGood(t *testing.T) {
	t.Parallel()
	d := startLargeDownload(t, func(*testMachine) {})
	d.receiveBytes(t, 20<<20, 1e9)
	d.receiveBytes(t, 32<<20, 5e6)
	d.receiveBytes(t, 60<<20, 1e9)
	require.Equal(t, []protocol.UplinkSpeed{protocol.UplinkFast, protocol.UplinkSlow}, d.reviewedSpeeds)
}

func TestSiteThatSavesBytesKeepsTheModelledEncodingOnAFastUplink(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*testMachine){
		"budget": func(m *testMachine) {
			m.IsConnectionMetered = true
			m.HandlePolicy(protocol.UplinkPolicy{RemainingBytes: 1 << 40})
		},
		"metered limit": func(m *testMachine) { m.HandlePolicy(protocol.UplinkPolicy{MaxMeteredBytes: 1 << 40}) },
		"prefer bytes":  func(m *testMachine) { m.View[0].Codecs = protocol.ListCodecIDs(bundle.ListCodecs(true)) },
	} {
		d := startLargeDownload(t, configure)
		d.receiveBytes(t, 40<<20, 1e9)
		require.Empty(t, d.reviewedSpeeds, name)
	}
}
