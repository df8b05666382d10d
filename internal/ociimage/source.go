package ociimage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// Source is an opened image source.
type Source struct {
	// Images has one image for each platform, and at least one.
	Images []Image
	closer io.Closer
}

// Close releases the source. Its layers are then unreadable.
func (s *Source) Close() error {
	if s.closer == nil {
		return nil
	}
	return s.closer.Close()
}

// SourceOptions configures OpenWithOptions.
type SourceOptions struct {
	// Platform, unless empty, selects images. For rootfs it states the platform, which is otherwise this machine's.
	Platform string
	// AllowsPlainHTTP lets a docker:// source be read without TLS from hosts other than loopback. It is off because the network
	// can then replace the image; use it for a source on a trusted network. See journal/bugs/remote-source-falls-back-to-plain-http.md.
	AllowsPlainHTTP bool
	// DataRepository, unless empty, is the repository of site data to which a source of files is pushed.
	DataRepository string
}

// Open is OpenWithOptions with only SourceOptions.Platform.
func Open(ctx context.Context, location, platform string) (*Source, error) {
	return OpenWithOptions(ctx, location, SourceOptions{Platform: platform})
}

// OpenWithOptions reads the manifests and configs of location, which is one of
//
//	oci:DIRECTORY[:TAG]
//	oci-archive:FILE[:TAG]
//	docker-archive:FILE[:REPOSITORY:TAG]
//	docker://REFERENCE
//	docker-daemon:REFERENCE, containerd:REFERENCE or containers-storage:REFERENCE
//	rootfs:DIRECTORY or files:DIRECTORY
func OpenWithOptions(ctx context.Context, location string, options SourceOptions) (*Source, error) {
	source, err := openTransport(ctx, location, options)
	if err == nil {
		if err = source.selectPlatform(options.Platform); err == nil {
			err = checkLocalLayers(ctx, source.Images)
		}
		if err == nil {
			return source, nil
		}
		source.Close()
	}
	return nil, fmt.Errorf("open source %s: %w", location, err)
}

// resolver returns the images of tag, which may be empty.
type resolver func(ctx context.Context, files fs.FS, tag string) ([]Image, error)

// newLayoutResolver returns the resolver of OCI layouts that have at least the blobs which platform selects.
func newLayoutResolver(platform string) resolver {
	return func(ctx context.Context, files fs.FS, tag string) ([]Image, error) {
		return resolveLayout(ctx, layout{files, func(candidate string) bool { return !isPlatformSelected(candidate, platform) }}, tag)
	}
}

func openTransport(ctx context.Context, location string, options SourceOptions) (*Source, error) {
	platform := options.Platform
	resolveSelected := newLayoutResolver(platform)
	switch transport, name, _ := strings.Cut(location, ":"); {
	case name == "":
	case transport == "oci":
		directory, tag := splitTag(name)
		images, err := resolveSelected(ctx, os.DirFS(directory), tag)
		return &Source{Images: images}, err
	case transport == "oci-archive":
		return openArchiveSource(ctx, name, resolveSelected)
	case transport == "docker-archive":
		return openArchiveSource(ctx, name, resolveDockerArchive)
	case transport == "docker" && strings.HasPrefix(name, "//"):
		images, err := resolveRemote(ctx, name[len("//"):], options.AllowsPlainHTTP)
		return &Source{Images: images}, err
	case transport == "docker-daemon":
		return exportDockerImage(ctx, name)
	case transport == "containerd":
		return exportContainerdImage(ctx, name, platform)
	case transport == "containers-storage":
		return exportPodmanImage(ctx, name, platform)
	case transport == "rootfs":
		return openDirectory(name, platform)
	case transport == "files":
		return openFiles(name, options)
	}
	return nil, errors.New("expected oci:DIRECTORY:TAG, oci-archive:FILE, docker-archive:FILE, docker://REFERENCE, files:DIRECTORY or rootfs:DIRECTORY, " +
		"or docker-daemon:, containerd: or containers-storage: and a reference")
}

func openArchiveSource(ctx context.Context, name string, resolve resolver) (*Source, error) {
	filePath, tag := splitTag(name)
	files, err := openArchive(ctx, filePath)
	if err != nil {
		return nil, err
	}
	images, err := resolve(ctx, files, tag)
	if err != nil {
		files.Close()
		return nil, err
	}
	return &Source{images, files}, nil
}

// splitTag splits "PATH[:TAG]". Both parts may contain colons, so PATH is the longest prefix that exists.
func splitTag(name string) (filePath, tag string) {
	for filePath = name; ; {
		colonIndex := strings.LastIndexByte(filePath, ':')
		if _, err := os.Stat(filePath); err == nil || colonIndex <= 0 {
			return filePath, tag
		}
		filePath, tag = name[:colonIndex], name[colonIndex+1:]
	}
}

func isPlatformSelected(candidate, selection string) bool {
	return selection == "" || strings.HasPrefix(candidate+"/", selection+"/")
}

func (s *Source) selectPlatform(platform string) error {
	var available []string
	for _, image := range s.Images {
		if slices.Contains(available, image.Platform) {
			return fmt.Errorf("the source is ambiguous: it has several images for platform %s", image.Platform)
		}
		available = append(available, image.Platform)
	}
	s.Images = slices.DeleteFunc(s.Images, func(image Image) bool { return !isPlatformSelected(image.Platform, platform) })
	switch {
	case len(available) == 0:
		return newInvalidError("the source has no Linux container image")
	case len(s.Images) == 0:
		return fmt.Errorf("no image for platform %q: the source has %q", platform, available)
	}
	return nil
}

// checkLocalLayers finds a missing or truncated blob before any layer is scanned.
func checkLocalLayers(ctx context.Context, images []Image) error {
	for _, image := range images {
		for _, layer := range image.Layers {
			if blob, isBlob := layer.(*BlobLayer); isBlob && !blob.IsRemote {
				if err := blob.readBlob(ctx, discardProgress, func(io.Reader) error { return nil }); err != nil {
					return fmt.Errorf("open %w", blob.wrapError(err))
				}
			}
		}
	}
	return nil
}
