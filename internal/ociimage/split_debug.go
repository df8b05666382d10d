package ociimage

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/debuginfo"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// maxBufferedFileSize is the size up to which an ELF file is examined in memory instead of a temporary file.
const maxBufferedFileSize = 8 << 20

// splitFile is the result of debuginfo.Strip. The zero value stands for debuginfo.ErrNoBuildID.
type splitFile struct {
	buildID  string
	stripped object.Info
}

// debugSplitter learns which files have debug sections. It wraps the sink and the cache of a scan, and is safe for concurrent use.
type debugSplitter struct {
	files object.Sink
	cache ListingCache

	mutex sync.Mutex
	// splitFiles is keyed by the digest of the original.
	splitFiles map[object.Digest]splitFile
}

// PutObject implements object.Sink.
func (d *debugSplitter) PutObject(ctx context.Context, content io.Reader) (info object.Info, err error) {
	buffered := bufio.NewReaderSize(content, debuginfo.HeaderSize)
	header, err := buffered.Peek(debuginfo.HeaderSize)
	if err != nil && err != io.EOF { //nolint:errorlint // A truncated layer wraps io.EOF.
		return info, err
	}
	if !debuginfo.IsCandidate(header) {
		return d.files.PutObject(ctx, buffered)
	}

	err = bufferFile(buffered, func(original *io.SectionReader) (err error) {
		if info, err = d.files.PutObject(ctx, original); err != nil {
			return err
		}
		var split splitFile
		stripped, err := debuginfo.Strip(original, original.Size())
		if err == nil {
			split.buildID = stripped.BuildID
			split.stripped, err = hashingSink{}.PutObject(ctx, stripped)
		}
		switch {
		case err == nil, errors.Is(err, debuginfo.ErrNoBuildID):
			d.addFile(info.Digest, split)
		case !errors.Is(err, debuginfo.ErrNotSplittable):
			return err
		}
		return nil
	})
	return info, err
}

// bufferFile passes all of content to use, with random access.
func bufferFile(content io.Reader, use func(*io.SectionReader) error) error {
	start, err := io.ReadAll(io.LimitReader(content, maxBufferedFileSize))
	if err != nil {
		return err
	}
	if len(start) < maxBufferedFileSize {
		return use(io.NewSectionReader(bytes.NewReader(start), 0, int64(len(start))))
	}

	var size int64
	file, err := spool.Create(func(output io.Writer) (err error) {
		size, err = io.Copy(output, io.MultiReader(bytes.NewReader(start), content))
		return err
	})
	if err != nil {
		return err
	}
	defer file.Close()
	return use(io.NewSectionReader(file, 0, size))
}

func (d *debugSplitter) addFile(original object.Digest, split splitFile) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.splitFiles[original] = split
}

func (d *debugSplitter) findFile(original object.Digest) (split splitFile, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	split, found = d.splitFiles[original]
	return split, found
}

// getSplitKey returns the cache key of the splitFiles of the layer with layerKey. They are stored as a Listing, in which
// Path is the digest of the original, LinkTarget the build ID, and the content that of the stripped file.
func getSplitKey(layerKey object.Digest) object.Digest {
	return object.ComputeDigest(fmt.Appendln(nil, "split debug", debuginfo.FormatVersion, layerKey))
}

// GetListing implements ListingCache. A layer that was scanned without a debugSplitter is a miss.
func (d *debugSplitter) GetListing(ctx context.Context, key object.Digest) *Listing {
	splits := d.cache.GetListing(ctx, getSplitKey(key))
	if splits == nil {
		return nil
	}
	for _, change := range splits.Changes {
		d.addFile(object.Digest([]byte(change.Entry.Path)), splitFile{change.Entry.LinkTarget, change.Entry.Object()})
	}
	return d.cache.GetListing(ctx, key)
}

// PutListing implements ListingCache.
func (d *debugSplitter) PutListing(ctx context.Context, key object.Digest, listing *Listing) {
	splits := &Listing{}
	for _, change := range listing.Changes {
		if split, found := d.findFile(change.Entry.Digest); found {
			entry := manifest.Entry{Path: string(change.Entry.Digest[:]), LinkTarget: split.buildID, Size: split.stripped.Size, Digest: split.stripped.Digest}
			splits.Changes = append(splits.Changes, Change{Entry: entry})
		}
	}
	d.cache.PutListing(ctx, key, listing)
	d.cache.PutListing(ctx, getSplitKey(key), splits)
}

// replaceFiles replaces the files of image with stripped ones, and adds the originals to debugFiles and result.
func (d *debugSplitter) replaceFiles(image *manifest.Manifest, debugFiles manifest.DebugFiles, result *Result) {
	// The paths of one inode must stay equal.
	isExactGroup := map[string]bool{}
	for index := range image.Entries {
		if entry := &image.Entries[index]; entry.HardlinkGroup != "" && mustStayExact(entry) {
			isExactGroup[entry.HardlinkGroup] = true
		}
	}
	for index := range image.Entries {
		entry := &image.Entries[index]
		split, found := d.findFile(entry.Digest)
		switch {
		case !found || mustStayExact(entry) || isExactGroup[entry.HardlinkGroup]:
		case split.buildID == "":
			result.PathsWithoutBuildID = append(result.PathsWithoutBuildID, entry.Path)
		default:
			debugFiles.AddFile(split.buildID, entry.Object())
			result.originals[split.stripped] = entry.Digest
			entry.Size, entry.Digest = split.stripped.Size, split.stripped.Digest
		}
	}
}

// mustStayExact reports whether entry has a signature of its content, or is firmware, whose loader may need its symbols.
func mustStayExact(entry *manifest.Entry) bool {
	isSigned := slices.ContainsFunc(entry.Xattrs, func(xattr manifest.Xattr) bool { return xattr.Name == "security.ima" })
	return isSigned || strings.HasPrefix(strings.TrimPrefix(entry.Path, "usr/"), "lib/firmware/")
}

// ReadFiles calls visit once for each distinct digest, concurrently. It reads
// only layers that hold one of the files, and each only up to the last of them.
func (r *Result) ReadFiles(ctx context.Context, digests []object.Digest, visit FileVisitor) error {
	if len(r.originals) == 0 {
		return r.readLayerFiles(ctx, digests, visit)
	}
	isRequested := make(map[object.Digest]bool, len(digests))
	for _, digest := range digests {
		isRequested[digest] = true
	}
	strippedFiles := map[object.Digest]object.Info{}
	for stripped, original := range r.originals {
		if isRequested[stripped.Digest] {
			strippedFiles[original] = stripped
			delete(isRequested, stripped.Digest)
		}
	}

	layerFiles := slices.AppendSeq(slices.Collect(maps.Keys(isRequested)), maps.Keys(strippedFiles))
	return r.readLayerFiles(ctx, layerFiles, func(info object.Info, content io.Reader) error {
		expected, isStripped := strippedFiles[info.Digest]
		if !isStripped {
			return visit(info, content)
		}
		return bufferFile(content, func(original *io.SectionReader) error {
			stripped, err := debuginfo.Strip(original, original.Size())
			if err == nil {
				err = visitFile(ctx, expected, stripped, visit)
			}
			if err != nil || !isRequested[info.Digest] {
				return err
			}
			return visitFile(ctx, info, original, visit)
		})
	})
}
