package metadata

import (
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// checkReplacementIsRunnable refuses to give an artifact to the robots that follow tag. replacement is an encoded version.
func checkReplacementIsRunnable(tag protocol.Reference, current tagState, replacement []byte) error {
	if current.isLive() && isArtifact(replacement) && !isArtifact(current.Resolution.Version) {
		return protocol.Errorf(protocol.CodeConflict, "tag %s names an image, and robots cannot run its replacement: use another tag, or delete the tag first", tag)
	}
	return nil
}

func isArtifact(encodedVersion []byte) bool {
	version, err := manifest.DecodeVersion(encodedVersion)
	return err == nil && len(version.Platforms) == 1 && version.Platforms[0].Platform == manifest.ArtifactPlatform
}
