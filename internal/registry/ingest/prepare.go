package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	// A preparation looks up at most polledDigestCount objects in each uploadPollInterval, for at most maxUploadWaitTime.
	polledDigestCount  = 1024
	uploadPollInterval = 50 * time.Millisecond
	maxUploadWaitTime  = 5 * time.Minute
)

// PrepareCommit implements protocol.PrepareCommit. A build keeps most files of its predecessor, so the holders read
// those under the commit's request ID while the client scans and uploads. A failure only leaves the reads to the commit.
func (s *Service) PrepareCommit(ctx context.Context, request protocol.PrepareRequest) (protocol.Empty, error) {
	if !request.Version.IsZero() {
		_ = s.prepareVersion(ctx, request) // The commit reports the error, and the caller learns nothing about hidden objects.
		return protocol.Empty{}, nil
	}

	predecessor := s.findPredecessor(ctx, request.Target)
	if predecessor.IsZero() || !s.preparations.TryAcquire(1) {
		return protocol.Empty{}, nil
	}
	defer s.preparations.Release(1)

	if listed, err := walkVersion(ctx, s.packs, predecessor); err == nil {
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

// prepareVersion calls ObserveUpload as soon as the last file of a valid version is stored. See journal/precomputation.md.
func (s *Service) prepareVersion(ctx context.Context, request protocol.PrepareRequest) error {
	if s.ObserveUpload == nil || !request.Target.IsTag() || !s.uploadWaits.TryAcquire(1) {
		return nil
	}
	defer s.uploadWaits.Release(1)
	ctx, cancel := context.WithTimeout(ctx, maxUploadWaitTime)
	defer cancel()

	// As in listObjects, a hidden object takes the same path as an absent one.
	listed, walkErr := walkVersion(ctx, s.packs, request.Version)
	isHidden, err := s.Visibility.FindHiddenObjects(ctx, listed.digests, listed.statedSizes, request.Target)
	if err := cmp.Or(err, walkErr); err != nil || len(selectMembers(listed.pages, isHidden)) > 0 {
		return err
	}

	var content []byte
	checks, ctx := errgroup.WithContext(ctx)
	checks.Go(func() (err error) {
		content, err = s.validateVersion(ctx, protocol.CommitRequest{Version: request.Version, AllowsLargeXattrs: true})
		if err != nil || s.ObserveManifests == nil {
			return err
		}
		return reportVersion(s.ObserveManifests, request.Target, content)
	})
	checks.Go(func() error {
		missing, err := s.findUnusable(ctx, listed.digests, isHidden)
		if err != nil {
			return err
		}
		return s.waitForUploads(ctx, missing)
	})
	if err := checks.Wait(); err != nil {
		return err
	}
	return reportVersion(s.ObserveUpload, request.Target, content)
}

// waitForUploads returns once each of digests has been uploaded.
func (s *Service) waitForUploads(ctx context.Context, digests []object.Digest) (err error) {
	for pending := range slices.Chunk(digests, polledDigestCount) {
		for {
			if pending, err = s.findPendingUploads(ctx, pending); err != nil {
				return err
			}
			if len(pending) == 0 {
				break
			}
			if err := notify.Sleep(ctx, uploadPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// findPendingUploads counts only its own uploads for a limited token, because the time would show what other repositories store.
func (s *Service) findPendingUploads(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	caller := access.GetPrincipal(ctx)
	if !caller.IsLimited() {
		return s.packs.FindMissing(ctx, digests)
	}
	isOwn, err := s.packs.FindUploads(ctx, digests, caller.TokenID)
	return slices.DeleteFunc(digests, func(digest object.Digest) bool { return isOwn[digest] }), err
}

// announceUpload calls ObserveUpload if none of digests is missing. Encoders would cache a worse result without a file.
func (s *Service) announceUpload(ctx context.Context, target protocol.Reference, encodedVersion []byte, digests []object.Digest) {
	if s.ObserveUpload == nil || !target.IsTag() {
		return
	}
	if missing, err := s.packs.FindMissing(ctx, digests); err == nil && len(missing) == 0 {
		_ = reportVersion(s.ObserveUpload, target, encodedVersion) // The version is valid.
	}
}

func reportVersion(observe func(protocol.Reference, *manifest.Version), target protocol.Reference, encodedVersion []byte) error {
	decoded, err := manifest.DecodeVersion(encodedVersion)
	if err == nil {
		observe(target, decoded)
	}
	return err
}
