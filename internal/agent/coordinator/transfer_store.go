package coordinator

import (
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/object"
)

// TransferStore is the part of transfer.Store that a Coordinator uses. An emulated site adds its peers' copies to it.
type TransferStore interface {
	Changed() <-chan struct{}
	DescribePlans() map[object.Digest]site.PlanState
	ListPlans() []site.Plan
	EstimateSize(plan object.Digest) transfer.SizeEstimate
	GetReadFailure() string
	SetOrigins(planIDs ...object.Digest)
}
