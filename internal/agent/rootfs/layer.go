package rootfs

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/erofs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	overlayXattrPrefix = "trusted.overlay."
	userXattrPrefix    = "user."
)

func isUserXattr(xattr manifest.Xattr) bool { return strings.HasPrefix(xattr.Name, userXattrPrefix) }

// buildMetadataLayer returns the entries of the overlay layer above the store. Each file is a stub that
// redirects reads to its object. A whiteout hides the object directory, which redirects still reach; this
// needs no data-only layer (Linux 6.5).
func buildMetadataLayer(image *manifest.Manifest) []manifest.Entry {
	entries := make([]manifest.Entry, 0, len(image.Entries)+1)
	isObjectDirectoryHidden := false
	for _, entry := range image.Entries {
		if entry.Type == manifest.TypeCharDevice && entry.DeviceMajor == 0 && entry.DeviceMinor == 0 {
			slog.Warn("omitting a 0:0 character device, which overlayfs reserves for whiteouts", "path", entry.Path)
			continue
		}
		entry.Xattrs = selectXattrs(&entry)
		if entry.HasObject() {
			entry.Xattrs = append(entry.Xattrs,
				manifest.Xattr{Name: overlayXattrPrefix + "metacopy"},
				manifest.Xattr{Name: overlayXattrPrefix + "redirect", Value: "/" + store.FormatObjectPath(entry.Digest)})
		}
		if entry.Path == store.ObjectDirectoryName {
			isObjectDirectoryHidden = true
			if entry.Type == manifest.TypeDirectory {
				entry.Xattrs = append(entry.Xattrs, manifest.Xattr{Name: overlayXattrPrefix + "opaque", Value: "y"})
			}
		}
		entries = append(entries, entry)
	}
	if !isObjectDirectoryHidden {
		entries = append(entries, manifest.Entry{Path: store.ObjectDirectoryName, Type: manifest.TypeCharDevice})
	}
	return entries
}

// selectXattrs returns a copy of the xattrs that a root filesystem shows. It omits overlayfs instructions,
// SELinux labels, which are the host's policy, and xattrs that Linux cannot store.
func selectXattrs(entry *manifest.Entry) []manifest.Xattr {
	allowsUserXattrs := entry.Type == manifest.TypeRegular || entry.Type == manifest.TypeDirectory
	return slices.DeleteFunc(slices.Clone(entry.Xattrs), func(xattr manifest.Xattr) bool {
		return strings.HasPrefix(xattr.Name, overlayXattrPrefix) || xattr.Name == "security.selinux" ||
			!erofs.SupportsXattr(xattr.Name) || isUserXattr(xattr) && !allowsUserXattrs
	})
}
