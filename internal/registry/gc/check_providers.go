package gc

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// VersionChecker is a RootProvider without whose records some clients cannot pull a version.
type VersionChecker interface {
	// CheckVersions returns the versions that lack such a record, or whose records need an object of failures.
	CheckVersions(ctx context.Context, failures map[object.Digest]error) ([]protocol.DamagedVersion, error)
}

func (c *storageCheck) checkProviderVersions(ctx context.Context) error {
	for _, provider := range c.providers {
		checker, isChecker := provider.(VersionChecker)
		if !isChecker {
			continue
		}
		damaged, err := checker.CheckVersions(ctx, c.rootFailures)
		if err != nil {
			return err
		}
		for _, version := range damaged {
			if !slices.ContainsFunc(c.report.DamagedVersions, func(other protocol.DamagedVersion) bool { return other.Reference == version.Reference }) {
				c.report.DamagedVersions = append(c.report.DamagedVersions, version)
			}
		}
	}
	return nil
}
