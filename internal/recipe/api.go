// Package recipe decides what a site downloads for an update, encodes that decision, and applies it on a
// robot. See docs/formats.md.
package recipe

import (
	"context"
	"io"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// MaxEncodedSize is the size limit of an encoded recipe.
const MaxEncodedSize = 512 << 20

// Recipe describes how to obtain a target manifest and its missing files.
type Recipe struct {
	Target *manifest.Manifest
	// Bases lists the manifests that Decode needs, in order. They are pointers that the caller passed:
	// the useful subset of bases, preceded by target in the result of BuildContentOnly.
	Bases   []*manifest.Manifest
	Bundles []bundle.Spec
}

// Build returns a recipe whose bundles yield each object of target that is in none of bases and for which
// isExcluded, which may be nil, returns false. The result depends only on the arguments.
func Build(ctx context.Context, source object.Source, target *manifest.Manifest, bases []*manifest.Manifest, isExcluded func(object.Digest) bool, codecs []bundle.Codec) (*Recipe, error) {
	panic("unimplemented")
}

// BuildContentOnly is Build for a site that holds the target manifest but not all its files.
func BuildContentOnly(ctx context.Context, source object.Source, target *manifest.Manifest, bases []*manifest.Manifest, isExcluded func(object.Digest) bool, codecs []bundle.Codec) (*Recipe, error) {
	panic("unimplemented")
}

// BuildManifestOnly returns a recipe without bundles, which yields only the target manifest.
func BuildManifestOnly(target *manifest.Manifest, bases []*manifest.Manifest) *Recipe {
	panic("unimplemented")
}

// Encode returns the wire form of r. It is deterministic.
func (r *Recipe) Encode() ([]byte, error) { panic("unimplemented") }

// Update is a decoded recipe.
type Update struct{}

// Decode parses an encoded recipe. root is the trusted root digest of the target manifest, and bases
// corresponds to Recipe.Bases.
func Decode(data []byte, root object.Digest, bases []*manifest.Manifest) (*Update, error) {
	panic("unimplemented")
}

// BundleCount returns the number of bundles.
func (u *Update) BundleCount() int { panic("unimplemented") }

// BaseObjects returns the distinct objects that Apply reads from its source.
func (u *Update) BaseObjects() []object.Info { panic("unimplemented") }

// ReusedObjects returns the distinct file contents of the target that no bundle yields.
func (u *Update) ReusedObjects() []object.Info { panic("unimplemented") }

// OpenBundleFunc opens the bundle with the given zero-based index. Reads may block until bytes arrive, but
// must return when ctx is cancelled. It is called concurrently for a few bundles, the earliest first.
type OpenBundleFunc func(ctx context.Context, index int) (io.ReadCloser, error)

// Apply decodes the bundles as they arrive, puts their files into sink, checks the root digest and then puts
// the manifest's pages into sink. It does not check that ReusedObjects exist. It may be called again after an error.
func (u *Update) Apply(ctx context.Context, openBundle OpenBundleFunc, source object.Source, sink object.Sink) (*manifest.Manifest, error) {
	panic("unimplemented")
}
