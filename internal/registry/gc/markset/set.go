// Package markset stores the marks of a garbage collection in 8 bytes each, most of them on disk.
//
// A mark is a 62-bit hash of a digest, with a random seed, and two flags. So a lookup never misses a flag that was added,
// and returns a flag of another digest with a probability of the set's length divided by 2^62. That only keeps garbage
// until the next collection.
package markset

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"os"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// defaultBufferLength is 32 MiB of marks.
const defaultBufferLength = 4 << 20

// Flags has two bits, whose meaning the caller defines. An unmarked digest has none.
type Flags uint8

const flagMask = 3

// Key identifies a digest within one Set. Its bits of flagMask are zero.
type Key uint64

// mark is a Key with its Flags in the bits of flagMask.
type mark uint64

func (m mark) getKey() Key     { return Key(m &^ flagMask) }
func (m mark) getFlags() Flags { return Flags(m & flagMask) }

// Config configures a Set.
type Config struct {
	// CreateFile returns an empty temporary file with space for size bytes. If it or a write fails, those marks stay in
	// memory, because a collection must be able to free a full disk.
	CreateFile func(size int64) (*os.File, error)
	// BufferLength is the number of marks from which they are written to a file. Zero selects a default.
	BufferLength int
}

// Set is a set of flagged digests that only grows. It is not safe for concurrent use.
//
// Every mark is in buffer or in a run, unless failure is set. Each run is longer than the next.
type Set struct {
	config Config
	seed   maphash.Seed
	buffer []mark
	runs   []*run
	// failure is the first error of reading a run. Every later lookup returns it.
	failure error
}

// New returns an empty Set. The caller must call Close.
func New(config Config) *Set {
	config.BufferLength = cmp.Or(config.BufferLength, defaultBufferLength)
	return &Set{config: config, seed: maphash.MakeSeed()}
}

// Close releases the files of s.
func (s *Set) Close() {
	for _, closed := range s.runs {
		closed.closeFile()
	}
	s.buffer, s.runs, s.failure = nil, nil, os.ErrClosed
}

// ComputeKey returns the argument of lookups for digest.
func (s *Set) ComputeKey(digest object.Digest) Key {
	return Key(maphash.Bytes(s.seed, digest[:]) &^ flagMask)
}

// Add sets flags for digest. A failure is returned by the next lookup.
func (s *Set) Add(digest object.Digest, flags Flags) {
	s.buffer = append(s.buffer, mark(s.ComputeKey(digest))|mark(flags&flagMask))
	if len(s.buffer) >= s.config.BufferLength {
		s.flushBuffer()
	}
}

// flushBuffer turns the buffer into a run. It merges runs of similar lengths, so their number stays logarithmic.
func (s *Set) flushBuffer() {
	buffer := s.buffer
	s.buffer = buffer[:0]
	if len(buffer) == 0 || s.failure != nil {
		return
	}

	slices.Sort(buffer)
	added, err := s.writeRun(len(buffer), func(appendMark func(mark)) error {
		for _, next := range buffer {
			appendMark(next)
		}
		return nil
	})
	if s.failure = err; err != nil {
		return
	}
	s.runs = append(s.runs, added)
	for s.failure == nil && len(s.runs) > 1 && 3*s.runs[len(s.runs)-1].length >= 2*s.runs[len(s.runs)-2].length {
		s.mergeLastRuns()
	}
}

func (s *Set) mergeLastRuns() {
	left, right := s.runs[len(s.runs)-2], s.runs[len(s.runs)-1]
	merged, err := s.writeRun(left.length+right.length, func(appendMark func(mark)) error { return mergeRuns(left, right, appendMark) })
	if s.failure = err; err != nil {
		return
	}
	left.closeFile()
	right.closeFile()
	s.runs = append(s.runs[:len(s.runs)-2], merged)
}

// writeRun stores the marks that generate appends in order, at most maxLength. It may call generate twice.
func (s *Set) writeRun(maxLength int, generate func(appendMark func(mark)) error) (*run, error) {
	if maxLength >= s.config.BufferLength {
		if file, err := s.config.CreateFile(int64(maxLength) * markSize); err == nil {
			if written, err := writeFileRun(file, generate); err == nil {
				return written, nil
			}
		}
	}
	return writeMemoryRun(maxLength, generate)
}

// FindFlags returns the flags of each of keys. It reads each block of the files at most once, so batches should be long.
func (s *Set) FindFlags(keys []Key) ([]Flags, error) {
	s.flushBuffer()
	flags, queries := make([]Flags, len(keys)), sortQueries(keys)
	for _, searched := range s.runs {
		s.failure = cmp.Or(s.failure, searched.findMarks(queries, func(queryIndex, _ int, found Flags) { flags[queryIndex] |= found }))
	}
	return flags, s.failure
}

// Counter tells the first occurrence of each marked digest from its duplicates. It is valid until the next Set.Add.
type Counter struct {
	marks *run
	// isCounted has one bit for each position in marks.
	isCounted []uint64
}

// NewCounter returns a Counter that has seen no digest.
func (s *Set) NewCounter() (*Counter, error) {
	s.flushBuffer()
	for s.failure == nil && len(s.runs) > 1 {
		s.mergeLastRuns()
	}
	marks := &run{}
	if len(s.runs) > 0 {
		marks = s.runs[0]
	}
	return &Counter{marks: marks, isCounted: make([]uint64, marks.length/64+1)}, s.failure
}

// GetMarkCount returns the number of marked digests.
func (c *Counter) GetMarkCount() int { return c.marks.length }

// CountKeys is Set.FindFlags that returns no flag for a key which occurs earlier in keys, or in an earlier call.
func (c *Counter) CountKeys(keys []Key) ([]Flags, error) {
	flags := make([]Flags, len(keys))
	err := c.marks.findMarks(sortQueries(keys), func(queryIndex, position int, found Flags) {
		if word, bit := &c.isCounted[position/64], uint64(1)<<(position%64); *word&bit == 0 {
			*word |= bit
			flags[queryIndex] = found
		}
	})
	return flags, err
}

// query is a key and its index in the caller's slice.
type query struct {
	key   Key
	index int
}

// sortQueries orders keys, and equal ones by index. Keys are uniform, so a counting sort by their highest bits leaves short buckets.
func sortQueries(keys []Key) []query {
	shift := 64 - bits.Len(uint(len(keys)/8))
	ends := make([]int, 1<<(64-shift)+1)
	for _, key := range keys {
		ends[key>>shift+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}

	queries := make([]query, len(keys))
	for index, key := range keys {
		queries[ends[key>>shift]] = query{key, index}
		ends[key>>shift]++
	}
	start := 0
	for _, end := range ends {
		slices.SortStableFunc(queries[start:end], func(left, right query) int { return cmp.Compare(left.key, right.key) })
		start = end
	}
	return queries
}
