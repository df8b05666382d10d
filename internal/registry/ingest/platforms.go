package ingest

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// PlatformGuard refuses a tag move that would stall robots: one that drops a platform which followers of the tag use.
// The followers are no condition of the move's transaction, because it prevents a mistake and protects no invariant.
type PlatformGuard struct {
	Metadata              *metadata.Store
	ListFollowerPlatforms func(ctx context.Context, tag protocol.Reference) ([]string, error)
}

// CheckTagMove returns an error with protocol.CodeConflict if tag must not move to encodedVersion. A nil guard allows all.
func (g *PlatformGuard) CheckTagMove(ctx context.Context, tag protocol.Reference, encodedVersion []byte) error {
	if g == nil || !tag.IsTag() {
		return nil
	}
	resolution, err := g.Metadata.Resolve(ctx, tag)
	if err != nil {
		return ignoreNotFound(err)
	}
	current, currentErr := manifest.DecodeVersion(resolution.Version)
	next, nextErr := manifest.DecodeVersion(encodedVersion)
	isComparable := currentErr == nil && nextErr == nil // A newer node may have committed a format that this one cannot read.
	if !isComparable || !slices.ContainsFunc(current.Platforms, func(p manifest.PlatformManifest) bool { return !servesPlatform(next, p.Platform) }) {
		return nil
	}

	platforms, err := g.ListFollowerPlatforms(ctx, tag)
	for _, platform := range platforms {
		if servesPlatform(current, platform) && !servesPlatform(next, platform) {
			return protocol.Errorf(protocol.CodeConflict,
				`robots of platform %s follow %s, and the new version has no image for them: add one, or use --force with "wisp push", "wisp tag set" or "wisp rollout"`, platform, tag)
		}
	}
	return err
}

// SetTag implements protocol.SetTag.
func (g *PlatformGuard) SetTag(ctx context.Context, request protocol.SetTagRequest) (protocol.TagRecord, error) {
	return g.Metadata.SetTag(ctx, request, g.SelectGuards(request.IsForced)...)
}

// SelectGuards returns the guards of a write: CheckTagMove, unless isForced.
func (g *PlatformGuard) SelectGuards(isForced bool) []metadata.TagGuard {
	if isForced {
		return nil
	}
	return []metadata.TagGuard{g.CheckTagMove}
}

func servesPlatform(version *manifest.Version, platform string) bool {
	_, err := version.SelectPlatform(platform)
	return err == nil
}

func ignoreNotFound(err error) error {
	if err != nil && protocol.ConvertError(err).Code == protocol.CodeNotFound {
		return nil
	}
	return err
}
