package ingest

import (
	"context"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// PrepareCommit implements protocol.PrepareCommit. A build keeps most files of its predecessor, so the holders read
// those under the commit's request ID while the client scans and uploads. A failure only leaves the reads to the commit.
func (s *Service) PrepareCommit(ctx context.Context, request protocol.PrepareRequest) (protocol.Empty, error) {
	predecessor := s.findPredecessor(ctx, request.Target)
	if predecessor.IsZero() || !s.preparations.TryAcquire(1) {
		return protocol.Empty{}, nil
	}
	defer s.preparations.Release(1)

	listed := &versionObjects{statedSizes: map[object.Digest]int64{}}
	walker := manifest.Walker{Source: s.packs, VisitPages: listed.addPages, VisitObjects: listed.addObjects}
	if walker.Walk(ctx, predecessor) == nil {
		_, _ = s.packs.Confirm(replica.WithRequestID(ctx, request.RequestID), listed.digests)
	}
	return protocol.Empty{}, nil
}

// findPredecessor returns the version of target, or else the latest one of its repository, or zero.
func (s *Service) findPredecessor(ctx context.Context, target protocol.Reference) object.Digest {
	if resolution, err := s.metadata.Tags.Resolve(ctx, target); err == nil {
		return object.ComputeDigest(resolution.Version)
	}
	return s.Visibility.FindLatestVersion(target.Repository)
}

// announceUpload calls ObserveUpload if none of digests is missing. Encoders would cache a worse result without a file.
func (s *Service) announceUpload(ctx context.Context, target protocol.Reference, encodedVersion []byte, digests []object.Digest) {
	if s.ObserveUpload == nil || !target.IsTag() {
		return
	}
	if missing, err := s.packs.FindMissing(ctx, digests); err != nil || len(missing) > 0 {
		return
	}
	if decoded, err := manifest.DecodeVersion(encodedVersion); err == nil {
		s.ObserveUpload(target, decoded)
	}
}
