package distribution

import (
	"cmp"
	"encoding/json"
	"mime"
	"slices"

	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
)

const (
	maxManifestSize = 4 << 20
	// maxClosureSize limits the descriptors of a manifest, and the manifests and blobs below an index.
	maxClosureSize = 2048
)

// document is a valid manifest or index, in OCI or Docker format.
type document struct {
	v1.Manifest
	Manifests []v1.Descriptor `json:"manifests"`

	content []byte
	digest  digest.Digest
	// statesMediaType is false if MediaType is not from content.
	statesMediaType bool
}

// parseDocument uses contentType only if content states no media type.
func parseDocument(content []byte, contentType string, algorithm digest.Algorithm) (*document, error) {
	d := &document{content: content, digest: algorithm.FromBytes(content)}
	if err := json.Unmarshal(content, d); err != nil {
		return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "decode manifest: %v", err)
	}
	contentType, _, _ = mime.ParseMediaType(contentType) // An invalid header is an absent one.
	d.statesMediaType, d.MediaType = d.MediaType != "", cmp.Or(d.MediaType, contentType)
	switch {
	case d.SchemaVersion != 2:
		return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "expected schema version 2, actual version %d", d.SchemaVersion)
	case !d.isIndex() && !types.MediaType(d.MediaType).IsImage():
		return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "media type %q is not that of an OCI or Docker manifest or index", d.MediaType)
	case d.isIndex() && (d.Config.Digest != "" || len(d.Layers) > 0), !d.isIndex() && len(d.Manifests) > 0:
		return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "the manifest has fields that contradict its media type %q", d.MediaType)
	case len(d.Layers)+len(d.Manifests) > maxClosureSize:
		return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "the descriptors exceed the limit of %d", maxClosureSize)
	}
	descriptors := d.listChildren()
	if d.Subject != nil {
		descriptors = append(descriptors, *d.Subject)
	}
	for _, descriptor := range descriptors {
		if descriptor.Digest.Validate() != nil || descriptor.Size < 0 {
			return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "invalid descriptor with digest %q and size %d", descriptor.Digest, descriptor.Size)
		}
	}
	return d, nil
}

// checkMediaType makes the content of a manifest determine its media type, which all repositories share. Only the OCI
// formats may omit the field, and no content is valid in both of them.
func (d *document) checkMediaType() error {
	if !d.statesMediaType && d.MediaType != v1.MediaTypeImageManifest && d.MediaType != v1.MediaTypeImageIndex {
		return ocihttp.Errorf(ocihttp.ManifestInvalid, "a manifest of media type %s must state it in the field mediaType", d.MediaType)
	}
	return nil
}

func (d *document) isIndex() bool { return types.MediaType(d.MediaType).IsIndex() }

// listChildren returns the manifests of an index, or the config and layers of a manifest.
func (d *document) listChildren() []v1.Descriptor {
	if d.isIndex() {
		return slices.Clone(d.Manifests)
	}
	return append([]v1.Descriptor{d.Config}, d.Layers...)
}

func (d *document) getChildKey(child v1.Descriptor) string {
	if d.isIndex() && ociimage.IsManifest(child) {
		return getManifestKey(child.Digest)
	}
	return getBlobKey(child.Digest)
}

// isExternal reports whether clients may omit the upload of a layer. The registry never fetches its URLs.
func isExternal(layer v1.Descriptor) bool {
	return len(layer.URLs) > 0 || !types.MediaType(layer.MediaType).IsDistributable()
}

// listLinkKeys returns the keys of the records that lead from d's children and subject to d.
func (d *document) listLinkKeys() (keys []string) {
	for _, child := range d.Manifests {
		if ociimage.IsManifest(child) {
			keys = append(keys, parentPrefix+child.Digest.String()+"/"+d.digest.String())
		}
	}
	if d.Subject != nil {
		keys = append(keys, referrerPrefix+d.Subject.Digest.String()+"/"+d.digest.String())
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// describeAsReferrer returns d's entry in the response of the referrers API.
func (d *document) describeAsReferrer() v1.Descriptor {
	return v1.Descriptor{
		MediaType: d.MediaType, Digest: d.digest, Size: int64(len(d.content)),
		ArtifactType: cmp.Or(d.ArtifactType, d.Config.MediaType), Annotations: d.Annotations,
	}
}
