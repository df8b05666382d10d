package manifest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// ReleaseBuilder derives the version of a release. The result depends only on Members.
type ReleaseBuilder struct {
	Members      map[string]*Version
	LoadManifest func(ctx context.Context, root object.Digest) (*Manifest, error)
	Sink         object.Sink
}

// StoreRelease makes a manifest for each platform of a member that all members can run on.
func (b ReleaseBuilder) StoreRelease(ctx context.Context) (object.Digest, error) {
	isListed := map[string]bool{}
	for _, version := range b.Members {
		for _, platform := range version.ListImages() {
			isListed[platform.Platform] = true
		}
	}
	delete(isListed, ArtifactPlatform)

	release, mismatch := &Version{}, errors.New("they are artifacts")
	for _, platform := range slices.Sorted(maps.Keys(isListed)) {
		root, err := b.storePlatform(ctx, platform)
		switch {
		case errors.Is(err, ErrPlatformNotFound):
			mismatch = err
		case err != nil:
			return object.Digest{}, err
		default:
			release.Platforms = append(release.Platforms, PlatformManifest{Platform: platform, Manifest: root})
		}
	}

	if len(release.Platforms) == 0 {
		return object.Digest{}, fmt.Errorf("%w: the members have no common platform: %w", ErrInvalid, mismatch)
	}
	if err := b.addDebugFiles(ctx, release); err != nil {
		return object.Digest{}, err
	}
	return StoreVersion(ctx, b.Sink, release)
}

// addDebugFiles gives release those of its members, which may be deleted before it.
func (b ReleaseBuilder) addDebugFiles(ctx context.Context, release *Version) error {
	debugFiles := DebugFiles{}
	for name, version := range b.Members {
		if root := version.FindDebugManifest(); !root.IsZero() {
			files, err := b.LoadManifest(ctx, root)
			if err != nil {
				return fmt.Errorf("member %q: %w", name, err)
			}
			debugFiles.AddManifest(files)
		}
	}
	if len(debugFiles) == 0 {
		return nil
	}

	files, err := debugFiles.BuildManifest()
	if err != nil {
		return err
	}
	root, err := Store(ctx, b.Sink, files)
	release.Platforms = append(release.Platforms, PlatformManifest{Platform: DebugPlatform, Manifest: root})
	return err
}

func (b ReleaseBuilder) storePlatform(ctx context.Context, platform string) (object.Digest, error) {
	images, entryCount := map[string]*Manifest{}, 0
	for name, version := range b.Members {
		root, err := version.SelectPlatform(platform)
		if err == nil {
			images[name], err = b.LoadManifest(ctx, root)
		}
		if err != nil {
			return object.Digest{}, fmt.Errorf("member %q: %w", name, err)
		}
		if entryCount += len(images[name].Entries); entryCount >= MaxEntryCount {
			return object.Digest{}, fmt.Errorf("%w: the members exceed the limit of %d entries", ErrInvalid, MaxEntryCount)
		}
	}

	release, err := NewRelease(platform, images)
	if err != nil {
		return object.Digest{}, err
	}
	return Store(ctx, b.Sink, release)
}
