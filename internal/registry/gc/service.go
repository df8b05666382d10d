// Package gc deletes versions by retention policy, collects unreferenced objects and checks referenced ones.
package gc

// Service is one node's garbage collector.
type Service struct {
	providers  []RootProvider
	protectors []VersionProtector
}
