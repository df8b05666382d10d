package object

// RecentSet is a set of digests with bounded memory. It contains only digests that were added, and at least the Capacity
// that were added or found last. The zero value is empty and unbounded. It is not safe for concurrent use.
type RecentSet struct {
	// Capacity, unless 0, is half of the largest number of digests that the set holds.
	Capacity int

	current, previous map[Digest]struct{}
}

// Contains reports whether s has digest, which then counts as recent.
func (s *RecentSet) Contains(digest Digest) bool {
	if _, found := s.current[digest]; found {
		return true
	}
	_, found := s.previous[digest]
	if found {
		s.insertDigest(digest)
	}
	return found
}

// Add adds digest, and reports whether s lacked it.
func (s *RecentSet) Add(digest Digest) (isNew bool) {
	if s.Contains(digest) {
		return false
	}
	s.insertDigest(digest)
	return true
}

func (s *RecentSet) insertDigest(digest Digest) {
	if s.Capacity > 0 && len(s.current) >= s.Capacity {
		s.current, s.previous = s.previous, s.current
		clear(s.current)
	}
	if s.current == nil {
		s.current = map[Digest]struct{}{}
	}
	s.current[digest] = struct{}{}
}

// Clear empties s and releases its memory.
func (s *RecentSet) Clear() { s.current, s.previous = nil, nil }
