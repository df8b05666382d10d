package updater

import (
	"reflect"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// stepWindow updates the download's holders, and returns the size of the largest range request that is allowed.
// Only the goroutine that starts the requests may call it.
func (p *pipeline) stepWindow() (segmentCount int) {
	// A segment is stored before it leaves inFlightBytes, so this order of reads never undercounts.
	snapshot, inFlightBytes := p.coordinator.Snapshot(), p.inFlightBytes.Load()
	state := p.transfer.MeasureReplication(p.config.HolderTimeout)
	state.InFlightBytes = inFlightBytes
	segmentCount, proposal := p.window.Step(snapshot.View, snapshot.Decision, state)
	if !reflect.DeepEqual(proposal, snapshot.View[0].Proposal) {
		p.coordinator.Publish(func(self *site.Member) { self.Proposal = proposal })
	}
	return segmentCount
}
