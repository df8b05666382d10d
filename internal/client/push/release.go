package push

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// ComputeReleaseDigest returns the version digest of a release without trusting the registry, so each of members must
// be a reference by digest. It downloads their file lists.
func ComputeReleaseDigest(ctx context.Context, registry *client.Client, members map[string]protocol.Reference) (object.Digest, error) {
	versions := map[string]*manifest.Version{}
	for name, source := range members {
		version, err := loadMemberVersion(ctx, registry, source)
		if err != nil {
			return object.Digest{}, fmt.Errorf("member %q: %w", name, err)
		}
		versions[name] = version
	}
	builder := manifest.ReleaseBuilder{Members: versions, Sink: &object.MemoryStore{}}
	builder.LoadManifest = func(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
		return manifest.Loader{Source: registryPages{registry, root}}.Load(ctx, root)
	}
	return builder.StoreRelease(ctx)
}

func loadMemberVersion(ctx context.Context, registry *client.Client, source protocol.Reference) (*manifest.Version, error) {
	if source.IsTag() {
		return nil, fmt.Errorf("expected REPOSITORY@DIGEST with the digest that its push printed, actual %s: the registry would select the content to sign", source)
	}
	resolution, err := client.Call(ctx, registry, protocol.Resolve, source)
	if err == nil {
		err = verifyDigest(source.Digest, resolution.Version)
	}
	if err != nil {
		return nil, err
	}
	return manifest.DecodeVersion(resolution.Version)
}

// registryPages is an object.Source of the verified pages of one manifest.
type registryPages struct {
	registry *client.Client
	root     object.Digest
}

func (p registryPages) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	page, err := client.Call(ctx, p.registry, protocol.ReadPage, protocol.PageRequest{Page: digest, Manifest: p.root})
	if err == nil {
		err = verifyDigest(digest, page)
	}
	if err != nil {
		return nil, err
	}
	return object.NewBytesReader(page), nil
}

func verifyDigest(expected object.Digest, content []byte) error {
	if actual := object.ComputeDigest(content); actual != expected {
		return fmt.Errorf("%w: expected digest %s, actual digest %s", object.ErrCorrupt, expected, actual)
	}
	return nil
}
