package lz

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// The parameters are those of lib/compress/clevels.h and zstdmt_compress.c of zstd 1.5.1 to 1.5.7.

// inputMode states how the compressor received its input.
type inputMode int

const (
	// modeWhole is one call with all input.
	modeWhole inputMode = iota
	// modeJobs is the multithreaded mode, which the zstd command always uses. Each job starts with empty tables.
	modeJobs
	// modeRing is the single-threaded streaming mode, which copies the input to a ring buffer.
	modeRing
	modeCount
)

// The strategies of zstd. All but the first use lazyMatcher.
const (
	strategyDoubleFast = iota
	strategyGreedy
	strategyLazy
	strategyLazy2
)

const (
	minZstdWindowLog, maxZstdWindowLog = 10, 21
	minZstdTableLog, maxZstdTableLog   = 6, 20
	// The extendedLevels exceed these limits.
	maxExtendedWindowLog, maxExtendedTableLog = 22, 22
)

// zstdLevel has a shortLog only for strategyDoubleFast, and a searchLog only for the others.
type zstdLevel struct{ strategy, windowLog, shortLog, longLog, searchLog, minMatch int }

// zstdLevels holds levels 3 to 8, by the largest input for which they apply.
var zstdLevels = []struct {
	maxSize int
	levels  []zstdLevel
}{
	{16 << 10, []zstdLevel{
		{strategyDoubleFast, 14, 14, 15, 0, 4}, {strategyGreedy, 14, 0, 14, 4, 4}, {strategyLazy, 14, 0, 14, 3, 4},
		{strategyLazy2, 14, 0, 14, 4, 4}, {strategyLazy2, 14, 0, 14, 6, 4},
	}},
	{128 << 10, []zstdLevel{
		{strategyDoubleFast, 17, 15, 16, 0, 5}, {strategyDoubleFast, 17, 17, 17, 0, 4}, {strategyGreedy, 17, 0, 17, 3, 4},
		{strategyLazy, 17, 0, 17, 3, 4}, {strategyLazy2, 17, 0, 17, 3, 4}, {strategyLazy2, 17, 0, 17, 4, 4},
	}},
	{256 << 10, []zstdLevel{
		{strategyDoubleFast, 18, 16, 16, 0, 4}, {strategyGreedy, 18, 0, 17, 3, 5}, {strategyGreedy, 18, 0, 18, 5, 5},
		{strategyLazy, 18, 0, 19, 3, 5}, {strategyLazy, 18, 0, 19, 4, 4}, {strategyLazy2, 18, 0, 19, 4, 4},
		{strategyDoubleFast, 18, 14, 14, 0, 5}, // level 2
	}},
	{MaxPlainSize, []zstdLevel{
		{strategyDoubleFast, 21, 16, 17, 0, 5}, {strategyDoubleFast, 21, 18, 18, 0, 5}, {strategyGreedy, 21, 0, 19, 3, 5},
		{strategyLazy, 21, 0, 19, 3, 5}, {strategyLazy, 21, 0, 20, 4, 5}, {strategyLazy2, 21, 0, 20, 4, 5},
	}},
}

// extendedLevels holds levels 9 to 11 for large inputs. Decoders of release 3 reject them. Their tables take up to 17 MiB.
var extendedLevels = []zstdLevel{{strategyLazy2, 22, 0, 21, 4, 5}, {strategyLazy2, 22, 0, 22, 5, 5}, {strategyLazy2, 22, 0, 22, 6, 5}}

// IsExtended reports whether id, of any format, exceeds the limits of release 3.
func (id MatcherID) IsExtended() bool {
	level := id.getZstdLevel()
	return level.windowLog > maxZstdWindowLog || level.longLog > maxZstdTableLog
}

func (id MatcherID) getZstdLevel() zstdLevel {
	return zstdLevel{int(id >> 21 & 3), int(id >> 16 & 31), int(id >> 11 & 31), int(id >> 6 & 31), int(id >> 23), int(id >> 3 & 7)}
}

// zstdParameters are the fields of a MatcherID.
type zstdParameters struct {
	zstdLevel
	mode inputMode
	// isRecent is set from version 1.5.7 for strategyDoubleFast, and from 1.5.5 for the others.
	isRecent bool
}

func (p *zstdParameters) getID() MatcherID {
	return MatcherID(p.searchLog<<23 | p.strategy<<21 | p.windowLog<<16 | p.shortLog<<11 | p.longLog<<6 | p.minMatch<<3 | int(p.mode)<<1 | arith.ToInt(p.isRecent))
}

// getHashFactor returns the factor of 8 bytes whose product has the hash of the first minMatch in its highest bits.
func (p *zstdParameters) getHashFactor() uint64 {
	if p.minMatch == 4 {
		return lz4Prime4 << 32
	}
	return lz4Prime5 << 24
}

func (p *zstdParameters) getJobSize() int { return max(4<<p.windowLog, 1<<20) }
func (p *zstdParameters) getOverlapSize() int {
	return 1 << (p.windowLog - 3 + arith.ToInt(p.strategy == strategyLazy2))
}

func listZstdMatchers(frame *Frame) (ids []MatcherID) {
	size := frame.PlainSize()
	addLevel := func(level zstdLevel, maxWindowLog int) {
		p := zstdParameters{zstdLevel: level}
		p.windowLog = min(p.windowLog, maxWindowLog)
		p.shortLog, p.longLog = min(p.shortLog, p.windowLog), min(p.longLog, p.windowLog+1)
		for p.windowLog = max(p.windowLog, minZstdWindowLog); p.mode < modeCount && (p.mode == modeWhole || size > 1<<p.windowLog); p.mode++ {
			for _, p.isRecent = range []bool{true, false} {
				if !slices.Contains(ids, p.getID()) && (p.mode != modeRing || p.strategy == strategyDoubleFast) {
					ids = append(ids, p.getID())
				}
			}
		}
	}

	// A compressor that knows the size reduces its tables.
	sized := zstdLevels
	for size > sized[0].maxSize {
		sized = sized[1:]
	}
	for _, level := range sized[0].levels {
		addLevel(level, max(arith.GetBitLength(size-1), minZstdTableLog))
	}
	for _, level := range zstdLevels[len(zstdLevels)-1].levels {
		addLevel(level, maxZstdWindowLog)
	}
	for _, level := range extendedLevels {
		if len(sized) == 1 {
			addLevel(level, arith.GetBitLength(size-1))
			addLevel(level, maxExtendedWindowLog)
		}
	}
	return ids
}

func newZstdMatcher(id MatcherID, plain []byte) (Matcher, error) {
	m := &zstdMatcher{zstdParameters: zstdParameters{id.getZstdLevel(), inputMode(id >> 1 & 3), id&1 != 0}, plain: plain}
	switch {
	case m.windowLog < minZstdWindowLog || m.windowLog > maxExtendedWindowLog || m.longLog < minZstdTableLog || (m.minMatch != 4 && m.minMatch != 5) || m.mode == modeCount:
	case m.strategy != strategyDoubleFast:
		if lazy := newLazyMatcher(m); lazy != nil {
			return lazy, nil
		}
	case m.shortLog >= minZstdTableLog && max(m.shortLog, m.longLog) < maxZstdTableLog:
		m.shortTable, m.longTable = make([]int32, 1<<m.shortLog), make([]int32, 1<<m.longLog)
		return m, nil
	}
	return nil, newInvalidError("zstd matcher %+v does not exist", m.zstdParameters)
}
