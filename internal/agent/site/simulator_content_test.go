package site_test

import (
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const segmentSize = protocol.SegmentSize

// fileSegmentCounts has the size of each file. A file is one part in every plan that delivers it.
var fileSegmentCounts = [...]int{64, 50, 36, 64, 64, 40, 22, 1, 45, 2}

// fileSet has one bit for each file.
type fileSet uint16

// image is a version of a tag. A later image of the same repository is a later version.
type image struct {
	repository string
	files      fileSet
}

const (
	initialImage = iota
	firstImage
	secondImage
	smallImage
	otherImage
)

var images = [...]image{
	initialImage: {"app", 0},
	firstImage:   {"app", 0b0000000111},
	secondImage:  {"app", 0b0001111011},
	smallImage:   {"config", 0b0010000000},
	otherImage:   {"maps", 0b1100100000},
}

var followedTags = []protocol.Reference{{Repository: "app", Tag: "stable"}}

func getTarget(index int) site.Target {
	return site.Target{Repository: images[index].repository, Version: object.Digest{0, byte(index)}, Manifest: object.Digest{1, byte(index)}}
}

func getImageIndex(manifest object.Digest) int { return int(manifest[1]) }

// content has one bit for each segment of each file.
type content [len(fileSegmentCounts)]uint64

func newContent(files fileSet) (c content) {
	for file, count := range fileSegmentCounts {
		if files>>file&1 != 0 {
			c[file] = 1<<count - 1
		}
	}
	return c
}

func (c content) add(other content) content {
	for file := range c {
		c[file] |= other[file]
	}
	return c
}

func (c content) subtract(other content) content {
	for file := range c {
		c[file] &^= other[file]
	}
	return c
}

func (c content) intersect(other content) content { return c.subtract(c.subtract(other)) }

func (c content) countSegments() (count int) {
	for _, segments := range c {
		count += bits.OnesCount64(segments)
	}
	return count
}

// plan delivers some files of an image. Its recipe is empty, and its ID encodes it.
type plan struct {
	image int
	files fileSet
	// base is the image whose files are bases of the deltas.
	base int
}

func (p plan) getID() object.Digest {
	return object.Digest{2, byte(p.image), byte(p.base), byte(p.files), byte(p.files >> 8)}
}

func (p plan) describe() protocol.Plan {
	described := protocol.Plan{ID: p.getID(), Manifest: getTarget(p.image).Manifest, Bases: []object.Digest{getTarget(p.base).Manifest}}
	for _, size := range p.listPartSizes() {
		described.OutputSize += size
	}
	return described
}

func decodePlan(id object.Digest) plan {
	return plan{image: int(id[1]), base: int(id[2]), files: fileSet(id[3]) | fileSet(id[4])<<8}
}

// listFiles returns the file of each part after the recipe.
func (p plan) listFiles() (files []int) {
	for remaining := p.files; remaining != 0; remaining &= remaining - 1 {
		files = append(files, bits.TrailingZeros16(uint16(remaining)))
	}
	return files
}

func (p plan) listPartSizes() []int64 {
	sizes := []int64{0}
	for _, file := range p.listFiles() {
		sizes = append(sizes, int64(fileSegmentCounts[file])*segmentSize)
	}
	return sizes
}

// convertContent returns the segments of c as a set of the segments of p.
func (p plan) convertContent(c content) protocol.SegmentSet {
	set := protocol.NewPartSet(0, 1)
	for index, file := range p.listFiles() {
		set = addSegmentBits(set, 1+index, fileSegmentCounts[file], c[file])
	}
	return set
}

// addSegmentBits adds to set those segments of a part of segmentCount segments whose bits are set.
func addSegmentBits(set protocol.SegmentSet, part, segmentCount int, segments uint64) protocol.SegmentSet {
	for segments != 0 {
		first := bits.TrailingZeros64(segments)
		count := bits.TrailingZeros64(^(segments >> first))
		run := protocol.SegmentRange{Part: part, FirstSegment: first, SegmentCount: count}
		set, segments = set.Union(protocol.NewSegmentSet(run, int64(segmentCount)*segmentSize)), segments&^(1<<(first+count)-1)
	}
	return set
}

// disk is the part of a robot that outlasts its process.
type disk struct {
	// synced is the part of stored that survives a power loss.
	stored, synced content
	plans          []plan
	// ready has the complete images, newest first. pending has the images that are being installed.
	ready, pending []int
}

func (d *disk) addPlan(added plan) {
	if !slices.Contains(d.plans, added) {
		d.plans = append(slices.Clone(d.plans), added)
	}
}

// listCompleteFiles returns the files that a search finds.
func (d *disk) listCompleteFiles() (files fileSet) {
	for file := range fileSegmentCounts {
		if newContent(1 << file)[file] == d.stored[file] {
			files |= 1 << file
		}
	}
	return files
}
