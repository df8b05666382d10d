package corpus

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/opencontainers/go-digest"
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
