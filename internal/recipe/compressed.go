package recipe

import (
	"path"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// compressedTypes are formats that a codec expands, but whose samples may share nothing with their previous version.
var compressedTypes = append([]string{".png"}, archiveTypes...)

// matchCompressedFiles gives each compressed file without a base the removed file of its type and directory that has
// nearly its size. It prefers one whose name starts with the same word, as in "index-CqW3xT-p.js.gz".
func matchCompressedFiles(files []*file, target *manifest.Manifest, entries []*manifest.Entry) {
	isUnmatched := func(current *file) bool {
		return current.base.Size == 0 && slices.Contains(compressedTypes, current.fileType)
	}
	if files = slices.DeleteFunc(slices.Clone(files), func(current *file) bool { return !isUnmatched(current) }); len(files) == 0 {
		return
	}
	removed := slices.DeleteFunc(slices.Clone(entries), func(entry *manifest.Entry) bool {
		return !slices.Contains(compressedTypes, getFileType(entry.Path)) || target.FindEntry(entry.Path) != nil
	})

	getGroup := func(name string) string { return removeVersions(path.Dir(name)) + "/" + getFileType(name) }
	getStem := func(name string) string {
		base := path.Base(name)
		return getGroup(name) + "/" + base[:strings.IndexAny(base+".", "-._")]
	}
	for _, computeKey := range [...]func(string) string{getStem, getGroup} {
		indexes := indexByKey(files, removed, computeKey)
		for _, current := range files {
			nearest := indexes[computeKey(current.Path)].findNearest(current.Size, 0)
			if isUnmatched(current) && 8*max(nearest.Size-current.Size, current.Size-nearest.Size) <= current.Size {
				current.base, current.isBaseWeak = nearest, true
			}
		}
	}
}
