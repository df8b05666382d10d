package ociimage

import (
	"archive/tar"
	"cmp"
	"path"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	accessACLName  = "system.posix_acl_access"
	defaultACLName = "system.posix_acl_default"
	// emptyACL has a version and no entry. Setting it removes a file's ACL.
	emptyACL = "\x02\x00\x00\x00"
)

func isEmptyACL(name, value string) bool {
	return value == emptyACL && (name == accessACLName || name == defaultACLName)
}

// DefaultACLs is the set of the directories of a layer that have a default ACL.
type DefaultACLs map[string]bool

// FindDefaultACLs returns those among entries.
func FindDefaultACLs(entries []manifest.Entry) DefaultACLs {
	directories := DefaultACLs{}
	for index := range entries {
		for _, xattr := range entries[index].Xattrs {
			if xattr.Name == defaultACLName {
				directories[entries[index].Path] = true
			}
		}
	}
	return directories
}

// FormatHeader is FormatHeader for an entry that follows its directory in a layer. Unpacking creates it below that
// directory's default ACL, so the header removes each inherited ACL that entry does not replace.
func (d DefaultACLs) FormatHeader(entry *manifest.Entry) (*tar.Header, error) {
	header, err := FormatHeader(entry)
	if err != nil || !d[path.Dir(entry.Path)] || entry.Path == manifest.RootPath {
		return header, err
	}
	for _, name := range []string{accessACLName, defaultACLName} {
		if key := xattrRecordPrefix + name; IsPortableXattr(name, entry.Type) {
			header.PAXRecords[key] = cmp.Or(header.PAXRecords[key], emptyACL)
		}
	}
	return header, nil
}
