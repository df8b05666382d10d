package manifest

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
)

// Store validates m, puts its pages into sink, the root page last, and returns the root digest.
func Store(ctx context.Context, sink object.Sink, m *Manifest) (object.Digest, error) {
	panic("unimplemented")
}

// Load reads, verifies and validates the manifest with the given root digest.
func Load(ctx context.Context, source object.Source, root object.Digest) (*Manifest, error) {
	panic("unimplemented")
}

// ComputeRoot returns the digest that Store returns for m.
func (m *Manifest) ComputeRoot() (object.Digest, error) { panic("unimplemented") }

// MaxVersionSize is the size limit of an encoded Version.
const MaxVersionSize = 1 << 20

// PlatformManifest names the manifest of one platform.
type PlatformManifest struct {
	// Platform is "os/architecture" or "os/architecture/variant".
	Platform string
	// Manifest is the manifest's root digest.
	Manifest object.Digest
}

// Attachment is an opaque object that the registry retains with a version and that robots never fetch.
type Attachment struct {
	Name   string
	Object object.Info
}

// Version is an index of manifests. The digest of its encoding is the version digest.
type Version struct {
	Platforms   []PlatformManifest
	Attachments []Attachment
}

// Encode validates v and returns its canonical encoding, which does not depend on the order of its lists.
func (v *Version) Encode() ([]byte, error) { panic("unimplemented") }

// DecodeVersion parses the result of Version.Encode.
func DecodeVersion(data []byte) (*Version, error) { panic("unimplemented") }

// StoreVersion puts the encoding of version into sink and returns the version digest.
func StoreVersion(ctx context.Context, sink object.Sink, version *Version) (object.Digest, error) {
	panic("unimplemented")
}

// LoadVersion reads, verifies and decodes the version with the given digest.
func LoadVersion(ctx context.Context, source object.Source, digest object.Digest) (*Version, error) {
	panic("unimplemented")
}

// SelectPlatform returns the root digest of the manifest for platform. The error lists v's platforms.
func (v *Version) SelectPlatform(platform string) (object.Digest, error) { panic("unimplemented") }

// Walker visits the objects that versions and manifests reference, one tree level at a time. It reads each
// page once across all its successful walks. It is not safe for concurrent use.
type Walker struct {
	Source object.Source
	// VisitPages, if not nil, receives the unvisited pages of each level, roots included, before they are
	// read from Source, so it may fetch them. A version object and an OCI config are pages too.
	VisitPages func(ctx context.Context, pages []object.Digest) error
	// VisitObjects, if not nil, receives the file contents or attachments that one page references.
	// They are not read and may repeat.
	VisitObjects func(ctx context.Context, objects []object.Info) error
}

// Walk visits everything reachable from roots, which are version digests or manifest root digests. An
// unreadable page is an error.
func (w *Walker) Walk(ctx context.Context, roots ...object.Digest) error { panic("unimplemented") }
