package coordinator

import (
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
)

// TransferStore is the part of transfer.Store that a Coordinator uses. An emulated site adds its peers' copies to it.
type TransferStore interface {
	Changed() <-chan struct{}
	DescribePlans() map[object.Digest]site.PlanState
	ListPlans() []site.Plan
	EstimateFraction(plan object.Digest) float64
	GetReadFailure() string
	SetOrigins(planIDs ...object.Digest)
}
