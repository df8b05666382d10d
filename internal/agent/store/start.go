package store

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// This file decides which image a reference starts, for containers, mounts, exports, published directories and the names in
// container runtimes. It reads only the state, so it needs neither a write nor an agent. Its one signature rule is checkStatement.
// VerifyPinnedImage then decides whether that image is intact.

// FormatHeldReference returns a reference by which OpenImage finds one platform of a held version, given both digests. It is for
// a caller that knows no repository. If manifestDigest is empty, it selects the platform as a digest reference does.
func FormatHeldReference(versionDigest, manifestDigest string) string {
	return "@" + path.Join(versionDigest, manifestDigest)
}

// FormatContentReference returns a reference by which OpenImage finds exactly the content of i, with the keys of its repository.
func (i Image) FormatContentReference() string {
	return i.getStatement().Repository + FormatHeldReference(i.Version.String(), i.Manifest.String())
}

// resolveImage also resolves a digest reference to any held version, such as a tag's previous image. Of several
// platforms, it prefers an active one.
func (s *state) resolveImage(reference string) (Image, error) {
	if _, found := s.Pointers[reference]; found {
		image := s.getStartImage(reference)
		if image == (Image{}) {
			return image, fmt.Errorf("%s cannot start: %w", reference, ErrUnprepared)
		}
		return image, s.checkActiveStart(image)
	}
	_, digest, _ := strings.Cut(reference, "@")
	versionDigest, manifestDigest, _ := strings.Cut(digest, "/")
	var candidates []HeldManifest
	for _, name := range slices.Sorted(maps.Keys(s.Pointers)) {
		candidates = append(candidates, s.Pointers[name].Active.getHeldManifest())
	}
	for _, record := range s.Manifests {
		candidates = append(candidates, record.HeldManifest)
	}

	for _, held := range candidates {
		if held.Version.String() == versionDigest && (manifestDigest == "" || held.Manifest.String() == manifestDigest) {
			image := Image{Reference: reference, Version: held.Version, Manifest: held.Manifest}
			return image, s.checkHeldStart(image.getStatement())
		}
	}
	return Image{}, fmt.Errorf("%w: %s; fetch it with \"wisp pull\"", ErrImageNotFound, reference)
}

// checkActiveStart refuses an image that became active before the robot had its present keys.
func (s *state) checkActiveStart(active Image) error {
	if !s.isUnsigned(active) {
		return nil
	}
	return fmt.Errorf("%s does not start until the agent has received a signature: %w", active.Reference, s.Publishers.checkStatement(active.getStatement()))
}

// checkHeldStart decides whether a held version may start by its digest. A repository with keys needs its own signature. Any other
// name, or none, must not avoid the keys of the repositories that hold the version, so one of those has to allow it.
func (s *state) checkHeldStart(statement publisher.Statement) error {
	if statement.Repository != "" && len(s.Publishers.GetKeys(statement.Repository)) > 0 {
		return s.Publishers.checkStatement(statement)
	}

	var refusal error
	if len(s.Publishers.Keys) > 0 {
		refusal = fmt.Errorf(`version %.12s %w on this robot; fetch it with "wisp pull"`, statement.Version.Hex(), ErrUnsigned)
	}
	for _, repository := range s.listHoldingRepositories(statement.Version) {
		if refusal = s.Publishers.checkStatement(publisher.Statement{Repository: repository, Version: statement.Version}); refusal == nil {
			break
		}
	}
	return refusal
}

// listHoldingRepositories returns the distinct repositories for which the robot is known to have obtained version.
func (s *state) listHoldingRepositories(version object.Digest) (repositories []string) {
	for _, record := range s.Manifests {
		if record.Version == version {
			repositories = append(repositories, record.Repositories...)
		}
	}
	for reference := range s.Pointers {
		if slices.Contains(s.listHeldVersions(reference), version) {
			repositories = append(repositories, Image{Reference: reference}.getStatement().Repository)
		}
	}
	for _, record := range s.Publishers.Signatures {
		if record.Version == version {
			repositories = append(repositories, record.Repository)
		}
	}
	slices.Sort(repositories)
	return slices.Compact(repositories)
}
