package ociimage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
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
	pullers    *renewingPuller
	repository name.Repository
	// root is the manifest or index that the reference resolved to.
	root *remote.Descriptor
}

// resolveRemote returns the images of a reference, using the credentials of `docker login` or `podman login`.
func resolveRemote(ctx context.Context, text string, allowsPlainHTTP bool) ([]Image, error) {
	reference, err := parseRemoteReference(text, allowsPlainHTTP)
	if err != nil {
		return nil, err
	}
	transport := remote.DefaultTransport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout = remoteResponseTimeout
	filter := plainHTTPFilter{rangeTransport{&retryingTransport{inner: transport}}, allowsPlainHTTP}
	pullers := &renewingPuller{options: []remote.Option{
		remote.WithAuthFromKeychain(authn.DefaultKeychain), remote.WithTransport(filter), remote.WithUserAgent("wisp"), remote.WithRetryStatusCodes(transientStatuses...),
	}}
	root, err := getDocument(ctx, pullers, reference)
	if errors.Is(err, http.ErrSchemeMismatch) && !allowsPlainHTTP {
		return nil, newPlainHTTPError(reference.Context().RegistryStr())
	}
	if err != nil {
		return nil, err
	}
	return ResolveImages(ctx, remoteRepository{pullers, reference.Context(), root}, v1.Descriptor{Digest: digest.Digest(root.Digest.String()), Size: root.Size})
}

func (remoteRepository) IsRemote() bool { return true }

func (r remoteRepository) OpenBlob(ctx context.Context, descriptor v1.Descriptor) (io.ReadCloser, error) {
	reference := r.repository.Digest(descriptor.Digest.String())
	if reference.DigestStr() == r.root.Digest.String() {
		return io.NopCloser(bytes.NewReader(r.root.Manifest)), nil
	}
	if mediaType := types.MediaType(descriptor.MediaType); mediaType.IsImage() || mediaType.IsIndex() {
		document, err := getDocument(ctx, r.pullers, reference)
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

func getDocument(ctx context.Context, pullers *renewingPuller, reference name.Reference) (*remote.Descriptor, error) {
	return callWithPuller(pullers, func(puller *remote.Puller) (*remote.Descriptor, error) { return puller.Get(ctx, reference) })
}

func (r remoteRepository) openLayer(ctx context.Context, reference name.Digest) (io.ReadCloser, error) {
	body, err := callWithPuller(r.pullers, func(puller *remote.Puller) (io.ReadCloser, error) {
		blob, err := puller.Layer(ctx, reference)
		if err != nil {
			return nil, err
		}
		return blob.Compressed()
	})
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
