package manifest

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// An outline describes a manifest that the registry does not hold: a salt, the entry count, a short hash of each entry
// without its mtime, and one of the mtimes of each group of entries. The registry finds the entries that a target shares
// with it, and encodes a diff against those. A hash collision, at worst in one of 500 outlines of 180,000 entries, fails
// the target's root digest; the next outline has another salt.

const (
	outlineSaltSize    = 8
	outlineHashSize    = 3
	outlineGroupLength = 8
)

func countOutlineGroups(entryCount int) int {
	return (entryCount + outlineGroupLength - 1) / outlineGroupLength
}

// EstimateOutlineSize returns the size of the hashes of NewOutline.
func (m *Manifest) EstimateOutlineSize() int {
	return outlineHashSize * (len(m.Entries) + countOutlineGroups(len(m.Entries)))
}

// NewOutline returns an outline of m with a random salt.
func NewOutline(m *Manifest) []byte {
	salt := make([]byte, outlineSaltSize)
	rand.Read(salt)

	output := wire.Writer(slices.Clone(salt))
	output.WriteCount(len(m.Entries))
	output.WriteRaw(hashEntries(m.Entries, salt))
	for group := range slices.Chunk(m.Entries, outlineGroupLength) {
		output.WriteRaw(hashModTimes(group, salt))
	}
	return output
}

func hashEntries(entries []Entry, salt []byte) []byte {
	hashes := make([]byte, 0, outlineHashSize*len(entries))
	var input wire.Writer
	for index := range entries {
		input = append(input[:0], salt...)
		writeEntry(&input, &entries[index], "")
		digest := object.ComputeDigest(input)
		hashes = append(hashes, digest[:outlineHashSize]...)
	}
	return hashes
}

// hashModTimes includes a path, so that groups with equal mtimes collide independently.
func hashModTimes(group []Entry, salt []byte) []byte {
	digest := object.ComputeDigest(slices.Concat(salt, []byte(group[0].Path), encodeModTimePage(group)))
	return digest[:outlineHashSize]
}

// getHashes returns up to count consecutive hashes.
func getHashes(hashes []byte, index, count int) string {
	return string(hashes[min(index*outlineHashSize, len(hashes)):min((index+count)*outlineHashSize, len(hashes))])
}

// MatchOutline returns a base with the entries that target shares with the manifest of outline, and the selection from
// which SelectOutlined derives the same base: a byte for each group that states whether its mtimes are known, and the
// runs of shared entries. The other mtimes are zero.
func MatchOutline(target *Manifest, outline []byte) (base *Manifest, selection []byte, err error) {
	input := wire.NewReader(outline)
	salt, entryCount := input.ReadRaw(outlineSaltSize), input.ReadCount(min(MaxEntryCount, len(outline)))
	entryHashes, groupHashes := input.ReadRaw(outlineHashSize*entryCount), input.ReadRaw(outlineHashSize*countOutlineGroups(entryCount))
	if err := input.CheckEnd(); err != nil {
		return nil, nil, fmt.Errorf("%w: outline: %w", ErrInvalid, err)
	}

	base = &Manifest{}
	hasModTimes := make([]byte, countOutlineGroups(entryCount))
	var runs wire.Writer
	var previous span
	matchRuns(hashEntries(target.Entries, salt), entryHashes, func(targetStart int, run span) {
		entries := target.Entries[targetStart : targetStart+run.end-run.start]
		for group := countOutlineGroups(run.start); group*outlineGroupLength < run.end; group++ {
			start, end := group*outlineGroupLength, min((group+1)*outlineGroupLength, entryCount)
			if end <= run.end && string(hashModTimes(entries[start-run.start:end-run.start], salt)) == getHashes(groupHashes, group, 1) {
				hasModTimes[group] = 1
			}
		}
		writeSpan(&runs, run, previous)
		base.Entries, previous = appendOutlinedRun(base.Entries, entries, run.start, hasModTimes), run
	})
	return base, append(hasModTimes, runs...), nil
}

// matchRuns visits ascending runs of baseHashes that are in targetHashes. A run begins with two hashes, which makes
// collisions rare.
func matchRuns(targetHashes, baseHashes []byte, visit func(targetStart int, run span)) {
	pairIndexes := map[string]int{}
	for index := range len(baseHashes)/outlineHashSize - 1 {
		pairIndexes[getHashes(baseHashes, index, 2)] = index
	}

	var run span
	for index, count := 0, len(targetHashes)/outlineHashSize; index < count; {
		start, found := pairIndexes[getHashes(targetHashes, index, 2)]
		if !found || start < run.end {
			index++
			continue
		}

		for run = (span{start, start}); index < count && getHashes(targetHashes, index, 1) == getHashes(baseHashes, run.end, 1); index++ {
			run.end++
		}
		visit(index-(run.end-run.start), run)
	}
}

// SelectOutlined returns the base of MatchOutline, given its selection and the outlined manifest.
func SelectOutlined(m *Manifest, selection []byte) (*Manifest, error) {
	base, input := &Manifest{}, wire.NewReader(selection)
	hasModTimes := input.ReadRaw(countOutlineGroups(len(m.Entries)))
	for run := (span{}); input.Len() > 0 && input.Err() == nil; {
		run = readSpan(input, run, len(m.Entries))
		base.Entries = appendOutlinedRun(base.Entries, selectSpan(m.Entries, run), run.start, hasModTimes)
	}
	if err := input.CheckEnd(); err != nil {
		return nil, fmt.Errorf("%w: selection of an outline: %w", ErrInvalid, err)
	}
	return base, nil
}

func appendOutlinedRun(entries, run []Entry, start int, hasModTimes []byte) []Entry {
	for offset, entry := range run {
		if hasModTimes[(start+offset)/outlineGroupLength] == 0 {
			entry.ModTime = timestamp{}.toTime()
		}
		entries = append(entries, entry)
	}
	return entries
}

// RestoreManifest returns the manifest with the given root digest, from EncodeDiff against base without omitted objects.
// The diff may come from an untrusted sender, so its manifest may have at most maxEntryCount entries.
func RestoreManifest(root object.Digest, data []byte, base *Manifest, maxEntryCount int) (*Manifest, error) {
	header := wire.NewReader(data)
	header.ReadFormatVersion(diffFormatVersion)
	header.ReadCount(MaxEntryCount)
	if header.ReadCount(maxEntryCount); header.Err() != nil {
		return nil, fmt.Errorf("%w: diff header: %w", ErrInvalid, header.Err())
	}

	diff, err := DecodeDiff(data, Bases{base})
	if err != nil {
		return nil, err
	}
	return diff.Complete(root, nil)
}
