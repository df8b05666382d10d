package rootfs

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs/stubimage"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// mountsRuntime stands for all that start from the layers: "wisp mount", "wisp run" and the snapshotter.
const mountsRuntime = "mounts"

// listOmittedXattrs returns the names of the xattrs of entry that kept lacks, except those that no mount has on any filesystem.
func listOmittedXattrs(entry *manifest.Entry, kept []manifest.Xattr) (names []string) {
	for _, xattr := range entry.Xattrs {
		if entry.Path != manifest.RootPath && ociimage.IsPortableXattr(xattr.Name, entry.Type) && !slices.Contains(kept, xattr) {
			names = append(names, xattr.Name)
		}
	}
	return names
}

// omitsXattrs reports whether a stub image lacks a large or malformed xattr of entry.
func omitsXattrs(entry *manifest.Entry) bool {
	return len(listOmittedXattrs(entry, stubimage.SelectXattrs(entry))) > 0
}

func hasOmissions(layers []stubLayer) bool {
	return slices.ContainsFunc(layers, func(layer stubLayer) bool { return layer.record.OmitsXattrs })
}

// xattrProbe names an xattr of an image that a mount may lack.
type xattrProbe struct{ path, name string }

// listXattrProbes returns every xattr of the entries for which omitsXattrs holds, and of the other entries the first of each
// kind that a filesystem may not support. Reading all xattrs would slow the start of an image that has one on each file.
func listXattrProbes(entries []manifest.Entry) (probes []xattrProbe) {
	isKindListed := map[string]bool{}
	for index := range entries {
		entry := &entries[index]
		isIncomplete := omitsXattrs(entry)
		for _, name := range listOmittedXattrs(entry, nil) {
			kind, _, _ := strings.Cut(name, ".")
			if isIncomplete || !isKindListed[kind] {
				probes = append(probes, xattrProbe{entry.Path, name})
				isKindListed[kind] = true
			}
		}
	}
	return probes
}

// findOmission describes those of probes that the tree at mountPoint lacks.
func findOmission(probes []xattrProbe, mountPoint string) (omission store.XattrOmission) {
	for _, probe := range probes {
		_, err := unix.Lgetxattr(filepath.Join(mountPoint, probe.path), probe.name, nil)
		if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
			omission.AddXattr(probe.path, probe.name)
		}
	}
	return omission
}

// reportOmittedXattrs warns if the tree at mountPoint lacks an xattr. It clears no record, because a read-only mount may
// have what a writable one omits.
func (i *instance) reportOmittedXattrs(mountPoint string) {
	if omission := findOmission(i.source.xattrProbes, mountPoint); !omission.IsZero() {
		slog.Warn("the image starts without xattrs that the filesystem cannot store; ext4 needs the ea_inode feature for large ones",
			"first_path", omission.FirstPath, "first_name", omission.FirstName, "min_count", omission.MinCount)
		i.manager.store.RecordXattrOmission(i.image.Manifest, mountsRuntime, omission)
	}
}

// recordOmittedXattrs records what the writable mounts of layers omit, so that the robot's status has it before the first start.
func (m *Manager) recordOmittedXattrs(ctx context.Context, layers layerStack, request layerRequest) {
	var omission store.XattrOmission
	if hasOmissions(layers.listStubLayers()) {
		image, err := manifest.Loader{Source: request.source}.Load(ctx, request.root)
		if err != nil {
			return // The image cannot start, and its repair prepares it again.
		}
		for index := range image.Entries {
			entry := &image.Entries[index]
			kept := stubimage.SelectXattrs(entry)
			if ociimage.HasLargeXattrs(entry) {
				kept = SelectStorableXattrs(layers[0].lock.Name(), entry)
			}
			for _, name := range listOmittedXattrs(entry, kept) {
				omission.AddXattr(entry.Path, name)
			}
		}
	}
	m.store.RecordXattrOmission(request.root, mountsRuntime, omission)
}
