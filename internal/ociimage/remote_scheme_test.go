package ociimage

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

// The test's network namespace has these addresses. The registry client treats only the first as private.
const privateAddress, publicAddress = "10.0.0.1", "192.0.2.1"

// servePlainHTTP returns the host and port of a server on address.
func servePlainHTTP(t *testing.T, address string, handler http.HandlerFunc) string {
	listener, err := net.Listen("tcp", address+":0")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return listener.Addr().String()
}

func TestPlainHTTPBeyondLoopbackNeedsTheOption(t *testing.T) {
	ipCommands := []string{"address add " + privateAddress + " dev lo", "address add " + publicAddress + " dev lo"}
	if !testenv.EnterNetworkNamespace(t, ipCommands, "NO_PROXY=*") {
		return
	}
	layout := ocitest.NewLayout(t, t.TempDir())
	layout.AddTag("1", layout.AddImage("amd64", buildSampleLayers(t)...))
	location := serveLayout(t, layout, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(writer, request)
	})
	loopbackHost, imageName, _ := strings.Cut(strings.TrimPrefix(location, "docker://"), "/")
	registryProxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: loopbackHost})

	var exposedRequestCount atomic.Int32
	handleExposedRequest := func(writer http.ResponseWriter, request *http.Request) {
		exposedRequestCount.Add(1)
		if request.URL.Path == "/token" {
			fmt.Fprint(writer, `{"token": "anonymous"}`)
		} else {
			registryProxy.ServeHTTP(writer, request)
		}
	}
	publicHost := servePlainHTTP(t, publicAddress, handleExposedRequest)
	serveRedirects := func(pathPart string) string {
		return servePlainHTTP(t, "127.0.0.1", func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, pathPart) {
				http.Redirect(writer, request, "http://"+publicHost+request.URL.Path, http.StatusTemporaryRedirect)
			} else {
				registryProxy.ServeHTTP(writer, request)
			}
		})
	}
	requireToken := func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "" {
			writer.Header().Set("WWW-Authenticate", `Bearer realm="http://`+publicHost+`/token"`)
			writer.WriteHeader(http.StatusUnauthorized)
		} else {
			registryProxy.ServeHTTP(writer, request)
		}
	}
	openSource := func(host string, allowsPlainHTTP bool) error {
		_, err := OpenWithOptions(t.Context(), "docker://"+host+"/"+imageName, SourceOptions{AllowsPlainHTTP: allowsPlainHTTP})
		return err
	}

	for name, host := range map[string]string{
		"private address":   servePlainHTTP(t, privateAddress, handleExposedRequest),
		"public address":    publicHost,
		"manifest redirect": serveRedirects("/manifests/"),
		"blob redirect":     serveRedirects("/blobs/"),
		"token realm":       servePlainHTTP(t, "127.0.0.1", requireToken),
	} {
		exposedRequestCount.Store(0)
		require.ErrorContains(t, openSource(host, false), "--plain-http", name)
		require.Zero(t, exposedRequestCount.Load(), name)
		require.NoError(t, openSource(host, true), name)
		require.Positive(t, exposedRequestCount.Load(), name)
	}
	for _, address := range []string{"127.0.0.1", "127.0.0.2"} {
		require.NoError(t, openSource(servePlainHTTP(t, address, registryProxy.ServeHTTP), false), address)
	}
}
