package ociimage

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/pkg/xattr"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// directoryLayer is the path of a root filesystem. Names such as ".wh.x" are ordinary files in it. Sockets
// are skipped.
type directoryLayer string

func openDirectory(directory, platformName string) (*Source, error) {
	platform, err := parsePlatform(cmp.Or(platformName, "linux/"+runtime.GOARCH))
	if err != nil {
		return nil, err
	}
	// The trailing separator makes the call fail for anything but a directory.
	directory, err = filepath.EvalSymlinks(directory + string(filepath.Separator))
	if err != nil {
		return nil, err
	}
	config, err := json.Marshal(v1.Image{Platform: platform, RootFS: v1.RootFS{Type: "layers", DiffIDs: []digest.Digest{}}})
	if err != nil {
		return nil, err
	}
	return &Source{Images: []Image{{formatPlatform(platform), config, []Layer{directoryLayer(directory)}}}}, nil
}

func (directoryLayer) getKey() object.Digest { return object.Digest{} }

func (directoryLayer) getSize() int64 { return 0 }

func (directoryLayer) verifyContent(context.Context, Meter) error { return nil }

func (d directoryLayer) scanEntries(ctx context.Context, sink object.Sink, budget *metadataBudget, meter Meter) (*Listing, error) {
	listing, err := d.listChanges(ctx, budget)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(getConcurrency())
	for index := range listing.Changes {
		if entry := &listing.Changes[index].Entry; entry.Size > 0 {
			group.Go(func() error {
				return d.readFile(entry.Path, func(content io.Reader) error {
					info, err := sink.PutObject(ctx, meteredReader{ctx, io.LimitReader(content, entry.Size+1), meter})
					if err == nil && info.Size != entry.Size {
						return fmt.Errorf("size changed from %d bytes while the file was read", entry.Size)
					}
					entry.Digest = info.Digest
					return err
				})
			})
		}
	}
	return listing, group.Wait()
}

// listChanges returns the listing without file digests.
func (d directoryLayer) listChanges(ctx context.Context, budget *metadataBudget) (*Listing, error) {
	listing := &Listing{}
	pathByInode := map[[2]uint64]string{}
	return listing, filepath.Walk(string(d), func(filePath string, info fs.FileInfo, err error) error {
		if err := cmp.Or(err, ctx.Err()); err != nil || info.Mode().Type() == fs.ModeSocket {
			return err
		}
		entry, err := d.readEntry(filePath, info)
		if err != nil {
			return fmt.Errorf("file %q: %w", filePath, err)
		}
		change := Change{OperationCreate, entry}
		if status := info.Sys().(*syscall.Stat_t); !info.IsDir() && status.Nlink > 1 {
			key := [2]uint64{status.Dev, status.Ino}
			if target, found := pathByInode[key]; found {
				change = Change{OperationLink, manifest.Entry{Path: entry.Path, LinkTarget: target}}
			}
			pathByInode[key] = entry.Path
		}
		listing.Changes = append(listing.Changes, change)
		return budget.addEntry(&entry, len(entry.Path))
	})
}

// ReadEntry returns the entry of the file name in directory, whose Lstat is info. It has no Digest or HardlinkGroup.
func ReadEntry(directory, name string, info fs.FileInfo) (manifest.Entry, error) {
	return directoryLayer(directory).readEntry(filepath.Join(directory, name), info)
}

func (d directoryLayer) readEntry(filePath string, info fs.FileInfo) (entry manifest.Entry, err error) {
	header, err := tar.FileInfoHeader(numericOwnerInfo{info}, "")
	if err != nil {
		return entry, err
	}
	if header.Size > object.MaxSize {
		return entry, newInvalidError("size %d exceeds the limit of %d bytes", header.Size, int64(object.MaxSize))
	}
	if header.Name, err = filepath.Rel(string(d), filePath); err != nil {
		return entry, err
	}
	if header.Typeflag == tar.TypeSymlink {
		if header.Linkname, err = os.Readlink(filePath); err != nil {
			return entry, err
		}
	}
	if entry, err = parseEntry(header); err != nil {
		return entry, err
	}
	entry.Xattrs, err = readXattrs(filePath, entry.Type)
	return entry, err
}

// numericOwnerInfo stops tar.FileInfoHeader from looking up user and group names.
type numericOwnerInfo struct{ fs.FileInfo }

func (numericOwnerInfo) Uname() (string, error) { return "", nil }

func (numericOwnerInfo) Gname() (string, error) { return "", nil }

func readXattrs(filePath string, fileType manifest.Type) ([]manifest.Xattr, error) {
	names, err := xattr.LList(filePath)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return nil, err
	}
	var xattrs []manifest.Xattr
	for _, name := range names {
		if IsPortableXattr(name, fileType) {
			value, err := xattr.LGet(filePath, name)
			if err := cmp.Or(err, checkXattrName(name)); err != nil {
				return nil, err
			}
			xattrs = append(xattrs, manifest.Xattr{Name: name, Value: string(value)})
		}
	}
	return xattrs, nil
}

func (d directoryLayer) readFiles(ctx context.Context, listing *Listing, indexes []int, visit FileVisitor) error {
	group, ctx := errgroup.WithContext(ctx)
	for chunk := range slices.Chunk(indexes, len(indexes)/getConcurrency()+1) {
		group.Go(func() (err error) {
			for ; len(chunk) > 0 && err == nil; chunk = chunk[1:] {
				entry := &listing.Changes[chunk[0]].Entry
				err = d.readFile(entry.Path, func(content io.Reader) error { return visitFile(ctx, entry.Object(), content, visit) })
			}
			return err
		})
	}
	err := group.Wait()
	if errors.Is(err, object.ErrCorrupt) {
		return fmt.Errorf("directory changed after it was scanned: %w", err)
	}
	return err
}

func (d directoryLayer) readFile(entryPath string, consume func(io.Reader) error) error {
	// The flags matter if the file was replaced by a symlink or a FIFO after it was listed.
	file, err := os.OpenFile(filepath.Join(string(d), entryPath), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := consume(file); err != nil {
		return fmt.Errorf("file %q: %w", file.Name(), err)
	}
	return nil
}
