// Package distribution serves the OCI Distribution API 1.1 on the registry's packs, versions and tags. Every pushed
// manifest becomes a version that has the manifest as its attachment, so a tag determines the OCI digest. All
// state is replicated, and any node serves any request. See docs/reference/oci.md.
package distribution

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
)

// These limits bound a node's memory. An import or export holds a whole file list.
const (
	maxConcurrentUploads = 32
	maxConcurrentScans   = 12
	maxConcurrentImports = 4
	maxConcurrentExports = 2
	// A download of at least minLimitedDownloadSize bytes holds several megabytes.
	maxConcurrentDownloads = 192
	minLimitedDownloadSize = 256 << 10
)

// Config has the dependencies and options of a Service.
type Config struct {
	Metadata *metadata.Store
	Packs    *packstore.Store
	Logger   *slog.Logger
	// Visibility is needed for the pushes of tokens with repository patterns.
	Visibility *visibility.Index
	// FollowerGuard is optional.
	FollowerGuard *ingest.FollowerGuard
	// KeepsOriginalLayers stops collections on this node from replacing layers with recipes. It makes standard
	// pulls of older images faster, and is off because it takes several times the space. Turn it on if such pulls
	// are frequent. See journal/oci-layer-storage.md.
	KeepsOriginalLayers bool
}

// Service is safe for concurrent use. It implements gc.RootProvider.
type Service struct {
	Config
	records                 *kv.Table[record]
	uploads, downloads      *semaphore.Weighted
	scans, imports, exports *semaphore.Weighted
	recentScans             *lru.Cache[accessKey, *scanOutcome]
	runningExports          singleflight.Group
	// readableKeys has the repository in which one of the blobChecks found a record.
	readableKeys *lru.Cache[accessKey, string]
	blobChecks   *semaphore.Weighted

	// lifetime ends the goroutines counted by background.
	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// NewService returns the Service of one node.
func NewService(config Config) *Service {
	s := &Service{
		Config: config, records: kv.NewTable[record](config.Metadata.KV, recordTableName),
		uploads: semaphore.NewWeighted(maxConcurrentUploads), scans: semaphore.NewWeighted(maxConcurrentScans),
		imports: semaphore.NewWeighted(maxConcurrentImports), exports: semaphore.NewWeighted(maxConcurrentExports),
		downloads: semaphore.NewWeighted(maxConcurrentDownloads), blobChecks: semaphore.NewWeighted(1),
	}
	s.recentScans, _ = lru.New[accessKey, *scanOutcome](recentScanCount) // Fails only if the size is not positive.
	s.readableKeys, _ = lru.New[accessKey, string](readableKeyCount)
	s.lifetime, s.stop = context.WithCancel(context.Background())
	return s
}

// Close aborts running scans and exports. No request may be running.
func (s *Service) Close() {
	s.stop()
	s.background.Wait()
}

// exchange is an authorized request with a valid repository, and its response.
type exchange struct {
	ocihttp.Route
	request *http.Request
	writer  http.ResponseWriter
	scope   protocol.Scope
}

// mayPrecedePush reports whether the client may skip an upload because of the response.
func (e exchange) mayPrecedePush() bool {
	return e.request.Method == http.MethodHead && e.scope.Includes(protocol.ScopePush)
}

func (e exchange) setLocation(endpoint ocihttp.Endpoint, reference string) {
	e.writer.Header().Set("Location", "/v2/"+e.Repository+"/"+string(endpoint)+reference)
}

type operationKey struct {
	method   string
	endpoint ocihttp.Endpoint
}

type operation struct {
	scope protocol.Scope
	// handle writes a response only if it succeeds.
	handle func(*Service, context.Context, exchange) error
}

// operations lists HEAD under GET.
var operations = map[operationKey]operation{
	{http.MethodGet, ocihttp.EndpointBase}:        {protocol.ScopePull, (*Service).serveBase},
	{http.MethodGet, ocihttp.EndpointCatalog}:     {protocol.ScopePull, (*Service).serveCatalog},
	{http.MethodGet, ocihttp.EndpointTags}:        {protocol.ScopePull, (*Service).serveTags},
	{http.MethodGet, ocihttp.EndpointReferrers}:   {protocol.ScopePull, (*Service).serveReferrers},
	{http.MethodGet, ocihttp.EndpointManifest}:    {protocol.ScopePull, (*Service).serveManifest},
	{http.MethodPut, ocihttp.EndpointManifest}:    {protocol.ScopePush, (*Service).putManifest},
	{http.MethodDelete, ocihttp.EndpointManifest}: {protocol.ScopePush, (*Service).deleteManifest},
	{http.MethodGet, ocihttp.EndpointBlob}:        {protocol.ScopePull, (*Service).serveBlob},
	{http.MethodDelete, ocihttp.EndpointBlob}:     {protocol.ScopePush, (*Service).deleteBlob},
	{http.MethodPost, ocihttp.EndpointUploads}:    {protocol.ScopePush, (*Service).startUpload},
	{http.MethodGet, ocihttp.EndpointUpload}:      {protocol.ScopePush, (*Service).serveUploadStatus},
	{http.MethodPatch, ocihttp.EndpointUpload}:    {protocol.ScopePush, (*Service).continueUpload},
	{http.MethodPut, ocihttp.EndpointUpload}:      {protocol.ScopePush, (*Service).continueUpload},
	{http.MethodDelete, ocihttp.EndpointUpload}:   {protocol.ScopePush, (*Service).cancelUpload},
}

// RegisterRoutes serves /v2/. The handler checks scopes itself, because refusals need OCI error bodies.
func (s *Service) RegisterRoutes(router *access.Router) {
	router.Handle("/v2/", protocol.ScopePublic, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ocihttp.SetCommonHeaders(writer)
		if err := s.dispatchRequest(router, writer, request); err != nil {
			if err = convertError(err); ocihttp.GetCode(err).Status >= http.StatusInternalServerError && request.Context().Err() == nil {
				s.Logger.Warn("OCI request failed", "method", request.Method, "path", request.URL.Path, "error", err)
			}
			ocihttp.WriteError(writer, err)
		}
	}))
}

