package rootfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"slices"
)

// stubsDirectory is the temporary mount point of a tmpfs, which has the mount points of an instance's lower layers.
const stubsDirectory = "stubs"

// mountTree mounts the lower layers of the image, and then their overlay.
func (i *instance) mountTree(ctx context.Context, mountPoint string, options MountOptions) error {
	err := i.useTemporaryMount(stubsDirectory, mountTmpfs, func(parent string) error {
		stubs, err := i.mountStubs(ctx, parent)
		if err != nil {
			return err
		}
		stubs = slices.Concat(i.createAttributeLayer(ctx, parent, options), stubs)

		content := []string{i.manager.store.LayerDirectory()}
		if i.source.verifier != nil {
			directory, err := mountInNewDirectory(parent, i.source.verifier.MountOn)
			if err != nil {
				return err
			}
			content = slices.Insert(content, 0, directory)
		}

		var padding []string
		if options.IsLowerLayer || i.needsStackedOverlay(options) {
			if padding, err = mountPadding(parent, len(stubs)); err != nil {
				return err
			}
		}
		return i.mountOverlay(ctx, mountPoint, options, slices.Concat(stubs, content, padding))
	})
	if err == nil {
		i.reportOmittedXattrs(mountPoint)
	}
	return err
}

// mountStubs returns the directories of the stubs, topmost first. If it cannot mount the stub images, as on a host without loop
// devices, it creates each stub in parent.
func (i *instance) mountStubs(ctx context.Context, parent string) ([]string, error) {
	directories, imageErr := mountStubLayers(parent, i.source.layers)
	if imageErr == nil {
		return directories, nil
	}
	slog.Warn("creating each file's metadata in memory, which is slow", "cause", imageErr)

	image, err := loadTree(ctx, i.manager.store, i.image.Manifest)
	if err != nil {
		return nil, err
	}
	i.source.xattrProbes = listXattrProbes(image.Entries)
	directory, err := mountInNewDirectory(parent, mountTmpfs)
	if err == nil {
		err = writeStubs(ctx, directory, hideObjectDirectory(image.Entries))
	}
	if err != nil {
		return nil, errors.Join(imageErr, fmt.Errorf("write metadata to tmpfs (needs CONFIG_TMPFS_XATTR): %w", err))
	}
	return []string{directory}, nil
}

func mountStubLayers(parent string, layers []stubLayer) (directories []string, err error) {
	if len(layers) == 0 {
		return nil, errors.New("the image has no stub image")
	}
	for _, layer := range layers {
		directory, err := mountInNewDirectory(parent, layer.mountOn)
		if err != nil {
			return nil, err
		}
		directories = append(directories, directory)
	}
	return directories, nil
}

// mountPadding returns empty filesystems for an overlay that will be the lower layer of another. With xino, an overlay stores the
// index of a layer's filesystem in the highest bits of each inode number, as many as its number of filesystems needs, and the
// upper overlay needs two of those bits to be zero. The stubs have the indexes up to stubLayerCount.
func mountPadding(parent string, stubLayerCount int) (directories []string, err error) {
	filesystemCount := 2 << bits.Len(uint(stubLayerCount))
	for range filesystemCount - (stubLayerCount - 1) { // An attribute layer may be on the filesystem of the store.
		directory, err := mountInNewDirectory(parent, mountTmpfs)
		if err != nil {
			return nil, err
		}
		directories = append(directories, directory)
	}
	return directories, nil
}

func mountInNewDirectory(parent string, mount func(directory string) error) (string, error) {
	directory, err := os.MkdirTemp(parent, "")
	if err != nil {
		return "", err
	}
	return directory, mount(directory)
}
