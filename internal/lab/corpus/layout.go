package corpus

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/klauspost/compress/gzip"
	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

type storedLayer struct {
	descriptor oci.Descriptor
	diffID     digest.Digest
}

// writeImage adds the current image to the OCI layout under tag.
func (g *generator) writeImage(ctx context.Context, tag, changeName string) error {
	layers := g.image.listLayers(g.profile.baseLayerCount)
	stored := make([]storedLayer, len(layers))
	if err := runInParallel(len(layers), func(index int) (err error) {
		if stored[index] = g.storedLayers[layers[index].key]; stored[index].diffID == "" {
			stored[index], err = g.writeLayer(ctx, layers[index])
		}
		return err
	}); err != nil {
		return err
	}
	config := oci.Image{
		Created:  &g.buildTime,
		Platform: oci.Platform{OS: "linux", Architecture: runtime.GOARCH},
		Config:   oci.ImageConfig{Env: []string{"PATH=/opt/robot/bin:/usr/bin:/bin"}, Cmd: []string{"/bin/busybox", "echo", tag}},
		RootFS:   oci.RootFS{Type: "layers"},
	}
	manifest := oci.Manifest{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: oci.MediaTypeImageManifest}
	for index, current := range stored {
		g.storedLayers[layers[index].key] = current
		config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, current.diffID)
		manifest.Layers = append(manifest.Layers, current.descriptor)
	}
	var err error
	if manifest.Config, err = g.writeJSONBlob(oci.MediaTypeImageConfig, config); err != nil {
		return err
	}
	descriptor, err := g.writeJSONBlob(oci.MediaTypeImageManifest, manifest)
	if err != nil {
		return err
	}
	descriptor.Annotations = map[string]string{oci.AnnotationRefName: tag, oci.AnnotationDescription: changeName}
	g.manifests = append(g.manifests, descriptor)
	return errors.Join(
		g.writeJSONFile(oci.ImageLayoutFile, oci.ImageLayout{Version: oci.ImageLayoutVersion}),
		g.writeJSONFile(oci.ImageIndexFile, oci.Index{Versioned: manifest.Versioned, Manifests: g.manifests}))
}

func (g *generator) writeLayer(ctx context.Context, current layer) (storedLayer, error) {
	digester := digest.Canonical.Digester()
	descriptor, err := g.writeBlob(oci.MediaTypeImageLayerGzip, func(output io.Writer) error {
		compressor := gzip.NewWriter(output)
		archive := tar.NewWriter(io.MultiWriter(compressor, digester.Hash()))
		return errors.Join(current.write(ctx, archive), archive.Close(), compressor.Close())
	})
	return storedLayer{descriptor, digester.Digest()}, err
}

func (g *generator) writeJSONBlob(mediaType string, value any) (oci.Descriptor, error) {
	return g.writeBlob(mediaType, func(output io.Writer) error { return json.NewEncoder(output).Encode(value) })
}

func (g *generator) writeBlob(mediaType string, write func(io.Writer) error) (oci.Descriptor, error) {
	directory := filepath.Join(g.options.OutputDirectory, "blobs", "sha256")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return oci.Descriptor{}, err
	}
	file, err := os.CreateTemp(directory, "temporary-")
	if err != nil {
		return oci.Descriptor{}, err
	}
	defer os.Remove(file.Name())
	hasher := object.NewHasher()
	if err := errors.Join(write(io.MultiWriter(file, hasher)), file.Chmod(0o644), file.Close()); err != nil {
		return oci.Descriptor{}, err
	}
	info := hasher.Info()
	descriptor := oci.Descriptor{MediaType: mediaType, Digest: digest.Digest(info.Digest.String()), Size: info.Size}
	return descriptor, os.Rename(file.Name(), filepath.Join(directory, info.Digest.Hex()))
}

func (g *generator) writeJSONFile(name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(g.options.OutputDirectory, name), content, 0o644)
}
