package ingest

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// FollowerGuard refuses a tag move that would stall robots: one that drops their platform, or lacks a signature that they require.
// The followers are no condition of the move's transaction, because it prevents a mistake and protects no invariant.
type FollowerGuard struct {
	Metadata              *metadata.Store
	ListFollowerPlatforms func(ctx context.Context, tag protocol.Reference) ([]string, error)
	// FindVerifyingFollower is optional. It returns SITE/NAME of a follower of tag that has publisher keys, or "".
	FindVerifyingFollower func(tag protocol.Reference) string
	// FindRelease3Follower is optional. It returns SITE/NAME of a follower of tag whose agent is of release 3, or "".
	FindRelease3Follower func(ctx context.Context, tag protocol.Reference) (string, error)
	// Pages is optional. Without it, the members of releases are not compared.
	Pages object.Source
}

// CheckTagMove returns an error with protocol.CodeConflict if tag must not move to replacement. A nil guard allows all.
func (g *FollowerGuard) CheckTagMove(ctx context.Context, tag protocol.Reference, replacement protocol.Resolution) error {
	if g == nil || !tag.IsTag() {
		return nil
	}
	if err := g.checkPlatforms(ctx, tag, replacement.Version); err != nil {
		return err
	}
	return g.checkSignatures(ctx, tag, replacement)
}

// SetTag implements protocol.SetTag.
func (g *FollowerGuard) SetTag(ctx context.Context, request protocol.SetTagRequest) (protocol.TagRecord, error) {
	return g.Metadata.Tags.SetTag(ctx, request, g.SelectGuards(request.IsForced)...)
}

// SelectGuards returns the guards of a write: CheckTagMove, unless isForced.
func (g *FollowerGuard) SelectGuards(isForced bool) []metadata.TagGuard {
	if isForced {
		return nil
	}
	return []metadata.TagGuard{g.CheckTagMove}
}

// checkSignatures accepts a signature of any key, because the registry has no publisher keys.
func (g *FollowerGuard) checkSignatures(ctx context.Context, tag protocol.Reference, replacement protocol.Resolution) error {
	if g.FindVerifyingFollower == nil || len(replacement.Signatures) > 0 {
		return nil
	}
	robot := g.FindVerifyingFollower(tag)
	if robot == "" {
		return nil
	}

	version := object.ComputeDigest(replacement.Version)
	stored, err := g.Metadata.Tags.Resolve(ctx, protocol.Reference{Repository: tag.Repository, Digest: version})
	if ignoreNotFound(err) != nil || len(stored.Signatures) > 0 {
		return err
	}
	return protocol.Errorf(protocol.CodeConflict, `robot %s follows %s and has a --publisher-key, but version %.12s has no signature for the repository %s: `+
		`push it to another tag with --statement, sign that file, run "wisp signature add", and then move the tag; or use --force to make such robots wait`,
		robot, tag, version.Hex(), tag.Repository)
}
