package stubimage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const (
	xattrMagic           = 0xea020000
	xattrBlockHeaderSize = 32
	xattrEntryHeaderSize = 16
	// xattrBlockOverhead covers a block's header, its terminator, and an xattr of overlayfs.
	xattrBlockOverhead = 128
)

// The values of e_name_index.
const (
	userNamespace       = 1
	accessACLNamespace  = 2
	defaultACLNamespace = 3
	trustedNamespace    = 4
	securityNamespace   = 6
)

var namespaces = map[string]byte{"user": userNamespace, "trusted": trustedNamespace, "security": securityNamespace}

// attribute is an xattr as ext4 stores it.
type attribute struct {
	namespace   byte
	name, value string
}

var (
	metacopyAttribute = attribute{trustedNamespace, "overlay.metacopy", ""}
	opaqueAttribute   = attribute{trustedNamespace, "overlay.opaque", "y"}
)

// SelectXattrs returns the xattrs of entry that its stub has. It omits those that Linux would refuse as malformed, and those
// beyond ociimage.PortableXattrsSize, because overlayfs must be able to copy them all to a writable layer.
func SelectXattrs(entry *manifest.Entry) (kept []manifest.Xattr) {
	for _, xattr := range entry.Xattrs {
		candidates := append(kept, xattr) //nolint:gocritic // kept remains unless the xattr fits.
		if isWellFormed(xattr, entry.Type) && ociimage.MeasureXattrs(candidates) <= ociimage.PortableXattrsSize {
			kept = candidates
		}
	}
	return kept
}

func isWellFormed(xattr manifest.Xattr, fileType manifest.Type) bool {
	switch {
	case !ociimage.IsPortableXattr(xattr.Name, fileType):
		return false
	case xattr.Name == "security.capability":
		return isValidCapability([]byte(xattr.Value))
	case isACL(xattr):
		_, isValid := parseACL([]byte(xattr.Value))
		return isValid
	}
	return true
}

func isACL(xattr manifest.Xattr) bool { return strings.HasPrefix(xattr.Name, "system.") }

// isValidCapability accepts revisions 2 and 3, as setxattr does.
func isValidCapability(value []byte) bool {
	const revision2Size, revision3Size, effectiveFlag = 20, 24, 1
	if len(value) != revision2Size && len(value) != revision3Size {
		return false
	}
	revision := binary.LittleEndian.Uint32(value) &^ effectiveFlag
	if len(value) == revision2Size {
		return revision == 2<<24
	}
	return revision == 3<<24 && binary.LittleEndian.Uint32(value[revision2Size:]) != math.MaxUint32
}

func fitsSmallXattrBlock(entry *manifest.Entry) bool {
	return ociimage.MeasureXattrs(SelectXattrs(entry))+xattrBlockOverhead <= smallBlockSize
}

// listBlockAttributes returns all attributes of entry but its redirect. It fails rather than omit a valid ACL, which could grant access.
func listBlockAttributes(entry *manifest.Entry) (attributes []attribute, err error) {
	if entry.HasObject() {
		attributes = append(attributes, metacopyAttribute)
	}
	if entry.Path == store.ObjectDirectoryName && entry.Type == manifest.TypeDirectory {
		attributes = append(attributes, opaqueAttribute)
	}

	kept := SelectXattrs(entry)
	for _, xattr := range entry.Xattrs {
		if isACL(xattr) && isWellFormed(xattr, entry.Type) && !slices.Contains(kept, xattr) {
			return nil, fmt.Errorf("xattr %q of %d bytes does not fit in %d bytes", xattr.Name, len(xattr.Value), ociimage.PortableXattrsSize)
		}
	}
	for _, xattr := range kept {
		if isACL(xattr) {
			attributes = appendACL(attributes, xattr, entry.Mode)
			continue
		}
		prefix, name, _ := strings.Cut(xattr.Name, ".")
		attributes = append(attributes, attribute{namespaces[prefix], name, xattr.Value})
	}
	return attributes, nil
}

// formatAttributesKey returns a string that differs for different attributes.
func formatAttributesKey(attributes []attribute) string {
	if len(attributes) == 1 && attributes[0] == metacopyAttribute { // Almost every file has just that.
		return ""
	}
	return fmt.Sprintf("%q", attributes)
}

// encodeXattrBlock sorts attributes, because a lookup in a block stops at the first larger one.
func encodeXattrBlock(attributes []attribute, blockSize int) []byte {
	slices.SortFunc(attributes, func(left, right attribute) int {
		return cmp.Or(cmp.Compare(left.namespace, right.namespace), cmp.Compare(len(left.name), len(right.name)), cmp.Compare(left.name, right.name))
	})
	block := make([]byte, blockSize)
	put32(block[0:], xattrMagic)
	put32(block[4:], 1) // h_refcount
	put32(block[8:], 1) // h_blocks
	encodeAttributes(block, xattrBlockHeaderSize, attributes...)
	return block
}

func encodeInodeXattr(space []byte, stored attribute) {
	put32(space, xattrMagic)
	encodeAttributes(space[4:], 0, stored)
}

// encodeAttributes stores the names from entryOffset upward, and the values from the end of space downward.
func encodeAttributes(space []byte, entryOffset int, attributes ...attribute) {
	valueOffset := len(space)
	for _, current := range attributes {
		valueOffset -= roundUp(len(current.value), 4)
		copy(space[valueOffset:], current.value)

		record := space[entryOffset:]
		record[0], record[1] = byte(copy(record[xattrEntryHeaderSize:], current.name)), current.namespace
		if current.value != "" {
			put16(record[2:], uint16(valueOffset))
			put32(record[8:], uint32(len(current.value)))
		}
		entryOffset += roundUp(xattrEntryHeaderSize+len(current.name), 4)
	}
}
