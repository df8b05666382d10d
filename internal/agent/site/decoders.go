package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Decoders names the robots that divide the bundles of a plan among themselves.
type Decoders []string

// ListDecoders returns view[0] and the peers that can decode plan, and are expected to because they install reference.
// It uses mostly state that precedes the update, so that robots agree although they learn of requests late.
func (v View) ListDecoders(reference protocol.Reference, plan protocol.Plan) Decoders {
	return append(v[1:].selectNames(func(peer Member) bool {
		isFollower := slices.Contains(peer.FollowedTags, reference) && peer.Agent.Platform == v[0].Agent.Platform
		isInstalling := isFollower || len(View{peer}.ListRequests(plan.Manifest)) > 0
		hasBases := !slices.ContainsFunc(plan.Bases, func(base object.Digest) bool { return base != plan.Manifest && !peer.HasManifest(base) })
		return isInstalling && hasBases && !peer.IsStalled() && !peer.IsDistrusted
	}), v[0].Name)
}

// SelectRobot returns the robot that decodes a bundle, by rendezvous hash. The result is a hint and needs no lease: a
// robot that gets no valid content in time decodes the bundle itself.
func (d Decoders) SelectRobot(part object.Digest) (selected string) {
	var maxScore object.Digest
	for _, name := range d {
		if score := object.ComputeDigest(append(part[:], name...)); score.Compare(maxScore) > 0 {
			selected, maxScore = name, score
		}
	}
	return selected
}
