package distribution

import (
	"context"
	"encoding/json"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// referrersPageSize is the size of the descriptors after which a page of referrers ends.
const referrersPageSize = maxManifestSize / 2

func (s *Service) serveBase(_ context.Context, e exchange) error {
	ocihttp.WriteJSON(e.writer, "application/json", struct{}{})
	return nil
}

func (s *Service) serveCatalog(ctx context.Context, e exchange) error {
	versions, _, err := s.Metadata.Versions.Table().List(ctx, "")
	if err != nil {
		return err
	}
	var names []string
	for _, version := range versions {
		names = append(names, version.Value.Repository)
	}
	names = access.SelectAllowed(ctx, names, func(name string) string { return name })
	return ocihttp.ServeNames(e.writer, e.request, e.Route, names)
}

func (s *Service) serveTags(ctx context.Context, e exchange) error {
	tags, err := s.Metadata.Tags.ListTags(ctx, e.Repository)
	if err != nil {
		return err
	}
	if len(tags) == 0 {
		if versions, _, err := s.Metadata.Versions.Table().List(ctx, e.Repository+"@"); err != nil {
			return err
		} else if len(versions) == 0 {
			return ocihttp.Errorf(ocihttp.NameUnknown, "repository %s is unknown", e.Repository)
		}
	}
	var names []string
	for _, tag := range tags {
		names = append(names, tag.Tag)
	}
	return ocihttp.ServeNames(e.writer, e.request, e.Route, names)
}

// serveReferrers responds with one page of the manifests whose subject is e.Reference, after the digest in the parameter "last".
func (s *Service) serveReferrers(ctx context.Context, e exchange) error {
	subject, err := ocihttp.ParseDigest(e.Reference)
	if err != nil {
		return err
	}
	candidates, err := s.listLinks(ctx, referrerPrefix, subject)
	if err != nil {
		return err
	}
	artifactType, last := e.request.URL.Query().Get("artifactType"), e.request.URL.Query().Get("last")
	page := v1.Index{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: v1.MediaTypeImageIndex, Manifests: []v1.Descriptor{}}
	pageSize := 0
	for _, candidate := range candidates {
		if candidate.String() <= last {
			continue
		}
		descriptor, err := s.describeReferrer(ctx, e.Repository, candidate)
		if err != nil && !isUnknown(err) {
			return err
		}
		if err != nil || (artifactType != "" && descriptor.ArtifactType != artifactType) {
			continue
		}
		encoded, _ := json.Marshal(descriptor) // A descriptor has only encodable fields.
		if pageSize += len(encoded); pageSize > referrersPageSize && len(page.Manifests) > 0 {
			ocihttp.SetNextPage(e.writer, e.request, last)
			break
		}
		page.Manifests, last = append(page.Manifests, descriptor), candidate.String()
	}
	if artifactType != "" {
		e.writer.Header().Set("OCI-Filters-Applied", "artifactType")
	}
	ocihttp.WriteJSON(e.writer, page.MediaType, page)
	return nil
}

func (s *Service) describeReferrer(ctx context.Context, repository string, referrer digest.Digest) (v1.Descriptor, error) {
	stored, _, err := s.findManifest(ctx, repository, referrer.String())
	if err != nil {
		return v1.Descriptor{}, err
	}
	parsed, err := s.loadDocument(ctx, stored.Key, stored.Value)
	if err != nil {
		return v1.Descriptor{}, convertDataLoss(stored.Key, err) // A collection may have deleted it since findManifest.
	}
	return parsed.describeAsReferrer(), nil
}
