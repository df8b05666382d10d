package coordinator

import (
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// TransferStore is the part of transfer.Store that a Coordinator uses. An emulated site adds its peers' copies to it.
type TransferStore interface {
	Changed() <-chan struct{}
	DescribePlans() map[object.Digest]site.PlanState
	ListPeerSegments() map[object.Digest]protocol.SegmentSet
	ListPlans() []site.Plan
	EstimateSize(plan object.Digest) transfer.SizeEstimate
	GetReadFailure() string
	SetOrigins(planIDs ...object.Digest)
}
