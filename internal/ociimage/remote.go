package ociimage

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
)

const remoteResponseTimeout = 30 * time.Second

// remoteRepository is the BlobStore of a repository in an OCI registry.
type remoteRepository struct {
	puller     *remote.Puller
	repository name.Repository
	// root is the manifest or index that the reference resolved to.
	root *remote.Descriptor
}

// resolveRemote returns the images of a reference, using the credentials of `docker login` or `podman login`.
func resolveRemote(ctx context.Context, text string) ([]Image, error) {
	reference, err := name.ParseReference(text)
	if err != nil {
		return nil, err
	}
	transport := remote.DefaultTransport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout = remoteResponseTimeout
	puller, err := remote.NewPuller(remote.WithAuthFromKeychain(authn.DefaultKeychain), remote.WithTransport(credentialFilter{rangeTransport{transport}}), remote.WithUserAgent("wisp"))
	if err != nil {
		return nil, err
	}
	root, err := puller.Get(ctx, reference)
	if err != nil {
		return nil, err
	}
	return ResolveImages(ctx, remoteRepository{puller, reference.Context(), root}, v1.Descriptor{Digest: digest.Digest(root.Digest.String()), Size: root.Size})
}

// credentialFilter refuses to send credentials in the clear beyond this machine. The registry client falls back to plain
// HTTP for private addresses, and uses POST only to exchange a password for a token.
type credentialFilter struct{ http.RoundTripper }

func (f credentialFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	host := request.URL.Hostname()
	isExposed := request.URL.Scheme != "https" && host != "localhost" && !net.ParseIP(host).IsLoopback()
	if isExposed && (request.Header.Get("Authorization") != "" || request.Method == http.MethodPost) {
		return nil, fmt.Errorf("refusing to send credentials to %s over plain HTTP: serve the registry with TLS, or copy the image to an archive first", request.URL.Host)
	}
	return f.RoundTripper.RoundTrip(request)
}

func (remoteRepository) IsRemote() bool { return true }

func (r remoteRepository) OpenBlob(ctx context.Context, descriptor v1.Descriptor) (io.ReadCloser, error) {
	reference := r.repository.Digest(descriptor.Digest.String())
	if reference.DigestStr() == r.root.Digest.String() {
		return io.NopCloser(bytes.NewReader(r.root.Manifest)), nil
	}
	if mediaType := types.MediaType(descriptor.MediaType); mediaType.IsImage() || mediaType.IsIndex() {
		document, err := r.puller.Get(ctx, reference)
		if err != nil {
			return nil, err
		}
		return io.NopCloser(bytes.NewReader(document.Manifest)), nil
	}
	open := func(ctx context.Context) (io.ReadCloser, error) { return r.openLayer(ctx, reference) }
	body, err := open(ctx)
	if err != nil {
		return nil, err
	}
	return &resumingReader{ctx: ctx, open: open, blob: descriptor, body: body}, nil
}

func (r remoteRepository) openLayer(ctx context.Context, reference name.Digest) (io.ReadCloser, error) {
	blob, err := r.puller.Layer(ctx, reference)
	if err != nil {
		return nil, err
	}
	body, err := blob.Compressed()
	if err != nil {
		return nil, err
	}
	return timeoutReader{body}, nil
}

// timeoutReader closes a response body when one Read blocks for remoteResponseTimeout.
type timeoutReader struct{ io.ReadCloser }

func (r timeoutReader) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(remoteResponseTimeout, func() { r.Close() })
	count, err := r.ReadCloser.Read(buffer)
	if !timer.Stop() {
		err = fmt.Errorf("the source registry sent no data for %s", remoteResponseTimeout)
	}
	return count, err
}
