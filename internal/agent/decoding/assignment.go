package decoding

import (
	"cmp"
	"context"
	"slices"
	"time"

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

// A LAN that is slower than Fast Ethernet, or has the round trip of a radio, is taken to be one shared medium.
const minSwitchedRate, maxSwitchedRoundTrip = 8e6, 2 * time.Millisecond

// minAwaitedTime is the protocol.Descriptor.DecodeTime from which a bundle is shared although all robots must wait for that: for
// its sibling base, or for the descriptor of an earlier bundle.
const minAwaitedTime = time.Second

// assigner divides the bundles of a plan. Its result depends only on values that all robots have in common.
type assigner struct {
	decoders site.Decoders
	lanRate  int64
	// names has the decoder of each bundle so far, and busyTimes the time that each robot needs to decode and send its own.
	names     []string
	busyTimes map[string]time.Duration
}

func newAssigner(decoders site.Decoders, lanRate int64) assigner {
	return assigner{decoders: decoders, lanRate: lanRate, busyTimes: map[string]time.Duration{}}
}

// assignBundle gives the next bundle to one of the least busy robots.
func (a *assigner) assignBundle(descriptor protocol.Descriptor) {
	leastBusy := slices.MinFunc(a.decoders, func(left, right string) int { return cmp.Compare(a.busyTimes[left], a.busyTimes[right]) })
	candidates := slices.DeleteFunc(slices.Clone(a.decoders), func(name string) bool { return a.busyTimes[name] > a.busyTimes[leastBusy] })

	name := candidates.SelectRobot(descriptor.Part.Digest)
	a.names = append(a.names, name)
	a.busyTimes[name] += descriptor.DecodeTime + a.estimateSendTime(descriptor)
}

// estimateSendTime returns how long one robot needs to send the patch of a bundle to all others.
func (a *assigner) estimateSendTime(descriptor protocol.Descriptor) time.Duration {
	return time.Duration(float64(descriptor.PatchSize) * float64(len(a.decoders)-1) / float64(a.lanRate) * float64(time.Second))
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

// isTooEarlyToShare reports whether this robot is still copying bases, or a cheap bundle has no decoder yet because the registry
// is still encoding an earlier one. The CPU would be idle in both cases.
func (s *session) isTooEarlyToShare(descriptor protocol.Descriptor) bool {
	select {
	case <-s.BasesCopied:
	default:
		if s.BasesCopied != nil {
			return true
		}
	}
	_, err := s.waitForDecoder(s.newExpiredContext(), descriptor.Index-1)
	return err != nil && descriptor.DecodeTime < minAwaitedTime
}

// isShared reports whether the patch of a bundle is expected to reach all decoders in half the time that each would
// spend on the bundle.
func (s *session) isShared(descriptor protocol.Descriptor) bool {
	if descriptor.DecodeTime < minAwaitedTime && descriptor.Index > 1 && s.Update.HasSiblingBase(descriptor.Index-1) {
		return false
	}

	sendTime := s.estimateSendTime(descriptor)
	// On a switch, the robots send the patches of a long plan at the same time.
	if s.isSwitched && s.Update.BundleCount() >= 2*countWorkers()*len(s.decoders) {
		sendTime /= time.Duration(len(s.decoders) - 1)
	}

	savedSeconds := descriptor.DecodeTime.Seconds() * s.slowdown / float64(countWorkers())
	return float64(descriptor.Content.Size)/patchRate < descriptor.DecodeTime.Seconds()/2 && sendTime.Seconds() < savedSeconds/2
}
