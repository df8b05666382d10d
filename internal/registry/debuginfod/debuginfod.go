// Package debuginfod serves the debug files of versions by build ID, with the HTTP API of elfutils' debuginfod(8).
package debuginfod

import (
	"cmp"
	"context"
	"hash/maphash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/debuginfo"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
)

// These limits bound a node's memory. A filter has 4 bytes for each debug file, and a download holds several megabytes.
const (
	maxFilterCount        = 1 << 17
	maxConcurrentRequests = 16
)

// Service is safe for concurrent use.
type Service struct {
	objects  object.Source
	versions *visibility.Index
	requests *semaphore.Weighted
	// filters has the sorted hashes of the build IDs of each debug manifest. A debugger asks for every library of a
	// process, and most have no debug file, so a search must not read the manifests again.
	filters *lru.Cache[object.Digest, []uint32]
	seed    maphash.Seed
}

// NewService returns the Service of one node.
func NewService(objects object.Source, versions *visibility.Index) *Service {
	filters, _ := lru.New[object.Digest, []uint32](maxFilterCount) // It fails only for a size below 1.
	return &Service{objects: objects, versions: versions, requests: semaphore.NewWeighted(maxConcurrentRequests), filters: filters, seed: maphash.MakeSeed()}
}

// RegisterRoutes serves /buildid/.
func (s *Service) RegisterRoutes(router *access.Router) {
	router.Handle("GET /buildid/", protocol.ScopePull, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.serveFile(writer, request); err != nil {
			protocol.WriteError(writer, err)
		}
	}))
}

// serveFile writes a response only if it succeeds. A debug file is the whole original, so it is the executable too.
func (s *Service) serveFile(writer http.ResponseWriter, request *http.Request) error {
	ctx := request.Context()
	buildID, kind, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/buildid/"), "/")
	switch {
	case access.GetPrincipal(ctx).Scope == protocol.ScopeSite:
		return protocol.Errorf(protocol.CodeForbidden, "a site token cannot read debug files, because they would cross the site's uplink")
	case kind != "debuginfo" && kind != "executable":
		return protocol.Errorf(protocol.CodeNotFound, "the registry serves only /buildid/ID/debuginfo and /buildid/ID/executable")
	case !debuginfo.IsBuildID(buildID):
		return protocol.Errorf(protocol.CodeInvalid, "build ID %.200q is not 4 to 64 bytes in lowercase hexadecimal", buildID)
	}
	if err := s.requests.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.requests.Release(1)

	digest, err := s.findFile(ctx, buildID)
	if err != nil {
		return err
	}
	content, err := s.objects.OpenObject(ctx, digest)
	if err != nil {
		return err
	}
	defer content.Close()
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("X-Debuginfod-Size", strconv.FormatInt(content.Size(), 10))
	http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(content, 0, content.Size()))
	return nil
}

// findFile prefers the oldest version, so that a later push cannot replace the file of a build ID.
func (s *Service) findFile(ctx context.Context, buildID string) (object.Digest, error) {
	roots, err := s.versions.ListDebugManifests(ctx)
	if err != nil {
		return object.Digest{}, err
	}
	// A client remembers for minutes that a file was not found, so an unreadable manifest must give another answer.
	var firstFailure error
	for _, root := range roots {
		if filter, isKnown := s.filters.Get(root); isKnown {
			if _, mayHaveFile := slices.BinarySearch(filter, s.hashBuildID(buildID)); !mayHaveFile {
				continue
			}
		}
		files, err := s.loadManifest(ctx, root)
		switch {
		case ctx.Err() != nil:
			return object.Digest{}, context.Cause(ctx)
		case err != nil:
			firstFailure = cmp.Or(firstFailure, protocol.Errorf(protocol.CodeUnavailable, "search for build ID %s: %v", buildID, err))
		default:
			if entry := files.FindEntry(buildID); entry != nil && entry.HasObject() {
				return entry.Digest, nil
			}
		}
	}
	return object.Digest{}, cmp.Or(firstFailure, protocol.Errorf(protocol.CodeNotFound, "no version that the token may read has build ID %s", buildID))
}

// loadManifest also stores the manifest's filter.
func (s *Service) loadManifest(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
	files, err := manifest.Loader{Source: s.objects}.Load(ctx, root)
	if err != nil {
		return nil, err
	}
	filter := make([]uint32, len(files.Entries))
	for index := range files.Entries {
		filter[index] = s.hashBuildID(files.Entries[index].Path)
	}
	slices.Sort(filter)
	s.filters.Add(root, filter)
	return files, nil
}

func (s *Service) hashBuildID(buildID string) uint32 { return uint32(maphash.String(s.seed, buildID)) }
