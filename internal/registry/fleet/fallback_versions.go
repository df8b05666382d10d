package fleet

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxFallbackCount limits robotRecord.FallbackImages for one reference.
const maxFallbackCount = 4

func getActiveVersion(image protocol.ImageStatus) object.Digest {
	return cmp.Or(image.ActiveDigest, image.Digest)
}

// deriveFallbackImages sets FallbackImages of r, whose State follows that of earlier.
func (r *robotRecord) deriveFallbackImages(earlier robotRecord) {
	earlierImages := earlier.State.ListHeldImages()
	r.FallbackImages = slices.DeleteFunc(slices.Clone(earlier.FallbackImages), func(image replacedImage) bool {
		_, isHeld := findImage(r.State.ListHeldImages(), image.Reference)
		return isHeld || !slices.Contains(r.State.AwaitedTags, image.Reference) // An earlier release omits a damaged image.
	})
	for _, image := range r.State.ListHeldImages() {
		var versions []object.Digest
		for _, fallback := range earlier.FallbackImages {
			if fallback.Reference == image.Reference {
				versions = append(versions, fallback.Digest)
			}
		}
		if before, found := findImage(earlierImages, image.Reference); found {
			versions = appendReplacedVersion(versions, before, image)
		}
		_, isIntact := r.State.FindImage(image.Reference)
		if hasPassed := isIntact && image.ActiveDigest.IsZero() && image.IsReady(); hasPassed {
			versions = versions[max(0, len(versions)-1):]
		}
		for _, version := range versions {
			r.FallbackImages = append(r.FallbackImages, replacedImage{image.Reference, version})
		}
	}
}

// appendReplacedVersion adds the active version of before if after has another one, unless it has failed. Over the
// limit, it keeps the oldest version, which is the last that is known to have passed its health check.
func appendReplacedVersion(versions []object.Digest, before, after protocol.ImageStatus) []object.Digest {
	replaced := getActiveVersion(before)
	hasFailed := before.ActiveFailure != "" || (before.ActiveDigest.IsZero() && before.HealthFailure != "") ||
		(after.Digest == replaced && after.HealthFailure != "")
	if replaced != getActiveVersion(after) && (!hasFailed || len(versions) == 0) {
		versions = append(slices.DeleteFunc(versions, func(version object.Digest) bool { return version == replaced }), replaced)
	}
	if len(versions) > maxFallbackCount {
		return slices.Delete(versions, 1, 2)
	}
	return versions
}

func findImage(images []protocol.ImageStatus, reference protocol.Reference) (protocol.ImageStatus, bool) {
	if index, found := (protocol.RobotState{Images: images}).FindImage(reference); found {
		return images[index], true
	}
	return protocol.ImageStatus{}, false
}
