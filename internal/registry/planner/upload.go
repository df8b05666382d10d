package planner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const uploadNoticeTimeout = 2 * time.Second

var uploadRoute = protocol.NewRoute[uploadNotice, protocol.Empty]("node/precompute-upload", protocol.ScopeNode)

// uploadNotice has the arguments of PrecomputeUpload or CompareUpload.
type uploadNotice struct {
	Tag     protocol.Reference `cbor:"1,keyasint"`
	Version manifest.Version   `cbor:"2,keyasint"`
	// LacksFiles means that the notice is from CompareUpload.
	LacksFiles bool `cbor:"3,keyasint,omitempty"`
}

// PrecomputeUpload starts the plans that precomputeTag will need once tag has moved to version, whose objects are all
// stored. The encoders thus work while the push waits for its confirmation. All core nodes take part, because each compares
// a site's bases with the target itself to find the key of the plan. A plan expires if its version is never committed.
// It requires StartPrecomputation.
func (s *Service) PrecomputeUpload(tag protocol.Reference, version *manifest.Version) {
	s.broadcastUploadNotice(uploadNotice{Tag: tag, Version: *version})
}

// CompareUpload does the part of PrecomputeUpload that needs only the valid manifests of version or single files, while those are uploaded.
func (s *Service) CompareUpload(tag protocol.Reference, version *manifest.Version) {
	s.broadcastUploadNotice(uploadNotice{Tag: tag, Version: *version, LacksFiles: true})
}

func (s *Service) broadcastUploadNotice(notice uploadNotice) {
	if !s.startUploadTask(notice) {
		return
	}
	s.tasks.startTask(func(ctx context.Context) {
		nodes, _ := s.config.Metadata.Nodes.ListNodes(ctx) // A node without a notice starts when the tag moves.
		for _, node := range nodes.ListCoreNodes() {
			if node.Name == s.config.NodeName {
				continue
			}
			s.tasks.startTask(func(ctx context.Context) {
				ctx, cancel := context.WithTimeout(ctx, uploadNoticeTimeout)
				defer cancel()
				_, _ = uploadRoute.Invoke(ctx, transport.RequirePeer(s.config.Transport, node.Name), node.Endpoint, notice) // As above.
			})
		}
	})
}

func (s *Service) receiveUploadNotice(_ context.Context, notice uploadNotice) (protocol.Empty, error) {
	s.startUploadTask(notice)
	return protocol.Empty{}, nil
}

func (s *Service) startUploadTask(notice uploadNotice) (isStarted bool) {
	slots := s.precomputation.uploadSlots
	if notice.LacksFiles {
		slots = s.precomputation.comparisonSlots
	}
	if protocol.IsSiteData(notice.Tag.Repository) || !slots.TryAcquire(1) {
		return false
	}
	s.tasks.startTask(func(ctx context.Context) {
		defer slots.Release(1)
		s.updates.recordUpdate()
		base := protocol.Reference{Repository: notice.Tag.Repository}
		if resolution, err := s.config.Metadata.Tags.Resolve(ctx, notice.Tag); err == nil {
			base.Digest = object.ComputeDigest(resolution.Version)
		}
		// precomputeTag repeats the work after a failure, and reports it.
		switch histories, err := s.precomputation.listHistories(ctx, notice.Tag.Repository); {
		case err != nil:
		case notice.LacksFiles:
			s.prepareHistories(ctx, &notice.Version, append(histories, history{versions: []protocol.Reference{base}}))
		default:
			_ = s.precomputeCommonPlans(ctx, &notice.Version, histories)
			_ = s.precomputeFromBase(ctx, &notice.Version, base)
		}
	})
	return true
}

// prepareHistories fills the caches of manifests and comparisons for the first histories, and calls prepareFiles for the most frequent.
func (s *Service) prepareHistories(ctx context.Context, version *manifest.Version, histories []history) {
	var preparations sync.WaitGroup
	defer preparations.Wait()
	for _, platform := range version.ListImages() {
		isPrepared := false
		for _, current := range histories[:min(len(histories), maxCommonHistoryCount)] {
			request := s.predictRequest(ctx, current, version, platform)
			if len(request.Bases) == 0 || slices.Contains(request.Bases, platform.Manifest) {
				continue
			}
			if _, err := s.compareBases(ctx, platform.Manifest, request.Bases); err == nil && !isPrepared { // The plan reports the error.
				isPrepared = true
				preparations.Go(func() {
					_, _ = s.tasks.runTask(func(ctx context.Context) (any, error) { return nil, s.prepareFiles(ctx, request) })
				})
			}
		}
	}
}