func (s *Service) dispatchRequest(router *access.Router, writer http.ResponseWriter, request *http.Request) error {
	route, routeErr := ocihttp.ParseRoute(request.URL.Path)
	key := operationKey{request.Method, route.Endpoint}
	if key.method == http.MethodHead {
		key.method = http.MethodGet
	}
	selected, isSupported := operations[key]
	if !isSupported {
		selected.scope = protocol.ScopePull
	}
	principal, err := router.Authorize(request, selected.scope)
	switch {
	case err != nil:
		return err
	case principal.Scope == protocol.ScopeSite:
		return ocihttp.Errorf(ocihttp.Denied, "a site token cannot use the OCI API, because layers would cross the site's uplink: pull from the local agent")
	case routeErr != nil:
		return routeErr
	case !isSupported:
		return ocihttp.Errorf(ocihttp.Unsupported, "this endpoint does not support the method %s", request.Method)
	}
	if err := protocol.ValidateRepository(route.Repository); err != nil && route.Repository != "" {
		return ocihttp.Errorf(ocihttp.NameInvalid, "%v", err)
	}
	if err := principal.CheckRepositories(route.Repository); err != nil && route.Repository != "" {
		return err
	}
	return selected.handle(s, access.WithPrincipal(request.Context(), principal), exchange{route, request, writer, principal.Scope})
}

// convertError gives an OCI code to the errors of other packages.
func convertError(err error) error {
	if ocihttp.GetCode(err) != ocihttp.Unknown {
		return err
	}
	converted := protocol.ConvertError(err)
	code := ocihttp.Code{Name: ocihttp.Unknown.Name, Status: converted.Status()}
	switch {
	case errors.Is(err, ociimage.ErrInvalid), errors.Is(err, manifest.ErrInvalid):
		code = ocihttp.ManifestInvalid
	case converted.Code == protocol.CodeUnauthenticated:
		code = ocihttp.Unauthorized
	case converted.Code == protocol.CodeForbidden:
		code = ocihttp.Denied
	case converted.Code == protocol.CodeNotFound:
		code = ocihttp.ManifestUnknown
	case converted.Code == protocol.CodeConflict:
		code = ocihttp.Conflict
	}
	return &ocihttp.Error{Code: code, Message: converted.Message}
}
