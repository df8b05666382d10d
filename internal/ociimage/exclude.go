package ociimage

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/moby/patternmatcher"
	"github.com/moby/patternmatcher/ignorefile"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// Exclusion removes paths from an image. It is not safe for concurrent use.
type Exclusion struct {
	matcher *patternmatcher.PatternMatcher
}

// ParseExclusion takes the lines of a .dockerignore file, which are relative to the image's root.
func ParseExclusion(patterns []string) (*Exclusion, error) {
	cleaned, err := ignorefile.ReadAll(strings.NewReader(strings.Join(patterns, "\n")))
	if err != nil {
		return nil, err
	}
	for _, pattern := range cleaned {
		// A matcher compiles a pattern only when a path reaches it.
		if _, err := patternmatcher.MatchesOrParentMatches("path", []string{strings.TrimPrefix(pattern, "!")}); err != nil {
			return nil, fmt.Errorf("exclusion pattern %q: %w", pattern, err)
		}
	}
	matcher, err := patternmatcher.New(cleaned)
	return &Exclusion{matcher}, err
}

// removeEntries returns image without the excluded entries. It keeps the parents of an entry that an exception restores.
func (x *Exclusion) removeEntries(image *manifest.Manifest) (*manifest.Manifest, error) {
	directoryMatches, isKept := map[string]patternmatcher.MatchInfo{}, map[string]bool{manifest.RootPath: true}
	for index := 1; index < len(image.Entries); index++ {
		entry := &image.Entries[index]
		isExcluded, matches, err := x.matcher.MatchesUsingParentResults(entry.Path, directoryMatches[path.Dir(entry.Path)])
		if err != nil {
			return nil, fmt.Errorf("match %q: %w", entry.Path, err)
		}
		if entry.Type == manifest.TypeDirectory {
			directoryMatches[entry.Path] = matches
		}
		for kept := entry.Path; !isExcluded && !isKept[kept]; kept = path.Dir(kept) {
			isKept[kept] = true
		}
	}
	return manifest.New(image.Config, slices.DeleteFunc(slices.Clone(image.Entries), func(entry manifest.Entry) bool { return !isKept[entry.Path] }))
}
