package deltabench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// image is one side of a pair.
type image struct {
	*manifest.Manifest
	root    object.Digest
	digests map[object.Digest]bool
	// layerSizes has the size of each layer blob. It is empty for a directory.
	layerSizes map[object.Digest]int64
}

// pair is one update.
type pair struct {
	name     string
	old, new image
	objects  *memoryStore
}

// loadPairs imports one element of Options.Inputs.
func loadPairs(ctx context.Context, input string) (name string, pairs []pair, err error) {
	name = filepath.Base(input)
	locations := []string{"rootfs:" + filepath.Join(input, "old"), "rootfs:" + filepath.Join(input, "new")}
	pairNames := []string{name}
	if strings.HasPrefix(input, "oci:") {
		prefix := input[:strings.LastIndex(input, ":")+1]
		tags := strings.Split(input[len(prefix):], ",")
		if len(tags) < 2 {
			return "", nil, errors.New("expected oci:DIRECTORY:TAG,TAG,... with at least two tags")
		}
		name, locations, pairNames = fmt.Sprintf("series of %d builds", len(tags)-1), []string{prefix + tags[0]}, nil
		for index, tag := range tags[1:] {
			locations, pairNames = append(locations, prefix+tag), append(pairNames, tags[index]+" to "+tag)
		}
	}
	objects, images := new(memoryStore), make([]image, len(locations))
	for index, location := range locations {
		if images[index], err = loadImage(ctx, location, objects); err != nil {
			return "", nil, err
		}
	}
	for index, pairName := range pairNames {
		pairs = append(pairs, pair{pairName, images[index], images[index+1], objects})
	}
	return name, pairs, nil
}

// loadImage imports the first platform of location.
func loadImage(ctx context.Context, location string, objects *memoryStore) (image, error) {
	source, err := ociimage.Open(ctx, location, "")
	if err != nil {
		return image{}, err
	}
	defer source.Close()
	imported, err := ociimage.Importer{Files: objects, Cache: objects}.Import(ctx, source.Images[:1], objects)
	if err != nil {
		return image{}, err
	}
	version, err := manifest.LoadVersion(ctx, objects, imported.Version)
	if err != nil {
		return image{}, err
	}
	result := image{root: version.Platforms[0].Manifest, digests: map[object.Digest]bool{}, layerSizes: map[object.Digest]int64{}}
	for _, file := range imported.Files {
		result.digests[file.Digest] = true
	}
	for _, layer := range source.Images[0].Layers {
		if blobLayer, isBlob := layer.(*ociimage.BlobLayer); isBlob {
			result.layerSizes[blobLayer.Blob.Digest] = blobLayer.Blob.Size
		}
	}
	result.Manifest, err = manifest.Load(ctx, objects, result.root)
	return result, err
}

// memoryStore holds the objects of one input, and the listings of its layers so that each is scanned once.
type memoryStore struct {
	object.MemoryStore
	listings sync.Map
}

func (s *memoryStore) GetListing(_ context.Context, key object.Digest) *ociimage.Listing {
	value, _ := s.listings.Load(key)
	listing, _ := value.(*ociimage.Listing)
	return listing
}

func (s *memoryStore) PutListing(_ context.Context, key object.Digest, listing *ociimage.Listing) {
	s.listings.Store(key, listing)
}

// measureNewLayers returns the size of the layer blobs that only the new image has.
func (p pair) measureNewLayers() (size int64, hasLayers bool) {
	for digest, layerSize := range p.new.layerSizes {
		if _, isShared := p.old.layerSizes[digest]; !isShared {
			size += layerSize
		}
	}
	return size, len(p.new.layerSizes) > 0
}

var digitsPattern = regexp.MustCompile(`[0-9]+`)

// listChangedFiles returns the paths of base and target, relative to the directory of writeTrees, for each distinct
// content that the old image lacks. The base has the same path, or the same but for digits, or is an empty file.
func (p pair) listChangedFiles() (paths [][]string) {
	bases := map[string]string{}
	for _, entry := range p.old.Entries {
		if entry.HasObject() {
			bases[digitsPattern.ReplaceAllString(entry.Path, "0")] = entry.Path
		}
	}
	isListed := map[object.Digest]bool{}
	for _, entry := range p.new.Entries {
		if !entry.HasObject() || p.old.digests[entry.Digest] || isListed[entry.Digest] {
			continue
		}
		isListed[entry.Digest] = true
		basePath := "empty"
		if same := p.old.FindEntry(entry.Path); same != nil && same.HasObject() {
			basePath = path.Join("old", entry.Path)
		} else if similar, exists := bases[digitsPattern.ReplaceAllString(entry.Path, "0")]; exists {
			basePath = path.Join("old", similar)
		}
		paths = append(paths, []string{basePath, path.Join("new", entry.Path)})
	}
	return paths
}

// writeTrees creates in directory the trees old and new, the file empty, and the file changed, which has the
// NUL-terminated paths of the files whose content only one tree has. Equal files are hardlinks.
// The trees have no owners, mtimes, xattrs or device nodes, so no tool is charged for them.
func (p pair) writeTrees(ctx context.Context, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	writer := treeWriter{root, p.objects, map[fileKey]string{}}
	var changedPaths []byte
	for side, entries := range map[string][]manifest.Entry{"old": p.old.Entries, "new": p.new.Entries} {
		for _, entry := range entries {
			name := path.Join(side, entry.Path)
			if err := errors.Join(ctx.Err(), writer.writeEntry(ctx, name, entry)); err != nil {
				return err
			}
			if p.old.digests[entry.Digest] != p.new.digests[entry.Digest] {
				changedPaths = append(append(changedPaths, name...), 0)
			}
		}
	}
	return errors.Join(root.WriteFile("empty", nil, 0o644), root.WriteFile("changed", changedPaths, 0o644))
}

type fileKey struct {
	digest object.Digest
	mode   fs.FileMode
}

type treeWriter struct {
	root         *os.Root
	objects      object.Source
	writtenPaths map[fileKey]string
}

func (w treeWriter) writeEntry(ctx context.Context, name string, entry manifest.Entry) error {
	key := fileKey{entry.Digest, fs.FileMode(entry.Mode&0o111 | 0o644)}
	switch {
	case entry.Type == manifest.TypeDirectory:
		return w.root.Mkdir(name, 0o755)
	case entry.Type == manifest.TypeSymlink:
		return w.root.Symlink(entry.LinkTarget, name)
	case !entry.HasObject():
		return w.root.WriteFile(name, nil, key.mode)
	case w.writtenPaths[key] != "":
		return w.root.Link(w.writtenPaths[key], name)
	}
	content, err := object.ReadAll(ctx, w.objects, entry.Digest, entry.Size)
	if err != nil {
		return err
	}
	w.writtenPaths[key] = name
	return w.root.WriteFile(name, content, key.mode)
}
