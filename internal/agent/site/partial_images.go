package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// A partial image is a manifest of which a robot has copied the pages and some files, as delta bases or for an unfinished update.
// While a member holds it completely, a plan request names those files anyway. Afterwards only a search finds them, and the
// request names the partial image as a base, with the files that the site lacks of it.

// MaxPartialManifestCount limits Member.PartialManifests, and the partial images among the bases of a request.
const MaxPartialManifestCount = 8

// listPartialBases returns the partial images that no member holds, except target, the newest of each member first.
// Damaged images are bases for another reason.
func (v View) listPartialBases(target object.Digest) []object.Digest {
	var candidates orderedSet
	for rank := range MaxPartialManifestCount {
		for index := range v {
			if manifests := v[index].PartialManifests; rank < len(manifests) {
				candidates.addDigests(manifests[rank])
			}
		}
	}
	bases := slices.DeleteFunc(candidates.digests, func(manifest object.Digest) bool {
		return manifest == target || v.HasManifest(manifest) || v.isDamaged(manifest)
	})
	return bases[:min(len(bases), MaxPartialManifestCount)]
}

// listReviewedPartialBases returns the partial images for a review of the plan of d, or none if that plan has them all as bases.
// The cost of a successor is judged without a search, which would download its manifest.
func (l *leader) listReviewedPartialBases(d *download) []object.Digest {
	bases := l.view.listPartialBases(d.target.Manifest)
	isUnused := func(base object.Digest) bool { return !slices.Contains(d.progress.state.Plan.Bases, base) }
	if d.isEstimateOnly() || !slices.ContainsFunc(bases, isUnused) {
		return nil
	}
	return bases
}

// hasNewPartialBase reports whether the site has a partial image against which the plan of d has not been computed or reviewed.
func (l *leader) hasNewPartialBase(d *download) bool {
	return slices.ContainsFunc(l.listReviewedPartialBases(d), func(base object.Digest) bool {
		return !slices.Contains(d.knownManifests, base) && !slices.Contains(d.knownPartialBases, base)
	})
}
