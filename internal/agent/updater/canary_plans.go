package updater

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// listObsoletePlans is site.View.ListObsoletePlans, but keeps the download of a version that only single robots get: they may be
// switched off when the rest of the site needs it. A shortage of disk space still evicts such a plan.
func listObsoletePlans(snapshot coordinator.Snapshot) []site.Plan {
	return slices.DeleteFunc(snapshot.View.ListObsoletePlans(), func(plan site.Plan) bool {
		return !snapshot.View[0].HasManifest(plan.Manifest) && isInOverride(snapshot, plan.Manifest)
	})
}

// isInOverride reports whether a tag gives a version with the manifest root to a single robot of the site.
func isInOverride(snapshot coordinator.Snapshot, root object.Digest) bool {
	hasRoot := func(platform manifest.PlatformManifest) bool { return platform.Manifest == root }
	for _, release := range snapshot.Tags {
		for _, override := range release.SiteOverrides {
			// An override that leaves the version as it is has nothing to decode.
			if version, err := manifest.DecodeVersion(override.Version); err == nil && slices.ContainsFunc(version.Platforms, hasRoot) {
				return true
			}
		}
	}
	return false
}
