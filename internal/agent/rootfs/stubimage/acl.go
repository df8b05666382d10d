package stubimage

import (
	"encoding/binary"
	"math"
	"regexp"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	// The xattr has another version than ext4's format, which omits the ID of an entry that names nobody.
	xattrACLVersion, diskACLVersion = 2, 1
	aclHeaderSize, aclEntrySize     = 4, 8
	// baseACLEntryCount is that of an ACL which the mode expresses.
	baseACLEntryCount = 3

	ownerTag, namedUserTag, groupTag, namedGroupTag, maskTag, otherTag = 0x01, 0x02, 0x04, 0x08, 0x10, 0x20
)

var (
	tagLetters = map[uint16]byte{ownerTag: 'u', namedUserTag: 'U', groupTag: 'g', namedGroupTag: 'G', maskTag: 'm', otherTag: 'o'}
	// validTagOrder matches the tagLetters of an ACL that Linux accepts.
	validTagOrder = regexp.MustCompile(`^(u(U*gG*m|g)o)?$`)
)

type aclEntry struct {
	tag, permissions uint16
	id               uint32
}

func (e aclEntry) isNamed() bool { return e.tag == namedUserTag || e.tag == namedGroupTag }

func parseACL(value []byte) (entries []aclEntry, isValid bool) {
	if len(value)%aclEntrySize != aclHeaderSize || binary.LittleEndian.Uint32(value) != xattrACLVersion {
		return nil, false
	}
	var letters []byte
	for record := range slices.Chunk(value[aclHeaderSize:], aclEntrySize) {
		entry := aclEntry{binary.LittleEndian.Uint16(record), binary.LittleEndian.Uint16(record[2:]), binary.LittleEndian.Uint32(record[4:])}
		if entry.permissions > 0o7 || (entry.isNamed() && entry.id == math.MaxUint32) {
			return nil, false
		}
		entries, letters = append(entries, entry), append(letters, tagLetters[entry.tag])
	}
	return entries, validTagOrder.Match(letters)
}

// appendACL appends what ext4 stores after setxattr of the valid ACL xattr, and chmod to mode.
func appendACL(attributes []attribute, xattr manifest.Xattr, mode uint32) []attribute {
	entries, _ := parseACL([]byte(xattr.Value))
	namespace := byte(defaultACLNamespace)
	if xattr.Name == "system.posix_acl_access" {
		if len(entries) <= baseACLEntryCount {
			return attributes
		}
		namespace = accessACLNamespace
		owner, mask, other := &entries[0], &entries[len(entries)-2], &entries[len(entries)-1]
		owner.permissions, mask.permissions, other.permissions = uint16(mode>>6&0o7), uint16(mode>>3&0o7), uint16(mode&0o7)
	}
	if len(entries) == 0 {
		return attributes
	}

	value := binary.LittleEndian.AppendUint32(nil, diskACLVersion)
	for _, entry := range entries {
		value = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(value, entry.tag), entry.permissions)
		if entry.isNamed() {
			value = binary.LittleEndian.AppendUint32(value, entry.id)
		}
	}
	return append(attributes, attribute{namespace, "", string(value)})
}
