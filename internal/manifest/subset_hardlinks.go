package manifest

import "slices"

// detachedGroupXattr holds the HardlinkGroup of an entry of a subset that has too little of the group to be valid. It
// sorts after other names. Selecting whole groups instead would chain most chunks of a tree with many hardlinks.
const detachedGroupXattr = "\xff"

// detachHardlinks applies detachedGroupXattr to the groups that lack their first entry, or have no other.
func detachHardlinks(entries []Entry) {
	groups := map[string][]*Entry{}
	for index := range entries {
		if entry := &entries[index]; entry.HardlinkGroup != "" {
			groups[entry.HardlinkGroup] = append(groups[entry.HardlinkGroup], entry)
		}
	}

	for name, group := range groups {
		if len(group) > 1 && group[0].Path == name {
			continue
		}
		for _, entry := range group {
			entry.HardlinkGroup, entry.Xattrs = "", append(slices.Clip(entry.Xattrs), Xattr{Name: detachedGroupXattr, Value: name})
		}
	}
}

// attachHardlinks returns a copy of entries as they were before detachHardlinks.
func attachHardlinks(entries []Entry) []Entry {
	entries = slices.Clone(entries)
	for index := range entries {
		entry := &entries[index]
		if last := len(entry.Xattrs) - 1; last >= 0 && entry.Xattrs[last].Name == detachedGroupXattr {
			entry.HardlinkGroup, entry.Xattrs = entry.Xattrs[last].Value, entry.Xattrs[:last]
		}
	}
	return entries
}
