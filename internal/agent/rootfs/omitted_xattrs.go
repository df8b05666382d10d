package rootfs

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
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

// reportOmittedXattrs warns if the tree at mountPoint lacks one of probes. Stored layers are reused, so the warning of
// applyXattrs does not accompany a start.
func reportOmittedXattrs(mountPoint string, probes []xattrProbe) {
	var omitted []xattrProbe
	for _, probe := range probes {
		_, err := unix.Lgetxattr(filepath.Join(mountPoint, probe.path), probe.name, nil)
		if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
			omitted = append(omitted, probe)
		}
	}
	if len(omitted) > 0 {
		slog.Warn("the image starts without xattrs that the filesystem cannot store; ext4 needs the ea_inode feature for large ones",
			"first_path", omitted[0].path, "first_name", omitted[0].name, "min_count", len(omitted))
	}
}
