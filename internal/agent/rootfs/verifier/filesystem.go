package verifier

import (
	"context"
	"encoding/hex"
	"log/slog"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// absentNode makes the kernel cache that a name is absent.
	absentNode  = 0
	objectsNode = fuse.FUSE_ROOT_ID + 1
	// firstShardNode plus the first byte of a digest is the node of its directory.
	firstShardNode = objectsNode + 1
	cacheTimeout   = 100 * 365 * 24 * time.Hour
)

// The kernel caches lookups, so a mount that another container will use needs a probe: the lookup of a name with ProbePrefix in its
// root directory. That fails with ErrProbePassed if all objects that earlier lookups have found are still intact.
const (
	ProbePrefix    = ".wisp-verifier-probe-"
	ErrProbePassed = unix.EALREADY
)

// filesystem has the store's directories, which all appear to be empty.
type filesystem struct {
	fuse.RawFileSystem
	objects *store.AccessVerifier
	startup *startupSet
}

func newFilesystem(objects *store.AccessVerifier, startup *startupSet) *filesystem {
	return &filesystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), objects: objects, startup: startup}
}

// Lookup ignores interruptions, because programs do not expect EINTR from open or stat.
func (f *filesystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, entry *fuse.EntryOut) fuse.Status {
	decoded, _ := hex.DecodeString(name) // Another name has another length.
	switch parent := header.NodeId; {
	case parent == fuse.FUSE_ROOT_ID && name == store.ObjectDirectoryName:
		entry.NodeId = objectsNode
	case parent == fuse.FUSE_ROOT_ID && strings.HasPrefix(name, ProbePrefix):
		if f.objects.AreAcceptedObjectsIntact(context.Background()) {
			return fuse.Status(ErrProbePassed)
		}
		return fuse.EIO
	case parent == fuse.FUSE_ROOT_ID:
		entry.NodeId = absentNode
	case parent == objectsNode && len(decoded) == 1:
		entry.NodeId = firstShardNode + uint64(decoded[0])
	case parent >= firstShardNode && len(decoded) == len(object.Digest{}):
		return f.lookUpObject(object.Digest(decoded))
	default:
		return fuse.EIO
	}
	entry.Attr = describeDirectory(entry.NodeId)
	entry.SetEntryTimeout(cacheTimeout)
	entry.SetAttrTimeout(cacheTimeout)
	return fuse.OK
}

// lookUpObject returns ENOENT, which the kernel does not cache, for an intact object and for no other.
func (f *filesystem) lookUpObject(digest object.Digest) fuse.Status {
	f.startup.addAccess(digest)
	if err := f.objects.WaitForObject(context.Background(), digest); err != nil {
		slog.Warn("refusing the access to a damaged file", "error", err)
		return fuse.EIO
	}
	return fuse.ENOENT
}

func describeDirectory(node uint64) fuse.Attr {
	return fuse.Attr{Ino: node, Mode: unix.S_IFDIR | 0o755, Nlink: 1}
}

func (f *filesystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, output *fuse.AttrOut) fuse.Status {
	output.Attr = describeDirectory(input.NodeId)
	output.SetTimeout(cacheTimeout)
	return fuse.OK
}

func (f *filesystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, output *fuse.StatfsOut) fuse.Status {
	output.NameLen = unix.NAME_MAX // overlayfs takes ENAMETOOLONG for an absent name.
	return fuse.OK
}

func (f *filesystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.OK
}

func (f *filesystem) ReadDir(<-chan struct{}, *fuse.ReadIn, *fuse.DirEntryList) fuse.Status {
	return fuse.OK
}
