package ociimage

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// siteDataLabel gives equal files of two sites different digests, so that neither digest reveals the other site's content.
const siteDataLabel = "wisp.site-data"

// filesLayer is a directory of data. Its listing depends only on names, content and executable bits, so that every checkout of
// the same files has the same version.
type filesLayer struct{ directoryLayer }

func openFiles(directory string, options SourceOptions) (*Source, error) {
	if options.Platform != "" {
		return nil, fmt.Errorf("files have no platform: omit the platform %q, or use rootfs:DIRECTORY", options.Platform)
	}
	// The trailing separator makes the call fail for anything but a directory.
	directory, err := filepath.EvalSymlinks(directory + string(filepath.Separator))
	if err != nil {
		return nil, err
	}
	image := v1.Image{Platform: v1.Platform{OS: manifest.AnyArchitecture, Architecture: manifest.AnyArchitecture}, RootFS: v1.RootFS{Type: "layers", DiffIDs: []digest.Digest{}}}
	if options.DataRepository != "" {
		image.Config.Labels = map[string]string{siteDataLabel: options.DataRepository}
	}
	config, err := json.Marshal(image)
	return &Source{Images: []Image{{manifest.AnyPlatform, config, []Layer{filesLayer{directoryLayer(directory)}}}}}, err
}

func (f filesLayer) scanEntries(ctx context.Context, sink object.Sink, budget *metadataBudget, meter Meter) (*Listing, error) {
	listing, err := f.directoryLayer.scanEntries(ctx, sink, budget, meter)
	if err != nil {
		return nil, err
	}
	entries := map[string]manifest.Entry{}
	for index, change := range listing.Changes {
		entry := change.Entry
		if change.Operation == OperationLink {
			entry = entries[change.Entry.LinkTarget]
			entry.Path = change.Entry.Path
		}
		if entry, err = NormalizeDataEntry(entry); err != nil {
			return nil, err
		}
		entries[entry.Path], listing.Changes[index] = entry, Change{OperationCreate, entry}
	}
	return listing, nil
}

// NormalizeDataEntry returns entry without its owner, xattrs, time and hardlinks, and readable by all. It refuses a special file,
// and a symlink that may leave the tree.
func NormalizeDataEntry(entry manifest.Entry) (manifest.Entry, error) {
	normalized := manifest.Entry{Path: entry.Path, Type: entry.Type, Size: entry.Size, Digest: entry.Digest, LinkTarget: entry.LinkTarget, Mode: 0o755, ModTime: time.Unix(0, 0).UTC()}
	switch entry.Type {
	case manifest.TypeDirectory:
	case manifest.TypeRegular:
		if entry.Mode&0o100 == 0 {
			normalized.Mode = 0o644
		}
	case manifest.TypeSymlink:
		if normalized.Mode = 0o777; !isLocalSymlink(entry) {
			return entry, newInvalidError(`symlink %q points to %q, expected a relative path inside the directory, with ".." only at its start`, entry.Path, entry.LinkTarget)
		}
	default:
		return entry, newInvalidError("file %q is a device or a FIFO, expected a regular file, a directory or a symlink", entry.Path)
	}
	return normalized, nil
}

// isLocalSymlink refuses ".." after a name, which may be another symlink: the kernel would then take the parent of its target.
func isLocalSymlink(entry manifest.Entry) bool {
	components := strings.Split(entry.LinkTarget, "/")
	firstName := slices.IndexFunc(components, func(component string) bool { return component != ".." && component != "." && component != "" })
	if firstName >= 0 && slices.Contains(components[firstName:], "..") {
		return false
	}
	return !path.IsAbs(entry.LinkTarget) && filepath.IsLocal(path.Join(path.Dir(entry.Path), entry.LinkTarget))
}
