package store

// The two phases of Collect, for tests that interleave other operations.
var (
	PlanCollection    = (*Store).planCollection
	ExecuteCollection = (*Store).executeCollection
)
