package corpus

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	applicationDirectory   = "opt/robot"
	debianPackageDirectory = "./usr/lib/python3/dist-packages/"
)

type applicationFile struct {
	content []byte
	modTime time.Time
}

// image is the content of one build.
type image struct {
	basePackages  []debianPackage
	addedPackages []debianPackage
	// files are relative to applicationDirectory. Each top-level directory becomes a layer.
	files map[string]applicationFile
	// rebuildTime replaces every earlier mtime.
	rebuildTime time.Time
	// packageDirectory replaces debianPackageDirectory.
	packageDirectory string
	// generatedLayers follow all other layers.
	generatedLayers []layer
}

// layer is a tar stream and a key that determines its content.
type layer struct {
	key   string
	write func(context.Context, *tar.Writer) error
}

func (i image) listLayers(baseLayerCount int) []layer {
	var layers []layer
	for packages := range slices.Chunk(i.basePackages, len(i.basePackages)/baseLayerCount+1) {
		layers = append(layers, i.newPackageLayer(packages))
	}
	if len(i.addedPackages) > 0 {
		layers = append(layers, i.newPackageLayer(i.addedPackages))
	}
	namesByDirectory := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(i.files)) {
		directory, _, _ := strings.Cut(name, "/")
		namesByDirectory[directory] = append(namesByDirectory[directory], name)
	}
	for _, directory := range slices.Sorted(maps.Keys(namesByDirectory)) {
		layers = append(layers, i.newApplicationLayer(namesByDirectory[directory]))
	}
	return append(layers, i.generatedLayers...)
}

func (i image) newPackageLayer(packages []debianPackage) layer {
	return layer{fmt.Sprint(packages, i.rebuildTime, i.packageDirectory), func(ctx context.Context, archive *tar.Writer) error {
		writeEntry := i.newEntryWriter(archive)
		for _, current := range packages {
			if err := current.visitFiles(ctx, writeEntry); err != nil {
				return err
			}
		}
		return nil
	}}
}

func (i image) newApplicationLayer(names []string) layer {
	key := i.rebuildTime.String()
	for _, name := range names {
		key += fmt.Sprint(name, digest.FromBytes(i.files[name].content), i.files[name].modTime)
	}
	return layer{key, func(_ context.Context, archive *tar.Writer) (err error) {
		writeEntry := i.newEntryWriter(archive)
		for _, name := range names {
			file, fullName, directory := i.files[name], path.Join(applicationDirectory, name), ""
			for component := range strings.SplitSeq(path.Dir(fullName), "/") {
				directory += component + "/"
				err = errors.Join(err, writeEntry(&tar.Header{Typeflag: tar.TypeDir, Name: directory, Mode: 0o755, ModTime: firstBuildTime}, strings.NewReader("")))
			}
			header := &tar.Header{Typeflag: tar.TypeReg, Name: fullName, Mode: 0o755, Size: int64(len(file.content)), ModTime: file.modTime}
			err = errors.Join(err, writeEntry(header, strings.NewReader(string(file.content))))
		}
		return err
	}}
}

// newEntryWriter returns a function that applies the image's rename and rebuild time, and skips repeated paths.
func (i image) newEntryWriter(archive *tar.Writer) func(*tar.Header, io.Reader) error {
	isWritten := map[string]bool{}
	return func(header *tar.Header, content io.Reader) error {
		if isWritten[path.Clean(header.Name)] {
			return nil
		}
		isWritten[path.Clean(header.Name)] = true
		header.Name = strings.Replace(header.Name, debianPackageDirectory, i.packageDirectory, 1)
		if header.Typeflag == tar.TypeLink {
			header.Linkname = strings.Replace(header.Linkname, debianPackageDirectory, i.packageDirectory, 1)
		}
		if header.Format = tar.FormatUnknown; header.ModTime.Before(i.rebuildTime) {
			header.ModTime = i.rebuildTime
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		_, err := io.Copy(archive, content)
		return err
	}
}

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
