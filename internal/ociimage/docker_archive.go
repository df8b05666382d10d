package ociimage

import (
	"bufio"
	"context"
	"io"
	"io/fs"
	"regexp"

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

func resolveDockerArchive(_ context.Context, files fs.FS, tag string) ([]Image, error) {
	var candidates []dockerArchiveImage
	if _, err := readFileDocument(files, "manifest.json", object.Digest{}, &candidates); err != nil {
		return nil, err
	}
	candidates, err := selectByTag(candidates, tag, func(candidate dockerArchiveImage) []string { return candidate.RepoTags })
	if err != nil {
		return nil, err
	}
	var images []Image
	for _, candidate := range candidates {
		var config imageConfig
		rawConfig, err := readFileDocument(files, candidate.Config, parseDigestName(candidate.Config), &config)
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
	return images, nil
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
