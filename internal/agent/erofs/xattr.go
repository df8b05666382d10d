package erofs

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	// xattrHeaderSize is the size of struct erofs_xattr_ibody_header.
	xattrHeaderSize = 12
	xattrAlignment  = 4
)

// xattrPrefixes is indexed by e_name_index. A prefix that does not end in "." is a whole name.
var xattrPrefixes = [...]string{
	1: "user.", 2: "system.posix_acl_access", 3: "system.posix_acl_default", 4: "trusted.", 6: "security.",
}

// SupportsXattr reports whether name is in a namespace of Linux's local filesystems.
func SupportsXattr(name string) bool {
	prefixIndex, _ := splitXattrName(name)
	return prefixIndex != 0
}

func splitXattrName(name string) (prefixIndex byte, suffix string) {
	for index, prefix := range xattrPrefixes {
		if suffix, found := strings.CutPrefix(name, prefix); found && strings.HasSuffix(prefix, ".") == (suffix != "") {
			return byte(index), suffix
		}
	}
	return 0, ""
}

func appendXattrs(record []byte, xattrs []manifest.Xattr) ([]byte, error) {
	if len(xattrs) == 0 {
		return record, nil
	}
	start := len(record)
	record = append(record, zeroBlock[:xattrHeaderSize]...)
	for _, xattr := range xattrs {
		prefixIndex, suffix := splitXattrName(xattr.Name)
		if prefixIndex == 0 {
			return nil, fmt.Errorf("xattr %q has an unsupported namespace", xattr.Name)
		}
		if len(xattr.Value) > math.MaxUint16 {
			return nil, fmt.Errorf("xattr %q has %d bytes; the limit is %d", xattr.Name, len(xattr.Value), math.MaxUint16)
		}
		record = append(record, byte(len(suffix)), prefixIndex)
		record = binary.LittleEndian.AppendUint16(record, uint16(len(xattr.Value)))
		record = appendPadding(append(append(record, suffix...), xattr.Value...), xattrAlignment)
	}
	if size := len(record) - start; computeXattrCountField(size) > math.MaxUint16 {
		return nil, fmt.Errorf("xattrs have %d bytes; the limit is 256 KiB", size)
	}
	return record, nil
}

// computeXattrCountField returns i_xattr_icount for encoded xattrs of the given size.
func computeXattrCountField(size int) int {
	if size == 0 {
		return 0
	}
	return (size-xattrHeaderSize)/xattrAlignment + 1
}
