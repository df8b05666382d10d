package site

import "github.com/wisp-registry/wisp/internal/object"

// orderedSet lists distinct digests in order of insertion. The zero value is empty.
type orderedSet struct {
	digests  []object.Digest
	isListed map[object.Digest]bool
}

func (s *orderedSet) addDigests(digests ...object.Digest) {
	if s.isListed == nil {
		s.isListed = map[object.Digest]bool{}
	}
	for _, digest := range digests {
		if !s.isListed[digest] {
			s.isListed[digest] = true
			s.digests = append(s.digests, digest)
		}
	}
}
