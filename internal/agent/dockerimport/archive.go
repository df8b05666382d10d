package dockerimport

import (
	"archive/tar"
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/opencontainers/image-spec/specs-go"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/flatimage"
)

const (
	tarBlockSize = 512
	bufferSize   = 1 << 20
	// indexSizeUnit gives index.json a constant size. containerd keeps the partial file of an interrupted load for a day,
	// under the member's name. That fails the next load of a member of equal size, but every load of a smaller one.
	indexSizeUnit = 16 << 10
)

// layerArchive generates the tar archive of one layer.
type layerArchive struct {
	entries     []manifest.Entry
	defaultACLs ociimage.DefaultACLs
	// salt gives each attempt another diff ID. An engine would reuse a layer of the same diff ID that a power loss
	// left with empty files.
	salt string
}

func newLayerArchive(entries []manifest.Entry, salt string) layerArchive {
	return layerArchive{entries, ociimage.FindDefaultACLs(entries), salt}
}

func (l layerArchive) formatHeader(entry *manifest.Entry) (*tar.Header, error) {
	if layerdiff.IsWhiteout(*entry) {
		return ociimage.FormatWhiteoutHeader(entry.Path), nil
	}
	if entry.Path == manifest.RootPath {
		return &tar.Header{Typeflag: tar.TypeDir, Name: "./", Mode: 0o755, ModTime: time.Unix(0, 0), PAXRecords: map[string]string{"comment": l.salt}}, nil
	}

	header, err := l.defaultACLs.FormatHeader(entry)
	if err != nil {
		return nil, fmt.Errorf("entry %q: %w", entry.Path, err)
	}
	return header, nil
}

// computeSize returns the size of the archive without reading any file.
func (l layerArchive) computeSize() (int64, error) {
	size := byteCounter(2 * tarBlockSize)
	for index := range l.entries {
		header, err := l.formatHeader(&l.entries[index])
		if err != nil {
			return 0, err
		}
		if err := tar.NewWriter(&size).WriteHeader(header); err != nil {
			return 0, fmt.Errorf("entry %q: %w", header.Name, err)
		}
		size += byteCounter(header.Size+tarBlockSize-1) &^ (tarBlockSize - 1)
	}
	return int64(size), nil
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// writeTo reads files sequentially, which makes a store verify them.
func (l layerArchive) writeTo(ctx context.Context, output io.Writer, files object.Source) error {
	archive, buffer := tar.NewWriter(output), make([]byte, bufferSize)
	for index := range l.entries {
		header, err := l.formatHeader(&l.entries[index])
		if err == nil {
			err = archive.WriteHeader(header)
		}
		if err != nil {
			return err
		}
		if header.Size == 0 {
			continue
		}

		content, err := files.OpenObject(ctx, l.entries[index].Digest)
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(archive, content, buffer)
		if err := errors.Join(err, content.Close()); err != nil {
			return err
		}
	}
	return archive.Close()
}

// imageArchive writes the format of "docker save". Each layer that the engine already has is an empty file, which the
// engine does not read. Docker's containerd store would record that file as the layer, so it gets an OCI layout that
// omits the blobs which it has.
type imageArchive struct {
	output     *bufio.Writer
	members    *tar.Writer
	layerPaths []string
	layers     []object.Info
	isLayout   bool
}

func newImageArchive(output io.Writer) *imageArchive {
	buffered := bufio.NewWriterSize(output, bufferSize)
	return &imageArchive{output: buffered, members: tar.NewWriter(buffered)}
}

// startLayer includes size in the member's name, for the reason at indexSizeUnit.
func (a *imageArchive) startLayer(size int64) error {
	name := fmt.Sprintf("layer-%d-%d.tar", len(a.layerPaths), size)
	a.layerPaths = append(a.layerPaths, name)
	return a.members.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: size})
}

// addExistingLayers selects the OCI layout if containerd has the blobs of layers.
func (a *imageArchive) addExistingLayers(layers []layerRecord, containerd ContainerdStore) error {
	if blobs, found := containerd.listLayerBlobs(layers); found {
		a.layers, a.isLayout = blobs, true
		return nil
	}
	for _, layer := range layers {
		a.layers = append(a.layers, object.Info{Digest: layer.DiffID})
		if err := a.startLayer(0); err != nil {
			return err
		}
	}
	return nil
}

// addLayer returns the diff ID of layer.
func (a *imageArchive) addLayer(ctx context.Context, layer layerArchive, files object.Source) (object.Digest, error) {
	size, err := layer.computeSize()
	if err == nil {
		err = a.startLayer(size)
	}
	if err != nil {
		return object.Digest{}, err
	}

	hasher := object.NewHasher()
	err = layer.writeTo(ctx, io.MultiWriter(hasher, a.members), files)
	a.layers = append(a.layers, hasher.Info())
	return hasher.Info().Digest, err
}

// finishImage ends the archive with the config and the name of its image.
func (a *imageArchive) finishImage(name, platform string, originalConfig []byte) error {
	image, err := flatimage.NewImage(platform, originalConfig, a.layers...)
	if err != nil {
		return err
	}
	if a.isLayout {
		image.Manifest.Platform = nil // Docker then reads it from the config, as for the other format.
		return a.finishLayout(name, image.Manifest.Descriptor, image.Config, image.Manifest)
	}
	configPath := image.Config.Digest.Encoded() + ".json"
	listing, err := json.Marshal([]map[string]any{{"Config": configPath, "RepoTags": []string{name}, "Layers": a.layerPaths}})
	if err != nil {
		return err
	}
	return a.finishArchive(map[string][]byte{configPath: image.Config.Content, "manifest.json": listing})
}

// finishLayout ends the archive with documents, and an index that gives name to descriptor.
// containerd identifies a blob by its content, whatever its path.
func (a *imageArchive) finishLayout(name string, descriptor v1.Descriptor, documents ...flatimage.Document) error {
	// The salt keeps containerd from reusing an equal index whose file a power loss has removed.
	index := v1.Index{Versioned: specs.Versioned{SchemaVersion: 2}, Annotations: map[string]string{"wisp.salt": rand.Text()}}
	descriptor.Annotations = map[string]string{"io.containerd.image.name": name}
	index.Manifests = []v1.Descriptor{descriptor}
	content, err := json.Marshal(index)
	if err != nil {
		return err
	}

	members := map[string][]byte{
		v1.ImageLayoutFile: []byte(`{"imageLayoutVersion": "` + v1.ImageLayoutVersion + `"}`),
		v1.ImageIndexFile:  append(content, strings.Repeat(" ", indexSizeUnit-len(content)%indexSizeUnit)...),
	}
	for _, document := range documents {
		members[document.Digest.Encoded()+".json"] = document.Content
	}
	return a.finishArchive(members)
}

func (a *imageArchive) finishArchive(members map[string][]byte) error {
	for name, content := range members {
		if err := a.members.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))}); err != nil {
			return err
		}
		if _, err := a.members.Write(content); err != nil {
			return err
		}
	}
	return errors.Join(a.members.Close(), a.output.Flush())
}
