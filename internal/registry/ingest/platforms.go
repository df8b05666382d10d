package ingest

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// checkPlatforms refuses a move of tag that drops a platform which its followers use.
func (g *FollowerGuard) checkPlatforms(ctx context.Context, tag protocol.Reference, encodedVersion []byte) error {
	resolution, err := g.Metadata.Tags.Resolve(ctx, tag)
	if err != nil {
		return ignoreNotFound(err)
	}
	current, currentErr := manifest.DecodeVersion(resolution.Version)
	next, nextErr := manifest.DecodeVersion(encodedVersion)
	isComparable := currentErr == nil && nextErr == nil // A newer node may have committed a format that this one cannot read.
	if isComparable && next.HasAnyPlatform() && !current.HasAnyPlatform() {
		return g.checkRelease3Followers(ctx, tag)
	}
	if !isComparable || !slices.ContainsFunc(current.ListImages(), func(p manifest.PlatformManifest) bool { return g.dropsPlatform(ctx, current, next, p.Platform) }) {
		return nil
	}

	platforms, err := g.ListFollowerPlatforms(ctx, tag)
	for _, platform := range platforms {
		if g.dropsPlatform(ctx, current, next, platform) {
			return protocol.Errorf(protocol.CodeConflict,
				`robots of platform %s follow %s, and the new version has no image for them: add one, or use --force with "wisp push", "wisp tag set" or "wisp rollout"`, platform, tag)
		}
	}
	return err
}

// checkRelease3Followers refuses files without a platform for a tag whose followers cannot select them.
func (g *FollowerGuard) checkRelease3Followers(ctx context.Context, tag protocol.Reference) error {
	if g.FindRelease3Follower == nil {
		return nil
	}
	robot, err := g.FindRelease3Follower(ctx, tag)
	if robot == "" {
		return err
	}
	return protocol.Errorf(protocol.CodeConflict, "robot %s follows %s with release 3, which cannot use files without a platform: upgrade it, or push rootfs:DIRECTORY", robot, tag)
}

// dropsPlatform reports whether robots of platform would get no image from next, or would newly fall back to a 32-bit
// architecture, for the image or for a member of a release.
func (g *FollowerGuard) dropsPlatform(ctx context.Context, current, next *manifest.Version, platform string) bool {
	before, beforeErr := current.MatchPlatform(platform)
	after, afterErr := next.MatchPlatform(platform)
	if beforeErr != nil || afterErr != nil {
		return beforeErr == nil
	}
	if after.Platform == manifest.AnyPlatform {
		return false
	}
	architecture := getArchitecture(platform)
	if getArchitecture(after.Platform) != architecture {
		return getArchitecture(before.Platform) == architecture
	}
	for name, actual := range g.loadMemberArchitectures(ctx, after.Manifest) {
		if actual != architecture && actual != manifest.AnyArchitecture && g.loadMemberArchitectures(ctx, before.Manifest)[name] == architecture {
			return true
		}
	}
	return false
}

func getArchitecture(platform string) string { return strings.Split(platform+"/", "/")[1] }

// loadMemberArchitectures returns none if the config of root is unreadable, because a tag must stay movable without the packs.
func (g *FollowerGuard) loadMemberArchitectures(ctx context.Context, root object.Digest) map[string]string {
	if g.Pages == nil {
		return nil
	}
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	config, _ := manifest.LoadConfig(ctx, g.Pages, root)

	architectures := map[string]string{}
	for name, memberConfig := range manifest.ListMembers(config) {
		var member struct{ Architecture string }
		if json.Unmarshal([]byte(memberConfig), &member) == nil {
			architectures[name] = member.Architecture
		}
	}
	return architectures
}

func ignoreNotFound(err error) error {
	if err != nil && protocol.ConvertError(err).Code == protocol.CodeNotFound {
		return nil
	}
	return err
}
