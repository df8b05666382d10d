package workload

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	// supersedingBuildCount exceeds the one unused version that the policy keeps.
	supersedingBuildCount = 3
	appendedSize          = 64
)

// supersedeAndCollect releases builds that each append a few bytes to the large file, and then collects. The policy
// protects neither the build that the site is downloading nor the one that it holds.
func (s *Site) supersedeAndCollect(ctx context.Context) (sequence uint64, err error) {
	for range supersedingBuildCount {
		files := maps.Clone(s.releases[len(s.releases)-1].files)
		files["model"] = file{extents: slices.Concat(files["model"].extents, drawExtents(s.random, 1, appendedSize))}
		if err := s.pushCandidate(ctx, files); err != nil {
			return 0, err
		}
	}
	s.releases = s.releases[len(s.releases)-1:]
	if sequence, err = s.releaseVersion(ctx, s.releases[0].reference); err != nil {
		return 0, err
	}

	repository := GetFollowedTag(s.name).Repository
	for _, arguments := range [][]string{
		{"retention", "set", repository, "--keep-last", "1"}, {"gc"}, {"retention", "set", repository, "--keep-days", "90"},
	} {
		if err := s.recordCommandWait(ctx, history.KindRecovery, arguments...); err != nil {
			return 0, err
		}
	}
	return sequence, nil
}

func (s *Site) waitForPayload(ctx context.Context, update *Update, byteCount int64) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	return testbed.WaitUntil(ctx, retryInterval, func() error {
		if payload := s.probe.CountPayload() - update.InitialPayload; payload < byteCount {
			return fmt.Errorf("expected a payload of %d bytes, actual payload %d", byteCount, payload)
		}
		return nil
	})
}
