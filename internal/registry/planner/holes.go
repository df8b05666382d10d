package planner

import (
	"context"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// A file has one sample for each holeSampleInterval bytes, up to maxHoleSampleCount.
	holeSampleInterval = 4 << 20
	maxHoleSampleCount = 16
	holeConcurrency    = 8
)

// measureHoles returns the protocol.Plan.HoleSizes of bundles.
func (s *Service) measureHoles(ctx context.Context, bundles []bundle.Spec) (map[int]int64, error) {
	return encodeFromSource(ctx, s.config.Packs, func(ctx context.Context, source object.Source) (map[int]int64, error) {
		holeSizes := map[int]int64{}
		var mutex sync.Mutex
		var group errgroup.Group
		group.SetLimit(holeConcurrency)
		for index, spec := range bundles {
			for _, item := range spec.Items {
				if item.Target.Offset > 0 || item.TargetSize < sparse.MinMeasuredSize {
					continue
				}
				group.Go(func() error {
					// An unreadable file fails the encoding of its bundle.
					if size, err := s.loadHoleSize(ctx, source, item.Target.Digest); err == nil && size > 0 {
						mutex.Lock()
						defer mutex.Unlock()
						holeSizes[index] += size
					}
					return nil
				})
			}
		}
		return holeSizes, group.Wait()
	})
}

// loadHoleSize shares no running read, because source must see the errors of its plan.
func (s *Service) loadHoleSize(ctx context.Context, source object.Source, digest object.Digest) (int64, error) {
	if size, found := s.holeSizes.findValue(digest); found {
		return size, nil
	}
	size, err := measureObjectHoles(ctx, source, digest)
	if err == nil {
		s.holeSizes.addValue(digest, size)
	}
	return size, err
}

// measureObjectHoles returns 0 unless a sampled block is a hole, because reading every file would delay the plan.
func measureObjectHoles(ctx context.Context, source object.Source, digest object.Digest) (int64, error) {
	reader, err := source.OpenObject(ctx, digest)
	if err != nil {
		return 0, err
	}
	defer reader.Close()

	sampleCount := min(1+reader.Size()/holeSampleInterval, maxHoleSampleCount)
	for index := range sampleCount {
		offset := reader.Size() * (3*index + 2) / (3 * sampleCount) // Data tends to be at powers of two.
		switch size, err := sparse.MeasureContent(io.NewSectionReader(reader, offset, sparse.BlockSize)); {
		case err != nil:
			return 0, err
		case size > 0:
			return sparse.MeasureContent(reader)
		}
	}
	return 0, nil
}
