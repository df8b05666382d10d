package ociimage

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// PortableXattrsSize is the space for the xattrs of one file that ext4, the most limited filesystem, always has.
const PortableXattrsSize = 3700

// xattrOverhead is the space that ext4 needs for an xattr in addition to its name and value.
const xattrOverhead = 24

// MeasureXattrs returns the part of PortableXattrsSize that xattrs occupy.
func MeasureXattrs(xattrs []manifest.Xattr) (size int) {
	for _, xattr := range xattrs {
		size += xattrOverhead + len(xattr.Name) + len(xattr.Value)
	}
	return size
}

// HasLargeXattrs reports whether a robot's filesystem may be unable to store the xattrs of entry.
func HasLargeXattrs(entry *manifest.Entry) bool {
	return MeasureXattrs(entry.Xattrs) > PortableXattrsSize
}

// CheckXattrSizes refuses an image that would start without some of its xattrs on a robot with ext4.
func CheckXattrSizes(image *manifest.Manifest) error {
	for index := range image.Entries {
		if entry := &image.Entries[index]; HasLargeXattrs(entry) {
			return fmt.Errorf(`the xattrs of %q need %d bytes, and robots with ext4 may omit what exceeds %d: remove them, or use "wisp push --allow-large-xattrs"`,
				entry.Path, MeasureXattrs(entry.Xattrs), PortableXattrsSize)
		}
	}
	return nil
}
