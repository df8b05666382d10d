package decoding

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// These estimates are from journal/shared-decoding.md.
const (
	// compressionRatio applies to content that is copied without a base.
	compressionRatio = 2
	// patchRate is the content, in bytes per second of one server core, that a robot obtains from a patch.
	patchRate = 300e6
)

// assigner divides the bundles of a plan. Its result depends only on values that all robots have in common.
type assigner struct {
	decoders site.Decoders
	lanRate  int64
	// names has the decoder of each bundle so far, and busySeconds the time that each robot needs to decode and send its own.
	names       []string
	busySeconds map[string]float64
}

func newAssigner(decoders site.Decoders, lanRate int64) assigner {
	return assigner{decoders: decoders, lanRate: lanRate, busySeconds: map[string]float64{}}
}

// assignBundle gives the next bundle to one of the least busy robots.
func (a *assigner) assignBundle(descriptor protocol.Descriptor) {
	leastBusy := slices.MinFunc(a.decoders, func(left, right string) int { return cmp.Compare(a.busySeconds[left], a.busySeconds[right]) })
	candidates := slices.DeleteFunc(slices.Clone(a.decoders), func(name string) bool { return a.busySeconds[name] > a.busySeconds[leastBusy] })

	name := candidates.SelectRobot(descriptor.Part.Digest)
	a.names = append(a.names, name)
	a.busySeconds[name] += descriptor.DecodeTime.Seconds() + float64(descriptor.PatchSize*int64(len(a.decoders)-1))/float64(a.lanRate)
}

// waitForDecoder returns the robot that decodes a bundle, once the descriptors up to that bundle have arrived.
func (s *session) waitForDecoder(ctx context.Context, index int) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.names) <= index {
		nextIndex := len(s.names)
		s.mutex.Unlock()
		descriptor, err := s.Parts.WaitForDescriptor(ctx, nextIndex+1)
		s.mutex.Lock()
		if err != nil {
			return "", err
		}
		if len(s.names) == nextIndex {
			s.assignBundle(descriptor)
		}
	}
	return s.names[index], nil
}

// isShared reports whether the patch of a bundle is expected to reach all decoders in half the time that each would
// spend on the bundle.
func (s *session) isShared(descriptor protocol.Descriptor) bool {
	contentSize, lanBytes := float64(descriptor.Content.Size), float64(descriptor.PatchSize)
	// The LAN may be one shared medium. In a long plan, robots decode their own bundles until a slow copy shows that.
	if s.Update.BundleCount() < 2*countWorkers()*len(s.Decoders) {
		lanBytes *= float64(len(s.Decoders) - 1)
	}

	savedSeconds := descriptor.DecodeTime.Seconds() * s.slowdown / float64(countWorkers())
	return contentSize/patchRate < descriptor.DecodeTime.Seconds()/2 && lanBytes/float64(s.lanRate) < savedSeconds/2
}
