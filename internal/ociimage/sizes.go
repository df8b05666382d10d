package ociimage

import "github.com/wisp-registry/wisp/internal/object"

// ListLayerSizes returns the diff ID and blob size of each layer that is an archive.
func (i Image) ListLayerSizes() (sizes []object.Info) {
	for _, layer := range i.Layers {
		if archive, isArchive := layer.(*BlobLayer); isArchive {
			sizes = append(sizes, object.Info{Digest: archive.DiffID, Size: archive.Blob.Size})
		}
	}
	return sizes
}
