package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A TagGuard fails if the robots that follow tag must not get replacement, whose Signatures are those that the write copies
// or has read. It runs while the write is prepared, so its refusal is recorded, and a request that has been applied is not refused.
type TagGuard func(ctx context.Context, tag protocol.Reference, replacement protocol.Resolution) error

// checkReplacement applies checkReplacementIsRunnable and guards.
func checkReplacement(ctx context.Context, tag protocol.Reference, current tagState, replacement []byte, signatures signatureList, guards []TagGuard) error {
	for _, guard := range guards {
		if err := guard(ctx, tag, protocol.Resolution{Version: replacement, Signatures: signatures.selectSignatures(tag.Repository)}); err != nil {
			return err
		}
	}
	return checkReplacementIsRunnable(tag, current, replacement)
}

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
