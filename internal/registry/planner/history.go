package planner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// describeTimeout is how long a listing waits for the costs that are still being encoded.
	describeTimeout = 5 * time.Second
	// maxDescribedMoveCount is the number of latest moves that a listing describes if no record does.
	maxDescribedMoveCount = 3
	movePageSize          = 1000
	maxRevisionLength     = 128
)

// tagMove is the change of a tag's newest version. previous is zero for the first.
type tagMove struct {
	repository        string
	previous, version object.Digest
}

func (m tagMove) getKey() string {
	return m.repository + "@" + m.version.Hex() + "/" + m.previous.Hex()
}

// getMoveTable returns the descriptions of moves, which outlive their versions and plans until the metadata is full.
func (s *Service) getMoveTable() *kv.Table[protocol.MoveDescription] {
	return kv.NewTable[protocol.MoveDescription](s.config.Metadata.KV, "tag-moves")
}

// expireMoves deletes the descriptions of the moves to deleted versions, if the metadata is at its quota.
func (s *Service) expireMoves(ctx context.Context) error {
	store := s.config.Metadata
	if !store.KV.IsFull() {
		return nil
	}
	isStored, err := store.Versions.ListStoredKeys(ctx)
	if err != nil {
		return err
	}
	return kv.DeleteMatching(ctx, s.getMoveTable(), movePageSize, func(record kv.Record[protocol.MoveDescription]) bool {
		repository, versions, _ := strings.Cut(record.Key, "@")
		version, _, _ := strings.Cut(versions, "/")
		return !isStored[repository+"@sha256:"+version]
	})
}

// listMoves returns, for each of events, the move that it makes, or the zero move. The base of a move is the tag's
// version, which most sites have, except for the withdrawal of a candidate.
func listMoves(events []protocol.TagEvent) []tagMove {
	moves := make([]tagMove, len(events))
	var previous protocol.TagEvent
	for index, event := range events {
		switch version := event.GetNewestVersion(); version {
		case previous.GetNewestVersion():
		case previous.Version:
			moves[index] = tagMove{event.Repository, previous.Rollout.Candidate, version}
		default:
			moves[index] = tagMove{event.Repository, previous.Version, version}
		}
		previous = event
	}
	return moves
}

// describeHistory implements protocol.DescribeTagHistory. The sites and pins of all events may take gigabytes.
func (s *Service) describeHistory(ctx context.Context, reference protocol.Reference, visit func(protocol.DescribedTagEvent) error) error {
	descriptions, err := s.describeMoves(ctx, reference)
	if err != nil {
		return err
	}
	return s.config.Metadata.Tags.ScanTagHistory(ctx, reference, func(event protocol.TagEvent) error {
		described := protocol.DescribedTagEvent{TagEvent: event}
		if len(descriptions) > 0 { // The tag may have moved meanwhile.
			described.MoveDescription, descriptions = descriptions[0], descriptions[1:]
		}
		return visit(described)
	})
}

// describeMoves returns the description of each event of a tag.
func (s *Service) describeMoves(ctx context.Context, reference protocol.Reference) ([]protocol.MoveDescription, error) {
	events, eventsErr := s.config.Metadata.Tags.ListTagVersions(ctx, reference)
	records, _, recordsErr := s.getMoveTable().List(ctx, reference.Repository+"@")
	if err := errors.Join(eventsErr, recordsErr); err != nil {
		return nil, err
	}
	recorded := map[string]protocol.MoveDescription{}
	for _, record := range records {
		recorded[record.Key] = record.Value
	}

	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var group errgroup.Group
	described, moveCount := make([]protocol.MoveDescription, len(events)), 0
	for index, move := range slices.Backward(listMoves(events)) {
		description, isRecorded := recorded[move.getKey()]
		described[index] = description
		if move.version.IsZero() {
			continue
		}
		if moveCount++; !isRecorded && moveCount <= maxDescribedMoveCount {
			group.Go(func() (err error) {
				described[index], err = s.describeMove(ctx, move)
				return err
			})
		}
	}
	_ = group.Wait() // What is unknown is omitted.
	return described, nil
}

// describeMove returns what it knows so far, also with an error. It records a complete description.
func (s *Service) describeMove(ctx context.Context, move tagMove) (description protocol.MoveDescription, err error) {
	version, err := s.resolveVersion(ctx, protocol.Reference{Repository: move.repository, Digest: move.version})
	if err != nil {
		return description, err
	}
	if description.Revision, err = s.readRevision(ctx, version.Platforms[0].Manifest); err != nil {
		return description, err
	}

	var largestSize *int64
	for _, platform := range version.ListImages() {
		bases := s.listManifests(ctx, []protocol.Reference{{Repository: move.repository, Digest: move.previous}}, platform.Platform)
		if len(bases) == 0 {
			continue
		}
		size, err := s.measureUpdate(ctx, platform.Manifest, bases)
		if err != nil {
			return description, err
		}
		largestSize = new(max(size, *cmp.Or(largestSize, &size)))
	}
	if description.DownloadBytes = largestSize; ctx.Err() != nil || description == (protocol.MoveDescription{}) {
		return description, ctx.Err()
	}

	_, err = s.getMoveTable().CompareAndPut(ctx, move.getKey(), 0, description)
	if errors.Is(err, kv.ErrConflict) {
		err = nil
	}
	return description, err
}

func (s *Service) readRevision(ctx context.Context, root object.Digest) (string, error) {
	content, err := manifest.LoadConfig(ctx, s.config.Packs, root)
	var config v1.Image
	_ = json.Unmarshal(content, &config) // An artifact has no labels.
	revision := config.Config.Labels[v1.AnnotationRevision]
	return strings.ToValidUTF8(revision[:min(len(revision), maxRevisionLength)], ""), err
}

// measureUpdate returns the size of the distinct parts of a plan. It waits for them at the priority of precomputation.
func (s *Service) measureUpdate(ctx context.Context, target object.Digest, bases []object.Digest) (int64, error) {
	if slices.Contains(bases, target) {
		return 0, nil
	}
	planJob, err := s.newPlanJob(ctx, newPlanRequest(target, bases))
	if planJob.IsPrecomputed = true; err != nil {
		return 0, err
	}
	stored, parts, err := s.computeAllParts(ctx, planJob, s.findOrAssign)
	if err != nil {
		return 0, err
	}

	for index, part := range parts {
		if part.Part.Digest.IsZero() {
			select {
			case <-s.startDeferredBundles(stored, 0):
			case <-ctx.Done():
			}
			record, err := s.artifactTable.Get(ctx, stored.bundleKeys[index-1].Hex())
			if parts[index] = record.Value; !record.Exists() {
				return 0, cmp.Or(err, errors.New("a deferred bundle is not encoded"))
			}
		}
	}
	return sumDistinctParts(parts), nil
}

// recordMove describes the move that event makes, in the background. A failure only leaves the description to a listing.
func (s *Service) recordMove(ctx context.Context, event protocol.TagEvent) {
	previous, err := s.config.Metadata.Tags.GetPreviousVersion(ctx, event.TagRecord)
	if !event.Rollout.Candidate.IsZero() {
		previous = event.Version
	}
	if move := (tagMove{event.Repository, previous, event.GetNewestVersion()}); err == nil && move.version != previous {
		s.deferredRuns.DoChan(move.getKey(), func() (any, error) {
			return s.tasks.runTask(func(ctx context.Context) (any, error) { return s.describeMove(ctx, move) })
		})
	}
}
