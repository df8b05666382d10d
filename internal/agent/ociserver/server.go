// Package ociserver serves the active image of each local tag over the pull endpoints of the OCI Distribution
// API. It reads only the store, so no request causes a download. See docs/reference/runtimes.md.
package ociserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// copyToolNames are the clients that may pull, as the first product of a User-Agent names them. Any other may be a container
// runtime, whose pulls do not survive a power loss.
var copyToolNames = []string{"skopeo", "crane", "oras", "regclient", "curl", "wisp"}

func isCopyTool(userAgent string) bool {
	product, _, _ := strings.Cut(userAgent, " ")
	name, _, _ := strings.Cut(product, "/")
	return slices.Contains(copyToolNames, name)
}

// Config configures the endpoint.
type Config struct {
	// Address is a loopback IP address and a port.
	Address string
	// PasswordPath is the file with the password that clients must send. Start creates it if it is absent.
	PasswordPath string
	Store        *store.Store
	Logger       *slog.Logger
}

type handler struct {
	Config
	password  []byte
	documents *documentCache
}

// Start serves the endpoint until the returned server is closed.
func Start(ctx context.Context, config Config) (*http.Server, error) {
	if address, err := netip.ParseAddrPort(config.Address); err != nil || !address.Addr().IsLoopback() {
		return nil, fmt.Errorf("invalid address %q: expected a loopback IP address and a port, such as 127.0.0.1:742", config.Address)
	}
	password, err := loadPassword(config.PasswordPath)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, err
	}
	server := transport.NewServer(&handler{Config: config, password: password, documents: newDocumentCache(ctx, config.Store)}, nil)
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	config.Logger.Info("OCI endpoint started", "address", listener.Addr())
	return server, nil
}

func loadPassword(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if password := bytes.TrimSpace(content); len(password) > 0 {
		return password, nil
	}
	password := []byte(rand.Text())
	return password, durable.WriteFile(path, password, 0o600)
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ocihttp.SetCommonHeaders(writer)
	if err := h.serveRequest(writer, request); err != nil {
		ocihttp.WriteError(writer, err)
	}
}

func (h *handler) serveRequest(writer http.ResponseWriter, request *http.Request) error {
	if _, password, _ := request.BasicAuth(); subtle.ConstantTimeCompare([]byte(password), h.password) != 1 {
		return ocihttp.Errorf(ocihttp.Unauthorized, "log in with any user name and the password in %s", h.PasswordPath)
	}
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		return ocihttp.Errorf(ocihttp.Unsupported, "method %s is not allowed: this endpoint is read-only", request.Method)
	}
	route, err := ocihttp.ParseRoute(request.URL.Path)
	if err != nil {
		return err
	}
	repositories, err := listRepositories(request.Context(), h.Store)
	if err != nil {
		return err
	}
	switch imagesByTag := repositories[route.Repository]; {
	case route.Endpoint == ocihttp.EndpointBase:
		ocihttp.WriteJSON(writer, "application/json", struct{}{})
		return nil
	case route.Endpoint == ocihttp.EndpointCatalog:
		return ocihttp.ServeNames(writer, request, route, slices.Collect(maps.Keys(repositories)))
	case imagesByTag == nil:
		return ocihttp.Errorf(ocihttp.NameUnknown, "repository %q has no complete, active image on this robot", route.Repository)
	case route.Endpoint == ocihttp.EndpointTags:
		return ocihttp.ServeNames(writer, request, route, slices.Collect(maps.Keys(imagesByTag)))
	case !isCopyTool(request.UserAgent()):
		return ocihttp.Errorf(ocihttp.Denied, "client %q is not one of the copy tools %v, and a power loss can empty the files that a container runtime has pulled: "+
			"for a runtime, start the agent with --docker-address, --podman-address or --containerd-address", request.UserAgent(), copyToolNames)
	case route.Endpoint == ocihttp.EndpointManifest:
		return h.serveManifest(writer, request, imagesByTag, route.Reference)
	case route.Endpoint == ocihttp.EndpointBlob:
		return h.serveBlob(writer, request, imagesByTag, route.Reference)
	default:
		return ocihttp.Errorf(ocihttp.EndpointUnknown, "endpoint %q is not available on a robot", route.Endpoint)
	}
}

// repository maps tags to their active images.
type repository map[string]store.Image

func listRepositories(ctx context.Context, imageStore *store.Store) (map[string]repository, error) {
	images, err := imageStore.ListActiveImages(ctx)
	repositories := map[string]repository{}
	for _, image := range images {
		if reference, err := protocol.ParseReference(image.Reference); err == nil && reference.IsTag() {
			if repositories[reference.Repository] == nil {
				repositories[reference.Repository] = repository{}
			}
			repositories[reference.Repository][reference.Tag] = image
		}
	}
	return repositories, err
}
