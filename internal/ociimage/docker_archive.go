package ociimage

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"regexp"
	"slices"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/types"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/object"
)

// dockerArchiveImage is an element of the manifest.json that `docker save` writes. It names files, not digests.
type dockerArchiveImage struct {
	Config   string
	RepoTags []string
	Layers   []string
}

// digestNamePattern matches the member names that Docker, skopeo and crane derive from a blob's digest.
var digestNamePattern = regexp.MustCompile(`^(?:blobs/sha256/|sha256:)?([0-9a-f]{64})(?:\.json|\.tar\.gz)?$`)

// parseDigestName returns the digest that a member's name states, or zero.
func parseDigestName(name string) (digest object.Digest) {
	if match := digestNamePattern.FindStringSubmatch(name); match != nil {
		digest, _ = object.ParseDigest("sha256:" + match[1]) // The pattern admits only valid digests.
	}
	return digest
}

func resolveDockerArchive(ctx context.Context, files fs.FS, tag string) ([]Image, error) {
	var candidates []dockerArchiveImage
	if _, err := readFileDocument(files, "manifest.json", object.Digest{}, &candidates); err != nil {
		return nil, err
	}
	for _, candidate := range candidates {
		if index := slices.IndexFunc(candidate.RepoTags, func(existing string) bool { return isSameImageName(existing, tag) }); index >= 0 {
			tag = candidate.RepoTags[index]
		}
	}
	candidates, err := selectByTag(candidates, tag, func(candidate dockerArchiveImage) []string { return candidate.RepoTags })
	if err != nil {
		return nil, err
	}
	var images []Image
	for _, candidate := range candidates {
		var config imageConfig
		rawConfig, err := readFileDocument(files, candidate.Config, parseDigestName(candidate.Config), &config)
		if errors.Is(err, object.ErrCorrupt) {
			return nil, newInvalidError(`the config %.200q does not have the digest in its file name: if it was edited on purpose, `+
				`run "docker load" and "docker save" to write a consistent archive`, candidate.Config)
		}
		if err != nil {
			return nil, err
		}
		image, err := config.newImage(rawConfig, len(candidate.Layers), func(index int, layer *BlobLayer) error {
			return locateDockerLayer(files, candidate.Layers[index], layer)
		})
		if err != nil {
			return nil, err
		}
		images = append(images, image)
	}
	if len(images) > 1 {
		return images, nil
	}
	return addIndexedPlatforms(ctx, files, images[0], candidates[0].RepoTags)
}

// isSameImageName applies Docker's defaults, by which "app" is "docker.io/library/app:latest".
func isSameImageName(left, right string) bool {
	leftTag, leftErr := name.NewTag(left)
	rightTag, rightErr := name.NewTag(right)
	return leftErr == nil && rightErr == nil && leftTag.Name() == rightTag.Name()
}

// addIndexedPlatforms returns all platforms of the index that contains image, if the archive is also an OCI layout.
// manifest.json can name only one platform for a tag.
func addIndexedPlatforms(ctx context.Context, files fs.FS, image Image, tags []string) ([]Image, error) {
	var index v1.Index
	if _, err := readFileDocument(files, v1.ImageIndexFile, object.Digest{}, &index); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}

	for _, descriptor := range index.Manifests {
		imageName := descriptor.Annotations["io.containerd.image.name"]
		hasOtherName := imageName != "" && len(tags) > 0 && !slices.ContainsFunc(tags, func(tag string) bool { return isSameImageName(tag, imageName) })
		if !types.MediaType(descriptor.MediaType).IsIndex() || hasOtherName {
			continue
		}
		images, err := layout{files, func(string) bool { return true }}.resolveDescriptors(ctx, []v1.Descriptor{descriptor})
		if err != nil || slices.ContainsFunc(images, func(other Image) bool { return bytes.Equal(other.Config, image.Config) }) {
			return images, err
		}
	}
	return []Image{image}, nil
}

func locateDockerLayer(files fs.FS, name string, layer *BlobLayer) error {
	info, err := fs.Stat(files, name)
	if err != nil {
		return err
	}
	layer.Open = func(context.Context) (io.ReadCloser, error) { return files.Open(name) }
	layer.Blob = object.Info{Digest: layer.DiffID, Size: info.Size()}
	file, err := files.Open(name)
	if err != nil {
		return err
	}
	if detectDecompressor(bufio.NewReader(file)) != nil {
		layer.Blob.Digest = parseDigestName(name)
	}
	return file.Close()
}
