package scenario

import (
	"fmt"
	"runtime"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/match"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
)

// copiedTag names the only image in a layout that copyImage writes.
const copiedTag = "image"

// openImage returns the image that tag names, for this machine's platform if tag names an index.
func openImage(layoutDirectory, tag string) (v1.Image, error) {
	index, err := layout.ImageIndexFromPath(layoutDirectory)
	if err != nil {
		return nil, fmt.Errorf("open OCI layout %s: %w", layoutDirectory, err)
	}
	image, err := findImage(index, match.Name(tag))
	if err != nil {
		return nil, fmt.Errorf("open tag %q of OCI layout %s: %w", tag, layoutDirectory, err)
	}
	return image, nil
}

func findImage(index v1.ImageIndex, isMatch match.Matcher) (v1.Image, error) {
	manifest, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	for _, descriptor := range manifest.Manifests {
		if !isMatch(descriptor) {
			continue
		}
		if !descriptor.MediaType.IsIndex() {
			return index.Image(descriptor.Digest)
		}
		child, err := index.ImageIndex(descriptor.Digest)
		if err != nil {
			return nil, err
		}
		return findImage(child, isNativePlatform)
	}
	return nil, fmt.Errorf("no such image for linux/%s", runtime.GOARCH)
}

func isNativePlatform(descriptor v1.Descriptor) bool {
	return descriptor.Platform == nil || descriptor.Platform.Satisfies(v1.Platform{OS: "linux", Architecture: runtime.GOARCH})
}

// copyImage writes the result of openImage to a new layout in outputDirectory, as copiedTag.
func copyImage(layoutDirectory, tag, outputDirectory string) (v1.Image, error) {
	image, err := openImage(layoutDirectory, tag)
	if err != nil {
		return nil, err
	}
	output, err := layout.Write(outputDirectory, empty.Index)
	if err != nil {
		return nil, err
	}
	return image, output.AppendImage(image, layout.WithAnnotations(map[string]string{ocispec.AnnotationRefName: copiedTag}))
}
