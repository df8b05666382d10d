package ociserver

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
)

const manifestPath = "/v2/team/app/manifests/stable"

type fixture struct {
	Config
	t        *testing.T
	handler  http.Handler
	password string
	// userAgent defaults to that of skopeo.
	userAgent string
}

func newFixture(t *testing.T) *fixture {
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	storetest.NewImage("first").MakeReady(t, imageStore, "team/app:stable", 1)
	return startFixture(t, Config{Address: "127.0.0.1:0", PasswordPath: filepath.Join(t.TempDir(), "password"), Store: imageStore, Logger: slog.New(slog.DiscardHandler)})
}

func startFixture(t *testing.T, config Config) *fixture {
	server, err := Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	password, err := os.ReadFile(config.PasswordPath)
	require.NoError(t, err)
	return &fixture{Config: config, t: t, handler: server.Handler, password: string(password)}
}

func (f *fixture) requireStatus(expected int, method, path string, ranges ...string) []byte {
	f.t.Helper()
	request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	request.SetBasicAuth("user", f.password)
	request.Header.Set("User-Agent", cmp.Or(f.userAgent, "skopeo/1.9.3"))
	request.Header["Range"] = ranges
	f.handler.ServeHTTP(response, request)
	require.Equal(f.t, expected, response.Code, "%s %s: %s", method, path, response.Body)
	return response.Body.Bytes()
}

func (f *fixture) getLayerPath() string {
	var decoded v1.Manifest
	require.NoError(f.t, json.Unmarshal(f.requireStatus(http.StatusOK, http.MethodGet, manifestPath), &decoded))
	return "/v2/team/app/blobs/" + decoded.Layers[0].Digest.String()
}

func TestStartRefusesAddressesOtherThanLoopback(t *testing.T) {
	t.Parallel()
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "localhost:0", "127.0.0.1"} {
		_, err := Start(t.Context(), Config{Address: address})
		require.ErrorContains(t, err, "expected a loopback IP address")
	}
}

func TestEndpointIsReadOnlyAndNeedsPrivatePassword(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	info, err := os.Stat(f.PasswordPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
	for _, path := range []string{"/v2/", "/v2/_catalog", "/v2/team/app/tags/list", manifestPath, f.getLayerPath()} {
		f.requireStatus(http.StatusOK, http.MethodHead, path)
		for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete} {
			f.requireStatus(http.StatusMethodNotAllowed, method, path)
		}
		for _, password := range []string{"", f.password[1:]} {
			(&fixture{t: t, handler: f.handler, password: password}).requireStatus(http.StatusUnauthorized, http.MethodGet, path)
		}
	}
}

func TestLayerDownloadResumesAfterRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	layerPath := f.getLayerPath()
	layer := f.requireStatus(http.StatusOK, http.MethodGet, layerPath)
	require.Equal(t, filepath.Base(layerPath), digest.FromBytes(layer).String())
	restarted, offset := startFixture(t, f.Config), strings.LastIndex(string(layer), "first")+2
	require.Equal(t, f.password, restarted.password)
	require.Equal(t, layer[offset:], restarted.requireStatus(http.StatusPartialContent, http.MethodGet, layerPath, fmt.Sprintf("bytes=%d-", offset)))
}

func TestOnlyCompleteActiveImagesAreServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	firstPath := f.getLayerPath()
	require.NoError(t, f.Store.ConfigureActivation(true, nil))
	storetest.NewImage("second").MakeReady(t, f.Store, "team/app:stable", 2)
	require.Equal(t, firstPath, f.getLayerPath())

	_, err := f.Store.Activate(t.Context(), "team/app:stable")
	require.NoError(t, err)
	secondPath := f.getLayerPath()
	require.Contains(t, string(f.requireStatus(http.StatusOK, http.MethodGet, secondPath)), "second")
	for _, path := range []string{firstPath, "/v2/team/app/manifests/absent", "/v2/absent/manifests/stable"} {
		f.requireStatus(http.StatusNotFound, http.MethodGet, path)
	}
	storetest.CorruptObject(t, f.Store, object.ComputeDigest([]byte("second")), true)
	f.requireStatus(http.StatusNotFound, http.MethodGet, secondPath)
	f.requireStatus(http.StatusNotFound, http.MethodGet, manifestPath)
}

func TestRangeOfCorruptObjectIsNotReturned(t *testing.T) {
	t.Parallel()
	f, corrupt := newFixture(t), object.ComputeDigest([]byte("first"))
	storetest.CorruptObject(t, f.Store, corrupt, true)
	reader, err := verifyingSource{f.Store}.OpenObject(t.Context(), corrupt)
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.ReadAt(make([]byte, 3), 2)
	require.ErrorIs(t, err, object.ErrCorrupt)
}

func TestOnlyCopyToolsMayPull(t *testing.T) {
	f := newFixture(t)
	paths := []string{manifestPath, f.getLayerPath()}
	for userAgent, expected := range map[string]int{
		"skopeo/1.9.3": http.StatusOK, "crane/v0.20.2 go-containerregistry/v0.20.2": http.StatusOK, "regclient/regctl (v0.8.0)": http.StatusOK, "wisp": http.StatusOK,
		"docker/27.3.1 go/go1.22.7 UpstreamClient(curl/8.5.0)": http.StatusForbidden, "containerd/v2.0.0": http.StatusForbidden, "buildkit/v0.16": http.StatusForbidden,
		"Apptainer/1.3.4": http.StatusForbidden, "Go-http-client/1.1": http.StatusForbidden, "skopeo-runtime/1": http.StatusForbidden,
	} {
		f.userAgent = userAgent
		for _, path := range paths {
			f.requireStatus(expected, http.MethodGet, path)
		}
	}
}
