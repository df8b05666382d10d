package push

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxSingleLookupCount is the number of objects up to which 32 KB of digests cost less than a second request.
const maxSingleLookupCount = 1000

// findMissingByPage returns the missing pages, and the missing files that those list. The registry nearly always has the
// files of its pages, and the commit reports any that it lacks. For a small image it returns all missing objects.
func (s *session) findMissingByPage(ctx context.Context) ([]object.Digest, error) {
	if len(s.pages.infos)+len(s.imported.Files) <= maxSingleLookupCount {
		return s.findMissing(ctx, slices.Concat(s.pages.infos, s.imported.Files))
	}
	missingPages, err := s.findMissing(ctx, s.pages.infos)
	if err != nil {
		return nil, err
	}
	isMissing := map[object.Digest]bool{}
	for _, page := range missingPages {
		isMissing[page] = true
	}

	var files []object.Info
	isListed := map[object.Digest]bool{}
	walker := manifest.Walker{Source: &s.pages, VisitObjects: func(_ context.Context, found []object.Info) error {
		for _, file := range found {
			if !isListed[file.Digest] {
				files, isListed[file.Digest] = append(files, file), true
			}
		}
		return nil
	}}
	walker.Skip(slices.DeleteFunc(s.pages.ListDigests(), func(page object.Digest) bool { return isMissing[page] }))
	if err := walker.Walk(ctx, missingPages...); err != nil {
		return nil, err
	}
	missingFiles, err := s.findMissing(ctx, files)
	return append(missingPages, missingFiles...), err
}

// findMissing returns those of candidates that the push must upload.
func (s *session) findMissing(ctx context.Context, candidates []object.Info) ([]object.Digest, error) {
	const minStatedSize = 128 << 10 // A smaller file hardly extends the registry's search.
	batches := slices.Collect(slices.Chunk(candidates, protocol.MaxDigestCount))
	missing := make([][]object.Digest, len(batches))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for index, batch := range batches {
		request := protocol.MissingRequest{Digests: object.ListDigests(batch), Target: s.target, Sizes: map[int]int64{}}
		for offset, candidate := range batch {
			if candidate.Size >= minStatedSize && len(request.Sizes) < protocol.MaxStatedSizeCount {
				request.Sizes[offset] = candidate.Size
			}
		}
		group.Go(func() error {
			response, err := client.Call(ctx, s.registry, protocol.FindMissing, request)
			missing[index] = response.Digests
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(missing...), err
}
