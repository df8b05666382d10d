// Package inventory lists the files of a version, and finds the robots that have a file. It keeps no index: a fleet has few
// versions at a time, and a search reads their manifests.
package inventory

import (
	"context"
	"path"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// maxLoadCount limits the manifests in a node's memory. One with 180,000 entries takes about 50 MB.
	maxLoadCount     = 4
	maxPatternLength = 1024
)

// StatusSource implements protocol.GetFleetStatus.
type StatusSource func(context.Context, protocol.FleetQuery) (protocol.FleetStatus, error)

// Service is safe for concurrent use.
type Service struct {
	store     *metadata.Store
	pages     object.Source
	getStatus StatusSource
	loads     *semaphore.Weighted
}

// NewService returns the Service of one node.
func NewService(store *metadata.Store, pages object.Source, getStatus StatusSource) *Service {
	return &Service{store: store, pages: pages, getStatus: getStatus, loads: semaphore.NewWeighted(maxLoadCount)}
}

// RegisterRoutes serves protocol.ListFiles and protocol.FindFilesJob.
func (s *Service) RegisterRoutes(router *access.Router, runner *jobs.Runner) {
	access.Register(router, protocol.ListFiles, s.listFiles)
	jobs.Register(router, runner, protocol.FindFilesJob, s.findFiles)
}

// pathPattern is a valid protocol.FileSearch.Pattern. The zero value matches every path.
type pathPattern struct {
	text        string
	isWholePath bool
}

func parsePattern(text string) (pathPattern, error) {
	if _, err := path.Match(text, ""); err != nil || len(text) > maxPatternLength || strings.Contains(text, "**") {
		return pathPattern{}, protocol.Errorf(protocol.CodeInvalid,
			"invalid --path %.100q: expected a name such as libssl.so*, or a path such as /usr/lib/*/libssl.so*, without ** and in at most %d bytes", text, maxPatternLength)
	}
	if !strings.Contains(text, "/") {
		return pathPattern{text: text}, nil
	}
	return pathPattern{text: strings.TrimPrefix(path.Clean("/"+text), "/"), isWholePath: true}, nil
}

// matchesPath takes a manifest.Entry.Path.
func (p pathPattern) matchesPath(entryPath string) bool {
	for current := entryPath; p.text != "" && current != ""; current = current[:max(0, strings.LastIndexByte(current, '/'))] {
		name := current
		if !p.isWholePath {
			name = path.Base(current)
		}
		if isMatch, _ := path.Match(p.text, name); isMatch {
			return true
		}
	}
	return p.text == ""
}

func describeEntry(entry *manifest.Entry) protocol.FileContent {
	content := protocol.FileContent{Path: path.Join("/", entry.Path), Type: entry.Type.String(), Size: entry.Size, Digest: entry.Digest, LinkTarget: entry.LinkTarget}
	if entry.Type == manifest.TypeRegular && entry.Size == 0 {
		content.Digest = object.ComputeDigest(nil)
	}
	return content
}

// visitEntries calls visit for the entries of encodedVersion that pattern selects. An empty platform stands for all.
func (s *Service) visitEntries(ctx context.Context, encodedVersion []byte, platform string, pattern pathPattern, visit func(platform string, entry *manifest.Entry)) error {
	version, err := manifest.DecodeVersion(encodedVersion)
	if err != nil {
		return err
	}
	images := version.ListImages()
	if platform != "" {
		selected, err := version.MatchPlatform(platform)
		if err != nil {
			return protocol.Errorf(protocol.CodeNotFound, "%w", err)
		}
		images = []manifest.PlatformManifest{selected}
	}
	if err := s.loads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.loads.Release(1)

	for _, image := range images {
		loaded, err := manifest.Loader{Source: s.pages}.Load(ctx, image.Manifest)
		if err != nil {
			return err
		}
		isRelease := len(manifest.ListMembers(loaded.Config)) > 0
		for index := range loaded.Entries {
			entry := &loaded.Entries[index]
			_, memberPath, _ := strings.Cut(entry.Path, "/")
			if pattern.matchesPath(entry.Path) || (isRelease && pattern.matchesPath(memberPath)) {
				visit(image.Platform, entry)
			}
		}
	}
	return nil
}

func (s *Service) listFiles(ctx context.Context, query protocol.FileQuery) (files []protocol.FileInfo, err error) {
	pattern, err := parsePattern(query.Pattern)
	if err != nil {
		return nil, err
	}
	resolution, err := s.store.Tags.Resolve(ctx, query.Reference)
	if err != nil {
		return nil, err
	}
	err = s.visitEntries(ctx, resolution.Version, query.Platform, pattern, func(platform string, entry *manifest.Entry) {
		files = append(files, protocol.FileInfo{FileContent: describeEntry(entry), Platform: platform, Mode: entry.Mode, UID: entry.UID, GID: entry.GID})
	})
	return files, err
}
