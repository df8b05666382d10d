package manifest

import (
	"iter"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
)

// Changes has the parts of a target and its bases that an update between them depends on. The results are sorted,
// but lack directories.
type Changes struct {
	Target *Manifest
	Bases  Bases
}

// SelectChanges omits the chunks that all manifests have, except those with a content that the others of target have too.
func SelectChanges(target *Chunked, bases ...*Chunked) Changes {
	baseCounts := map[object.Digest]int{}
	for _, base := range bases {
		for _, current := range base.chunks {
			baseCounts[current.key]++
		}
	}
	isOmitted := map[object.Digest]bool{}
	for _, current := range target.chunks {
		isOmitted[current.key] = baseCounts[current.key] >= len(bases) && len(bases) > 0
	}
	target.includeDuplicates(isOmitted)
	return copyManifests(target, bases, isOmitted)
}

// FlattenAll is SelectChanges that omits nothing.
func FlattenAll(target *Chunked, bases ...*Chunked) Changes { return copyManifests(target, bases, nil) }

// copyManifests copies concurrently, because the page faults of one large manifest take about 0.1 s.
func copyManifests(target *Chunked, bases []*Chunked, isOmitted map[object.Digest]bool) Changes {
	changes := Changes{Bases: make(Bases, len(bases))}
	var copies sync.WaitGroup
	for index, base := range bases {
		copies.Go(func() { changes.Bases[index] = base.omitChunks(isOmitted) })
	}
	changes.Target = target.omitChunks(isOmitted)
	copies.Wait()
	return changes
}

// Run is consecutive entries of a manifest, from the index Start on. Callers must not modify them.
type Run struct {
	Start   int
	Entries []Entry
}

// ListUnsharedRuns returns the chunks of c that other lacks.
func (c *Chunked) ListUnsharedRuns(other *Chunked) (runs []Run) {
	unshared := newChunkedManifest(c)
	unshared.selectChunksExcept(newChunkedManifest(other))
	for index, isSelected := range unshared.isSelected {
		if isSelected {
			runs = append(runs, Run{c.chunks[index].entries.start, c.contents[index].entries})
		}
	}
	return runs
}

// FindMissing returns the set of those digests that no entry of c has.
func (c *Chunked) FindMissing(digests iter.Seq[object.Digest]) map[object.Digest]bool {
	var needed neededSet
	for digest := range digests {
		needed.addDigest(digest)
	}
	for _, content := range c.contents {
		needed.removeContents(content)
	}
	return needed.digests
}

// includeDuplicates clears isOmitted for one chunk with each content that the other chunks of c have.
func (c *Chunked) includeDuplicates(isOmitted map[object.Digest]bool) {
	var needed neededSet
	for index, current := range c.chunks {
		if !isOmitted[current.key] {
			for entryIndex := range c.contents[index].entries {
				needed.addDigest(c.contents[index].entries[entryIndex].Digest)
			}
		}
	}
	for index, current := range c.chunks {
		if isOmitted[current.key] && needed.removeContents(c.contents[index]) {
			isOmitted[current.key] = false
		}
	}
}

func (c *Chunked) omitChunks(isOmitted map[object.Digest]bool) *Manifest {
	var runs [][]Entry
	for index, current := range c.chunks {
		if !isOmitted[current.key] {
			runs = append(runs, c.contents[index].entries)
		}
	}
	return &Manifest{Config: c.config, Entries: slices.Concat(runs...)}
}

// neededSet is a set of contents that is quickly tested against a chunk.
type neededSet struct {
	digests map[object.Digest]bool
	// filter has a bit for the prefix of each digest that was added.
	filter [1 << 14]uint64
}

func (s *neededSet) addDigest(digest object.Digest) {
	if s.digests == nil {
		s.digests = map[object.Digest]bool{}
	}
	if prefix := getPrefix(digest); !digest.IsZero() {
		s.digests[digest] = true
		s.filter[prefix>>18] |= 1 << (prefix & 63)
	}
}

// removeContents removes the files of content, and reports whether s had any.
func (s *neededSet) removeContents(content *chunkContent) bool {
	count := len(s.digests)
	for index, prefix := range content.prefixes {
		if s.filter[prefix>>18]>>(prefix&63)&1 != 0 {
			delete(s.digests, content.entries[index].Digest)
		}
	}
	return len(s.digests) < count
}
