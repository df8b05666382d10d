package manifest

import (
	"errors"
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// minEncodedEntrySize is a lower bound of the bytes that writeEntry appends.
const minEncodedEntrySize = 10

// writeAttributes appends the fields that Entry.hasEqualAttributes compares.
func writeAttributes(output *wire.Writer, entry *Entry) {
	for _, value := range [...]uint32{uint32(entry.Type), entry.Mode, entry.UID, entry.GID} {
		output.WriteUnsigned(int64(value))
	}
	output.WriteCount(len(entry.Xattrs))
	for _, xattr := range entry.Xattrs {
		output.WriteString(xattr.Name)
		output.WriteString(xattr.Value)
	}
	if entry.Type == TypeSymlink {
		output.WriteString(entry.LinkTarget)
	}
	if entry.isDevice() {
		output.WriteUnsigned(int64(entry.DeviceMajor))
		output.WriteUnsigned(int64(entry.DeviceMinor))
	}
}

// readAttributes returns an entry with the fields that writeAttributes wrote. It shares the xattrs of
// previous if they are equal, because some images label every file identically.
func readAttributes(input *wire.Reader, previous *Entry) Entry {
	readUint32 := func() uint32 { return uint32(input.ReadUnsigned(math.MaxUint32)) }
	entry := Entry{Type: Type(input.ReadCount(int(TypeFIFO))), Mode: readUint32(), UID: readUint32(), GID: readUint32()}
	for range input.ReadCount(maxXattrCount) {
		entry.Xattrs = append(entry.Xattrs, Xattr{input.ReadString(maxNameLength), input.ReadString(maxXattrValueSize)})
	}
	if entry.Xattrs != nil && slices.Equal(entry.Xattrs, previous.Xattrs) {
		entry.Xattrs = previous.Xattrs
	}
	if entry.Type == TypeSymlink {
		entry.LinkTarget = input.ReadString(MaxPathLength)
	}
	if entry.isDevice() {
		entry.DeviceMajor, entry.DeviceMinor = readUint32(), readUint32()
	}
	return entry
}

// writePath appends path as the length of the prefix that it shares with reference, and the remainder.
func writePath(output *wire.Writer, path, reference string) {
	prefixLength := countCommonPrefix(path, reference)
	output.WriteCount(prefixLength)
	output.WriteString(path[prefixLength:])
}

func readPath(input *wire.Reader, reference string) string {
	prefix := reference[:input.ReadCount(len(reference))]
	return prefix + string(input.ReadRaw(input.ReadCount(MaxPathLength-len(prefix))))
}

// writeEntry appends all fields but the mtime. previousPath is empty for the first entry of a page.
func writeEntry(output *wire.Writer, entry *Entry, previousPath string) {
	writeAttributes(output, entry)
	writePath(output, entry.Path, previousPath)
	writePath(output, entry.HardlinkGroup, entry.Path)
	output.WriteUnsigned(entry.Size)
	if entry.HasObject() {
		output.WriteDigest(entry.Digest)
	}
}

// readEntries fills entries from the consecutive results of writeEntry in one page.
func readEntries(input *wire.Reader, entries []Entry, budget *sizeBudget) error {
	previous := &Entry{}
	for index := range entries {
		entry := &entries[index]
		*entry = readAttributes(input, previous)
		entry.Path = readPath(input, previous.Path)
		entry.HardlinkGroup = readPath(input, entry.Path)
		entry.Size = input.ReadUnsigned(object.MaxSize)
		if entry.HasObject() {
			entry.Digest = input.ReadDigest()
		}
		if err := budget.addEntry(entry); err != nil {
			return err
		}
		previous = entry
	}
	return input.CheckEnd()
}

// appendEntryObjects is readEntries for a caller that needs only the contents. It allocates no path.
func appendEntryObjects(objects []object.Info, input *wire.Reader, entryCount int) []object.Info {
	if cap(objects)-len(objects) < entryCount { // append grows by only a quarter, so it would allocate five times the result.
		objects = slices.Grow(objects, max(entryCount, len(objects)))
	}
	var previous Entry
	pathLength := 0
	for range entryCount {
		readAttributes(input, &previous)
		pathLength = skipPath(input, pathLength)
		skipPath(input, pathLength)
		if size := input.ReadUnsigned(object.MaxSize); size > 0 {
			objects = append(objects, object.Info{Digest: input.ReadDigest(), Size: size})
		}
	}
	return objects
}

// skipPath returns the length of the result of readPath.
func skipPath(input *wire.Reader, referenceLength int) int {
	prefixLength := input.ReadCount(referenceLength)
	return prefixLength + len(input.ReadRaw(input.ReadCount(MaxPathLength-prefixLength)))
}

// encodeModTimePage encodes the mtimes of entries as runs of equal values.
func encodeModTimePage(entries []Entry) []byte {
	page := newPage(kindModTimes)
	var previous timestamp
	for len(entries) > 0 {
		runLength := 1
		current := newTimestamp(entries[0].ModTime)
		for runLength < len(entries) && newTimestamp(entries[runLength].ModTime) == current {
			runLength++
		}
		page.WriteCount(runLength - 1)
		writeTimestamp(&page, current.computeDifference(previous))
		previous, entries = current, entries[runLength:]
	}
	return page
}

// readModTimes sets the mtimes of a non-empty prefix of entries, and returns the other entries.
func readModTimes(body *wire.Reader, entries []Entry) []Entry {
	if body.Len() == 0 {
		body.SetError(errors.New("empty mtime page"))
	}
	var current timestamp
	for body.Len() > 0 && len(entries) > 0 {
		runLength := body.ReadCount(len(entries)-1) + 1
		current = current.addOffset(readTimestamp(body))
		for index := range runLength {
			entries[index].ModTime = current.toTime()
		}
		entries = entries[runLength:]
	}
	return entries
}
