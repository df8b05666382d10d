package site_test

import (
	"math/bits"
	"slices"
	"sync"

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

// plan delivers some files of an image. Its recipe is empty.
type plan struct {
	image int
	files fileSet
	// base is the image whose files are bases of the deltas.
	base int
	// sources has the ID of the plan that yields each input.
	sources [len(fileSegmentCounts)]object.Digest
}

// planTable has the ID of each plan, and the plan of each ID.
var planTable sync.Map

func (p plan) getID() object.Digest {
	id := object.Digest{2, byte(p.image), byte(p.base), byte(p.files), byte(p.files >> 8)}
	if p.listInputs() == 0 {
		return id
	}
	if known, found := planTable.Load(p); found {
		return known.(object.Digest)
	}
	hash := computeID(p.sources)
	copy(id[5:], hash[:])
	planTable.Store(id, p)
	planTable.Store(p, id)
	return id
}

func decodePlan(id object.Digest) plan {
	if known, found := planTable.Load(id); found {
		return known.(plan)
	}
	return plan{image: int(id[1]), base: int(id[2]), files: fileSet(id[3]) | fileSet(id[4])<<8}
}

func (p plan) listInputs() (files fileSet) {
	for file := range p.sources {
		if p.sources[file][0] != 0 {
			files |= 1 << file
		}
	}
	return files
}

func (p plan) describe() protocol.Plan {
	described := protocol.Plan{ID: p.getID(), Manifest: getTarget(p.image).Manifest, Bases: []object.Digest{getTarget(p.base).Manifest}}
	for _, size := range p.listPartSizes() {
		described.OutputSize += size
	}
	for _, file := range (plan{files: p.listInputs()}).listFiles() {
		source := decodePlan(p.sources[file])
		addSource(&described, protocol.InputSource{
			Plan: p.sources[file], Manifest: getTarget(source.image).Manifest, Segments: source.convertContent(newContent(1 << file)),
		})
		described.Inputs.Objects = append(described.Inputs.Objects, protocol.InputObject{Size: int64(fileSegmentCounts[file]) * segmentSize})
	}
	return described
}

// addSource also adds the manifest of the inputs to the bases of described.
func addSource(described *protocol.Plan, added protocol.InputSource) {
	sources := described.Inputs.Sources
	if index := slices.IndexFunc(sources, func(source protocol.InputSource) bool { return source.Plan == added.Plan }); index >= 0 {
		sources[index].Segments = sources[index].Segments.Union(added.Segments)
		return
	}
	if described.Inputs.Sources = append(described.Inputs.Sources, added); len(sources) == 0 {
		described.Bases = append(described.Bases, object.Digest{4})
	}
}

// selectContent is the inverse of convertContent.
func (p plan) selectContent(segments protocol.SegmentSet) (c content) {
	files := p.listFiles()
	for run := range segments.Ranges(p.listPartSizes()) {
		c[files[run.Part-1]] |= (1<<run.SegmentCount - 1) << run.FirstSegment
	}
	return c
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
