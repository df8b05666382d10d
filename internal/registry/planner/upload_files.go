package planner

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

const (
	// A node looks up the maxPolledFileCount largest changed files in each filePollInterval, until none has arrived for fileTimeout.
	maxPolledFileCount, filePollInterval, fileTimeout = 256, 100 * time.Millisecond, time.Minute
	// maxPredictedBundleCount limits the bundles of one upload that start before their plan.
	maxPredictedBundleCount = 8
)

// prepareFiles reads what the plan for request will need of the bases, and of the largest files as they are uploaded. It also starts
// the bundles that consist of one such file, which are the slowest. A failure only leaves the work to the plan.
func (s *Service) prepareFiles(ctx context.Context, request protocol.PlanRequest) error {
	files, err := s.listChangedFiles(ctx, request)
	if err != nil || len(files) == 0 {
		return err
	}
	polled, codecs := files[:min(len(files), maxPolledFileCount)], selectCodecs(request.Codecs)
	var tasks, summaryReads errgroup.Group
	summaryReads.SetLimit(countPlanWorkers())
	startRead := func(group *errgroup.Group, read func(context.Context, object.Source)) {
		group.Go(func() error {
			_, err := searchSource(ctx, s, func(ctx context.Context, source object.Source) (any, error) {
				read(ctx, source)
				return nil, ctx.Err()
			})
			return err
		})
	}

	uploaded := make(chan recipe.ChangedFile, len(polled))
	tasks.Go(func() error {
		for index := 0; index < len(files) && ctx.Err() == nil; index++ {
			startRead(&summaryReads, files[index].ReadVersions)
		}
		return nil
	})
	tasks.Go(func() error {
		for file := range uploaded {
			startRead(&summaryReads, func(ctx context.Context, source object.Source) {
				file.ReadTarget(ctx, source)
				_, _ = s.loadHoleSize(ctx, source, file.Digest)
			})
		}
		return nil
	})
	s.visitUploadedFiles(ctx, polled, func(index int) {
		if uploaded <- polled[index]; index < maxPredictedBundleCount { // A prediction does not wait for the summaries of other files.
			startRead(&tasks, func(ctx context.Context, source object.Source) {
				if spec, found := polled[index].PredictBundle(ctx, source, codecs); found && ctx.Err() == nil {
					s.startPredictedBundle(spec, codecs)
				}
			})
		}
	})
	close(uploaded)
	return errors.Join(tasks.Wait(), summaryReads.Wait())
}

// listChangedFiles returns none if only another node will read them. Every node reads files to select among several bases.
func (s *Service) listChangedFiles(ctx context.Context, request protocol.PlanRequest) ([]recipe.ChangedFile, error) {
	candidates, err := s.compareBases(ctx, request.Manifest, request.Bases)
	if err != nil || len(candidates.known) == 0 {
		return nil, err
	}
	request.Bases = nil
	for _, index := range recipe.AddEarlierVersions(recipe.SelectNearestBases(candidates.comparisons), candidates.comparisons) {
		request.Bases = append(request.Bases, candidates.known[index])
	}

	if len(request.Bases) == 1 {
		planJob, jobErr := s.newPlanJob(ctx, request)
		if nodes, err := s.rankNodes(ctx, planJob); jobErr != nil || err != nil || len(nodes) == 0 || nodes[0].Name != s.config.NodeName {
			return nil, errors.Join(jobErr, err)
		}
	}
	manifests, err := s.loadPlanManifests(ctx, request)
	if err != nil {
		return nil, err
	}
	return recipe.ListChangedFiles(manifests[0], manifests[1:]), nil
}

// visitUploadedFiles calls visit with the index of each of files once that is stored.
func (s *Service) visitUploadedFiles(ctx context.Context, files []recipe.ChangedFile, visit func(index int)) {
	var pending []object.Digest
	for _, file := range files {
		pending = append(pending, file.Digest)
	}
	for deadline := time.Now().Add(fileTimeout); time.Now().Before(deadline); {
		missing, err := s.config.Packs.FindMissing(ctx, pending)
		if err != nil {
			return
		}
		for index, file := range files {
			if slices.Contains(pending, file.Digest) && !slices.Contains(missing, file.Digest) {
				visit(index)
				deadline = time.Now().Add(fileTimeout)
			}
		}
		if pending = missing; len(pending) == 0 || notify.Sleep(ctx, filePollInterval) != nil {
			return
		}
	}
}

// startPredictedBundle encodes spec in the background. A collection removes the result if no plan has it.
func (s *Service) startPredictedBundle(spec bundle.Spec, codecs []bundle.Codec) {
	predicted := job{Key: spec.Key(codecs), IsPrecomputed: true, Spec: &spec, Codecs: protocol.ListCodecIDs(codecs), isDelta: true}
	s.tasks.startTask(func(ctx context.Context) { _, _ = s.findOrAssign(ctx, predicted) }) // The job of the plan reports the error.
}
