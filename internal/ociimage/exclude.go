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
	rules []exclusionRule
}

// exclusionRule is one pattern. Each has its own matcher, because a matcher of several patterns does not record
// a directory's match of a pattern that leaves the directory's own result unchanged.
type exclusionRule struct {
	matcher     *patternmatcher.PatternMatcher
	isException bool
}

// ParseExclusion takes the lines of a .dockerignore file, which are relative to the image's root.
func ParseExclusion(patterns []string) (*Exclusion, error) {
	cleaned, err := ignorefile.ReadAll(strings.NewReader(strings.Join(patterns, "\n")))
	if err != nil {
		return nil, err
	}
	var exclusion Exclusion
	for _, pattern := range cleaned {
		paths, isException := strings.CutPrefix(pattern, "!")
		if paths == "" {
			return nil, fmt.Errorf("exclusion pattern %q names no path", pattern)
		}
		matcher, err := patternmatcher.New([]string{paths})
		if err == nil {
			// A matcher compiles its pattern at the first match.
			_, err = matcher.MatchesOrParentMatches("path")
		}
		if err != nil {
			return nil, fmt.Errorf("exclusion pattern %q: %w", pattern, err)
		}
		exclusion.rules = append(exclusion.rules, exclusionRule{matcher, isException})
	}
	return &exclusion, nil
}

// removeEntries returns image without the excluded entries. The last rule that matches an entry or one of its parents decides.
// It keeps the parents of an entry that an exception restores.
func (x *Exclusion) removeEntries(image *manifest.Manifest) (*manifest.Manifest, error) {
	excludedEntries := make([]bool, len(image.Entries))
	for _, rule := range x.rules {
		directoryMatches := map[string]patternmatcher.MatchInfo{}
		for index := 1; index < len(image.Entries); index++ {
			entry := &image.Entries[index]
			isMatch, matches, err := rule.matcher.MatchesUsingParentResults(entry.Path, directoryMatches[path.Dir(entry.Path)])
			if err != nil {
				return nil, fmt.Errorf("match %q: %w", entry.Path, err)
			}
			if entry.Type == manifest.TypeDirectory {
				directoryMatches[entry.Path] = matches
			}
			if isMatch {
				excludedEntries[index] = !rule.isException
			}
		}
	}
	isKept := map[string]bool{manifest.RootPath: true}
	for index, isExcluded := range excludedEntries {
		for kept := image.Entries[index].Path; !isExcluded && !isKept[kept]; kept = path.Dir(kept) {
			isKept[kept] = true
		}
	}
	return manifest.New(image.Config, slices.DeleteFunc(slices.Clone(image.Entries), func(entry manifest.Entry) bool { return !isKept[entry.Path] }))
}
