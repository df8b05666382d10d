package decoding

import (
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// These estimates are from journal/shared-decoding.md.
const (
	// compressionRatio applies to content that is copied without a base.
	compressionRatio = 2
	// patchRate is the content, in bytes per second of one server core, that a robot obtains from a patch.
	patchRate = 300e6
)

// assignBundles returns the robot that decodes each bundle. Every robot gets one before any gets another.
func assignBundles(decoders site.Decoders, planID object.Digest, bundleCount int) (names []string) {
	var unassigned site.Decoders
	for index := range bundleCount {
		if len(unassigned) == 0 {
			unassigned = slices.Clone(decoders)
		}
		names = append(names, unassigned.SelectRobot(object.ComputeDigest(fmt.Append(planID[:], index))))
		unassigned = slices.DeleteFunc(unassigned, func(name string) bool { return name == names[index] })
	}
	return names
}

// isShared reports whether the patch of a bundle is expected to reach all decoders in half the time that each would
// spend on the bundle.
func (s *session) isShared(descriptor protocol.Descriptor) bool {
	contentSize, lanBytes := float64(descriptor.Content.Size), float64(descriptor.PatchSize)
	// The LAN may be one shared medium. In a long plan, robots decode their own bundles until a slow copy shows that.
	if s.Update.BundleCount() < 2*countWorkers()*len(s.Decoders) {
		lanBytes *= float64(len(s.Decoders) - 1)
	}

	savedSeconds := s.pool.estimateDuration(descriptor).Seconds() / bundleConcurrency
	return contentSize/patchRate < descriptor.DecodeTime.Seconds()/2 && lanBytes/float64(s.lanRate) < savedSeconds/2
}
