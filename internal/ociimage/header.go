package ociimage

import (
	"archive/tar"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	whiteoutPrefix    = ".wh."
	opaqueMarker      = ".wh..wh..opq"
	xattrRecordPrefix = "SCHILY.xattr."
)

var typeByFlag = map[byte]manifest.Type{
	tar.TypeReg:       manifest.TypeRegular,
	tar.TypeCont:      manifest.TypeRegular,
	tar.TypeGNUSparse: manifest.TypeRegular,
	tar.TypeDir:       manifest.TypeDirectory,
	tar.TypeSymlink:   manifest.TypeSymlink,
	tar.TypeChar:      manifest.TypeCharDevice,
	tar.TypeBlock:     manifest.TypeBlockDevice,
	tar.TypeFifo:      manifest.TypeFIFO,
}

// cleanPath returns name relative to the root.
func cleanPath(name string) string { return path.Clean(path.Clean("/" + name)[1:]) }

func escapesRoot(name string) bool {
	return strings.HasPrefix(path.Clean(strings.TrimLeft(name, "/"))+"/", "../")
}

// ParseHeader is parseChange for the export of a container, which is no layer.
func ParseHeader(header *tar.Header) (Change, error) { return parseChange(header) }

// parseChange converts the header of a layer member. The digest of a regular file remains zero.
func parseChange(header *tar.Header) (Change, error) {
	hasEscapingTarget := header.Typeflag == tar.TypeLink && escapesRoot(header.Linkname)
	if escapesRoot(header.Name) || hasEscapingTarget {
		return Change{}, newInvalidError("the path or hardlink target escapes the root directory")
	}
	memberPath := cleanPath(header.Name)
	directory, name := path.Split(memberPath)
	removedName, isWhiteout := strings.CutPrefix(name, whiteoutPrefix)
	switch {
	case name == opaqueMarker:
		return Change{OperationOpaque, manifest.Entry{Path: path.Clean(directory)}}, nil
	case isWhiteout && (removedName == "" || removedName == "." || removedName == ".."):
		return Change{}, newInvalidError("whiteout names no file")
	case isWhiteout:
		return Change{OperationWhiteout, manifest.Entry{Path: directory + removedName}}, nil
	case header.Typeflag == tar.TypeLink:
		asFile := *header
		asFile.Typeflag, asFile.Size = tar.TypeReg, 0
		entry, err := parseEntry(&asFile)
		entry.LinkTarget = cleanPath(header.Linkname)
		return Change{OperationLink, entry}, err
	}
	entry, err := parseEntry(header)
	return Change{OperationCreate, entry}, err
}

// parseEntry returns the inode that extracting header creates on Linux. It copies strings, because those of
// a header retain its whole PAX block.
func parseEntry(header *tar.Header) (manifest.Entry, error) {
	entry := manifest.Entry{
		Path: cleanPath(header.Name), Type: typeByFlag[header.Typeflag], Mode: uint32(header.Mode & 0o7777),
		UID: uint32(header.Uid), GID: uint32(header.Gid), ModTime: header.ModTime.UTC(),
	}
	for _, number := range []int64{int64(header.Uid), int64(header.Gid), header.Devmajor, header.Devminor} {
		if number < 0 || number > math.MaxUint32 {
			return entry, newInvalidError("owner or device number %d is not an unsigned 32-bit integer", number)
		}
	}
	switch entry.Type {
	case manifest.TypeRegular:
		entry.Size = header.Size
	case manifest.TypeSymlink:
		entry.Mode, entry.LinkTarget = 0o777, strings.Clone(header.Linkname)
	case manifest.TypeCharDevice, manifest.TypeBlockDevice:
		entry.DeviceMajor, entry.DeviceMinor = uint32(header.Devmajor), uint32(header.Devminor)
	case manifest.TypeDirectory, manifest.TypeFIFO:
	default:
		return entry, newInvalidError("unsupported tar type flag %q", header.Typeflag)
	}
	for key, value := range header.PAXRecords {
		// In PAX, an empty value deletes the record.
		if name, isXattr := strings.CutPrefix(key, xattrRecordPrefix); isXattr && value != "" && !isEmptyACL(name, value) && IsPortableXattr(name, entry.Type) {
			entry.Xattrs = append(entry.Xattrs, manifest.Xattr{Name: strings.Clone(name), Value: strings.Clone(value)})
		}
	}
	slices.SortFunc(entry.Xattrs, func(left, right manifest.Xattr) int { return strings.Compare(left.Name, right.Name) })
	return entry, nil
}

// IsPortableXattr reports whether Linux can set the xattr on a file of fileType, and it is not a label of the
// build host.
func IsPortableXattr(name string, fileType manifest.Type) bool {
	namespace, key, _ := strings.Cut(name, ".")
	if key == "" {
		return false
	}
	switch namespace {
	case "user":
		return fileType == manifest.TypeRegular || fileType == manifest.TypeDirectory
	case "security":
		return key != "selinux"
	case "system":
		isAccessACL := key == "posix_acl_access" && fileType != manifest.TypeSymlink
		isDefaultACL := key == "posix_acl_default" && fileType == manifest.TypeDirectory
		return isAccessACL || isDefaultACL
	case "trusted":
		return !strings.HasPrefix(key, "overlay.")
	}
	return false
}

// checkXattrName refuses a name that cannot be the key of a PAX record.
func checkXattrName(name string) error {
	if strings.Contains(name, "=") {
		return newInvalidError(`a layer cannot hold the xattr %q, because its name contains "=": remove or rename it, and push again`, name)
	}
	return nil
}

var flagByType = map[manifest.Type]byte{
	manifest.TypeRegular:     tar.TypeReg,
	manifest.TypeDirectory:   tar.TypeDir,
	manifest.TypeSymlink:     tar.TypeSymlink,
	manifest.TypeCharDevice:  tar.TypeChar,
	manifest.TypeBlockDevice: tar.TypeBlock,
	manifest.TypeFIFO:        tar.TypeFifo,
}

// FormatWhiteoutHeader returns the header of a layer member that removes entryPath.
func FormatWhiteoutHeader(entryPath string) *tar.Header {
	directory, name := path.Split(entryPath)
	return &tar.Header{Format: tar.FormatPAX, Typeflag: tar.TypeReg, Name: directory + whiteoutPrefix + name}
}

// FormatHeader returns the PAX header of a layer member that creates entry.
func FormatHeader(entry *manifest.Entry) (*tar.Header, error) {
	if strings.HasPrefix(path.Base(entry.Path), whiteoutPrefix) {
		return nil, fmt.Errorf("a name with the prefix %q is a whiteout in a layer", whiteoutPrefix)
	}
	header := &tar.Header{
		Format: tar.FormatPAX, Typeflag: flagByType[entry.Type], Name: entry.Path, Linkname: entry.LinkTarget, Size: entry.Size,
		Mode: int64(entry.Mode), Uid: int(entry.UID), Gid: int(entry.GID), ModTime: entry.ModTime,
		Devmajor: int64(entry.DeviceMajor), Devminor: int64(entry.DeviceMinor), PAXRecords: map[string]string{},
	}
	for _, xattr := range entry.Xattrs {
		if err := checkXattrName(xattr.Name); err != nil {
			return nil, err
		}
		header.PAXRecords[xattrRecordPrefix+xattr.Name] = xattr.Value
	}
	if entry.IsHardlink() {
		header.Typeflag, header.Linkname, header.Size = tar.TypeLink, entry.HardlinkGroup, 0
	} else if entry.Type == manifest.TypeDirectory {
		header.Name += "/"
	}
	return header, nil
}
