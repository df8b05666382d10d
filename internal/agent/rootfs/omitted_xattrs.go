package rootfs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const (
	// allXattrsFile is an empty entry of a tree directory. It states that the tree, above those below it, omits no xattr.
	allXattrsFile = "all-xattrs"
	// mountsRuntime stands for all that start from the layers: "wisp mount", "wisp run" and the snapshotter.
	mountsRuntime = "mounts"
)

// xattrProbe names an xattr of an image that a mount may lack.
type xattrProbe struct{ path, name string }

// listXattrProbes returns every xattr of the entries with large ones, and of the other entries the first of each kind
// that a filesystem may not support. Reading all xattrs would slow the start of an image that has one on each file.
func listXattrProbes(entries []manifest.Entry) (probes []xattrProbe) {
	isKindListed := map[string]bool{}
	for index := range entries {
		entry := &entries[index]
		isLarge := ociimage.HasLargeXattrs(entry)
		for _, xattr := range entry.Xattrs {
			if entry.Path == manifest.RootPath || !ociimage.IsPortableXattr(xattr.Name, entry.Type) {
				continue // No mount has it, on any filesystem.
			}
			kind, _, _ := strings.Cut(xattr.Name, ".")
			if isLarge || !isKindListed[kind] {
				probes = append(probes, xattrProbe{entry.Path, xattr.Name})
				isKindListed[kind] = true
			}
		}
	}
	return probes
}

// findOmission describes those of probes that the layers in directories, topmost first, lack.
func findOmission(probes []xattrProbe, directories ...string) (omission store.XattrOmission) {
	for _, probe := range probes {
		var err error
		for _, directory := range directories {
			if _, err = unix.Lgetxattr(filepath.Join(directory, probe.path), probe.name, nil); !errors.Is(err, unix.ENOENT) {
				break
			}
		}
		if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
			omission.AddXattr(probe.path, probe.name)
		}
	}
	return omission
}

// reportOmittedXattrs warns if the tree at mountPoint lacks an xattr. Stored layers are reused, so the warning of applyXattrs
// does not accompany a start. It clears no record, because a read-only mount may have what a writable one omits.
func (i *instance) reportOmittedXattrs(mountPoint string) {
	if omission := findOmission(i.xattrProbes, mountPoint); !omission.IsZero() {
		slog.Warn("the image starts without xattrs that the filesystem cannot store; ext4 needs the ea_inode feature for large ones",
			"first_path", omission.FirstPath, "first_name", omission.FirstName, "min_count", omission.MinCount)
		i.manager.store.RecordXattrOmission(i.image.Manifest, mountsRuntime, omission)
	}
}

// recordOmittedXattrs records what the mounts of layers omit of the manifest root, so that the robot's status has it before the
// first start. It loads the manifest only if the top layer has no allXattrsFile.
func (m *Manager) recordOmittedXattrs(ctx context.Context, layers layerStack, root object.Digest) {
	var omission store.XattrOmission
	if !m.hasAllXattrs(layers[0].getName()) {
		image, err := manifest.Loader{Source: m.store}.Load(ctx, root)
		if err != nil {
			return // The image cannot start, and its repair prepares it again.
		}
		if omission = findOmission(listXattrProbes(image.Entries), layers.listStubDirectories()...); omission.IsZero() {
			layers[0].markAllXattrs()
		}
	}
	m.store.RecordXattrOmission(root, mountsRuntime, omission)
}

// checkNewTreeXattrs creates the allXattrsFile of a tree that was just written from entries, if that is known to be right.
func (m *Manager) checkNewTreeXattrs(created *tree, entries []manifest.Entry) {
	_, lowerName := parseTreeName(created.getName())
	if (lowerName == "" || m.hasAllXattrs(lowerName)) && findOmission(listXattrProbes(entries), created.getPath(stubsDirectory)).IsZero() {
		created.markAllXattrs()
	}
}

func (m *Manager) hasAllXattrs(treeName string) bool {
	_, err := os.Stat(filepath.Join(m.treesDirectory, treeName, allXattrsFile))
	return err == nil
}

func (t *tree) markAllXattrs() {
	_ = os.WriteFile(t.getPath(allXattrsFile), nil, 0o600) // Without it, recordOmittedXattrs only takes longer.
}
