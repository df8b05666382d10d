package fleet

import (
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxReplacedImageCount allows two versions of each reference: a report omits a damaged image.
const maxReplacedImageCount = 2 * protocol.MaxRobotImageCount

// replacedImage is a version that a robot held under Reference.
type replacedImage struct {
	Reference protocol.Reference `cbor:"1,keyasint"`
	Digest    object.Digest      `cbor:"2,keyasint"`
}

// listReplacedImages returns PreviousVersions with their references, oldest first. A version that ReplacedImages lacks
// belongs to every image of its repository.
func (r robotRecord) listReplacedImages() []replacedImage {
	images := slices.Clone(r.ReplacedImages)
	unassigned := slices.DeleteFunc(slices.Clone(r.PreviousVersions), func(version protocol.Reference) bool {
		return slices.ContainsFunc(images, func(image replacedImage) bool { return image.getVersion() == version })
	})
	for _, version := range unassigned {
		count := len(images)
		for _, image := range r.State.Images {
			if image.Reference.Repository == version.Repository {
				images = append(images, replacedImage{image.Reference, version.Digest})
			}
		}
		if len(images) == count {
			images = append(images, replacedImage{version, version.Digest})
		}
	}
	return images
}

func (i replacedImage) getVersion() protocol.Reference {
	return protocol.Reference{Repository: i.Reference.Repository, Digest: i.Digest}
}

// derivePreviousVersions sets PreviousVersions and ReplacedImages of r, whose State follows that of earlier.
func (r *robotRecord) derivePreviousVersions(earlier robotRecord) {
	images := earlier.listReplacedImages()
	for _, before := range earlier.State.Images {
		index, isHeld := r.State.FindImage(before.Reference)
		if isHeld && r.State.Images[index].Digest == before.Digest {
			continue
		}
		// The versions of a removed reference stay until another image of its repository changes.
		images = append(slices.DeleteFunc(images, func(image replacedImage) bool {
			if image.Reference == before.Reference {
				return isHeld || image.Digest == before.Digest
			}
			_, isUsed := r.State.FindImage(image.Reference)
			return image.Reference.Repository == before.Reference.Repository && !isUsed && !slices.Contains(r.State.AwaitedTags, image.Reference)
		}), replacedImage{before.Reference, before.Digest})
	}
	r.setReplacedImages(images)
}

func (r *robotRecord) setReplacedImages(images []replacedImage) {
	r.PreviousVersions, r.ReplacedImages = nil, nil
	for _, image := range images {
		if !slices.Contains(r.PreviousVersions, image.getVersion()) {
			r.PreviousVersions = append(r.PreviousVersions, image.getVersion())
		}
	}
	r.PreviousVersions = r.PreviousVersions[max(0, len(r.PreviousVersions)-maxReplacedImageCount):]
	if !slices.Equal(r.listReplacedImages(), images) {
		r.ReplacedImages = images[max(0, len(images)-maxReplacedImageCount):]
	}
}

// recordLookup returns the stored records of a key, under any name and at any site.
type recordLookup func(protocol.KeyID) []robotRecord

func (s *Service) newRecordLookup() recordLookup {
	type location struct {
		robots map[string]robotRecord
		name   string
	}
	getLocations := sync.OnceValue(func() map[protocol.KeyID][]location {
		locations := map[protocol.KeyID][]location{}
		for _, site := range s.sites.mirror.List() {
			for name, robot := range site.Value.Robots {
				locations[robot.KeyID] = append(locations[robot.KeyID], location{site.Value.Robots, name})
			}
		}
		delete(locations, 0) // Release 1 recorded no key.
		return locations
	})
	return func(keyID protocol.KeyID) (records []robotRecord) {
		for _, found := range getLocations()[keyID] {
			records = append(records, found.robots[found.name])
		}
		return records
	}
}

// inheritPreviousVersions gives each robot that is new in r, the successor of stored, the previous versions that it
// had under its former name or at its former site.
func (r siteRecord) inheritPreviousVersions(stored siteRecord, findRecords recordLookup) {
	for name, robot := range r.Robots {
		if stored.Robots[name].KeyID == robot.KeyID {
			continue
		}
		var images []replacedImage
		for _, former := range findRecords(robot.KeyID) {
			robot.derivePreviousVersions(former)
			images = append(images, robot.listReplacedImages()...)
			robot.setReplacedImages(images)
			if len(robot.FallbackImages) == 0 {
				robot.deriveFallbackImages(former)
			}
			r.Robots[name] = robot
		}
	}
}
