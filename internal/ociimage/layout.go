package ociimage

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/object"
)

// layout is the BlobStore of an OCI image layout.
type layout struct {
	files fs.FS
	// mayBeAbsent is as in indexWalker.
	mayBeAbsent func(platform string) bool
}

func (layout) IsRemote() bool { return false }

func (l layout) OpenBlob(_ context.Context, descriptor v1.Descriptor) (io.ReadCloser, error) {
	name := path.Join(v1.ImageBlobsDir, "sha256", descriptor.Digest.Encoded())
	info, err := fs.Stat(l.files, name)
	if err != nil {
		return nil, err
	}
	if info.Size() != descriptor.Size {
		return nil, newInvalidError("truncated or corrupt blob: expected size %d, actual size %d", descriptor.Size, info.Size())
	}
	return l.files.Open(name)
}

// resolveLayout returns the images of tag, which may be empty if the layout has at most one.
func resolveLayout(ctx context.Context, source layout, tag string) ([]Image, error) {
	var index v1.Index
	if _, err := readFileDocument(source.files, v1.ImageIndexFile, object.Digest{}, &index); err != nil {
		return nil, err
	}
	descriptors, err := selectByTag(index.Manifests, tag, func(descriptor v1.Descriptor) []string {
		if name := descriptor.Annotations[v1.AnnotationRefName]; name != "" {
			return []string{name}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return source.resolveDescriptors(ctx, descriptors)
}

// resolveDescriptors returns the images of descriptors, which must all have the same tag or none. A tool that moves
// a tag leaves the previous image in the index without one, and it must not become a platform of the new image.
func (l layout) resolveDescriptors(ctx context.Context, descriptors []v1.Descriptor) (images []Image, err error) {
	var previousTag string
	for _, descriptor := range descriptors {
		if !IsManifest(descriptor) {
			continue
		}
		resolved, err := indexWalker{store: l, mayBeAbsent: l.mayBeAbsent}.resolveImages(ctx, descriptor)
		switch tag := descriptor.Annotations[v1.AnnotationRefName]; {
		case err != nil:
			return nil, err
		case len(resolved) == 0:
		case len(images) > 0 && tag != previousTag:
			return nil, fmt.Errorf("the source has tagged and untagged images: append %q", ":"+cmp.Or(tag, previousTag))
		default:
			images, previousTag = append(images, resolved...), tag
		}
	}
	return images, nil
}

// selectByTag returns the candidates that have tag. An empty tag selects all of them unless their tags differ.
func selectByTag[Candidate any](candidates []Candidate, tag string, getTags func(Candidate) []string) ([]Candidate, error) {
	var selected []Candidate
	var available []string
	for _, candidate := range candidates {
		available = append(available, getTags(candidate)...)
		if tag == "" || slices.Contains(getTags(candidate), tag) {
			selected = append(selected, candidate)
		}
	}
	slices.Sort(available)
	available = slices.Compact(available)
	switch {
	case len(selected) == 0:
		return nil, fmt.Errorf("tag %q not found: the source has tags %q", tag, available)
	case tag == "" && len(selected) > 1 && len(available) > 1:
		return nil, fmt.Errorf("the source has several images: append a colon and one of the tags %q", available)
	}
	return selected, nil
}

// readFileDocument is readDocument for a file, which must have expectedDigest unless that is zero.
func readFileDocument(files fs.FS, name string, expectedDigest object.Digest, document any) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, err := readDocument(newBlobVerifier(file, object.Info{Digest: expectedDigest, Size: info.Size()}), document)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}
