package dockerimport

import (
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// recordOmittedXattrs records for the robot's status what omitOversizedXattrs removes from entries, which are all those of
// the manifest root.
func (i *Importer) recordOmittedXattrs(root object.Digest, location storage, entries []manifest.Entry) {
	var omission store.XattrOmission
	for index := range entries {
		entry := &entries[index]
		if !ociimage.HasLargeXattrs(entry) {
			continue
		}
		kept := rootfs.SelectStorableXattrs(location.getImageDirectory(), entry)
		for _, xattr := range entry.Xattrs {
			if ociimage.IsPortableXattr(xattr.Name, entry.Type) && !slices.Contains(kept, xattr) {
				omission.AddXattr(entry.Path, xattr.Name)
			}
		}
	}
	i.config.Store.RecordXattrOmission(root, filepath.Base(i.config.Directory), omission)
}
