package ociimage

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

var newFile, newDirectory, newSymlink, newHardlink = ocitest.NewFile, ocitest.NewDirectory, ocitest.NewSymlink, ocitest.NewHardlink

type layerStack = [][]ocitest.Member

func newMemoryLayer(archive, blob []byte) *BlobLayer {
	return &BlobLayer{
		Blob: object.ComputeInfo(blob), DiffID: object.ComputeDigest(archive),
		Open: func(context.Context) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(blob)), nil },
	}
}

func flattenStack(t *testing.T, files object.Sink, stack layerStack) (*manifest.Manifest, error) {
	var listings []*Listing
	for _, members := range stack {
		archive := ocitest.BuildArchive(t, members...)
		listing, err := scanLayer(t.Context(), newMemoryLayer(archive, archive), files)
		if err != nil {
			return nil, err
		}
		listings = append(listings, listing)
	}
	return flattenListings([]byte("{}"), listings)
}

// describeTree returns "directory/", "file=content" or "symlink->target" for each entry below the root, with
// "@group" appended to hardlinks.
func describeTree(t *testing.T, files object.Source, flattened *manifest.Manifest) string {
	var descriptions []string
	for _, entry := range flattened.Entries[1:] {
		description := entry.Path
		switch {
		case entry.Type == manifest.TypeDirectory:
			description += "/"
		case entry.Type == manifest.TypeSymlink:
			description += "->" + entry.LinkTarget
		case entry.HasObject():
			content, err := object.ReadAll(t.Context(), files, entry.Digest, entry.Size)
			require.NoError(t, err)
			description += "=" + string(content)
		}
		if entry.HardlinkGroup != "" {
			description += "@" + entry.HardlinkGroup
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, " ")
}

func TestFlattenAppliesLayerSemantics(t *testing.T) {
	t.Parallel()
	linkedFiles := []ocitest.Member{newFile("a", "1"), newHardlink("b", "a"), newHardlink("c", "./b")}
	longTarget := strings.Repeat("x", 120) + "//y/"
	for name, testCase := range map[string]struct {
		stack    layerStack
		expected string
	}{
		"no layers":                       {nil, ""},
		"whiteout of a directory":         {layerStack{{newFile("a/b/c", "1"), newFile("d", "2")}, {newFile(".wh.a", "")}}, "d=2"},
		"whiteout of a missing path":      {layerStack{{newFile("a/.wh.b", "")}}, "a/"},
		"whiteout in the file's layer":    {layerStack{{newFile("a", "1"), newFile(".wh.a", "")}}, "a=1"},
		"opaque marker before siblings":   {layerStack{{newFile("a/b/old", "1")}, {newFile("a/.wh..wh..opq", ""), newFile("a/b/new", "2")}}, "a/ a/b/ a/b/new=2"},
		"opaque marker after siblings":    {layerStack{{newFile("a/b/old", "1")}, {newFile("a/b/new", "2"), newFile("a/.wh..wh..opq", "")}}, "a/ a/b/ a/b/new=2"},
		"opaque root":                     {layerStack{{newFile("a", "1")}, {newFile("b", "2"), newFile(".wh..wh..opq", "")}}, "a=1 b=2"},
		"whiteout below a new symlink":    {layerStack{{newFile("a/x", "1"), newFile("b/x", "2")}, {newSymlink("a", "b"), newFile("a/.wh.x", "")}}, "a->b b/ b/x=2"},
		"whiteout below a lower symlink":  {layerStack{{newSymlink("a", "b"), newFile("b/x", "2")}, {newFile("a/.wh.x", "")}}, "a/ b/ b/x=2"},
		"parent hides a lower symlink":    {layerStack{{newDirectory("usr"), newSymlink("lib", "usr")}, {newFile("lib/a", "1")}}, "lib/ lib/a=1 usr/"},
		"members below a whiteout":        {layerStack{{newDirectory(".wh..wh.plnk"), newFile(".wh..wh.plnk/1.2", "1"), newHardlink("a", ".wh..wh.plnk/1.2")}}, "a=1"},
		"directory removed and recreated": {layerStack{{newFile("a/old", "1")}, {newFile(".wh.a", "")}, {newDirectory("a")}}, "a/"},
		"directories merge":               {layerStack{{newFile("a/old", "1")}, {newDirectory("a/")}}, "a/ a/old=1"},
		"file replaces directory":         {layerStack{{newFile("a/old", "1")}, {newFile("a", "2")}}, "a=2"},
		"implicit parent replaces file":   {layerStack{{newFile("a", "1")}, {newFile("a/b", "2")}}, "a/ a/b=2"},
		"directory replaces symlink":      {layerStack{{newFile("b/c", "1"), newSymlink("a", "b")}, {newDirectory("a")}}, "a/ b/ b/c=1"},
		"hardlink target rewritten":       {layerStack{linkedFiles, {newFile("a", "2")}}, "a=2 b=1@b c=1@b"},
		"hardlinks removed but one":       {layerStack{linkedFiles, {newFile(".wh.a", ""), newFile(".wh.b", "")}}, "c=1"},
		"hardlink to a lower layer":       {layerStack{{newFile("b", "1")}, {newHardlink("a", "/b")}}, "a=1@a b=1@a"},
		"write through symlinked parent":  {layerStack{{newDirectory("usr/lib"), newSymlink("lib", "usr/lib"), newFile("lib/a", "1")}}, "lib->usr/lib usr/ usr/lib/ usr/lib/a=1"},
		"paths stay below the root":       {layerStack{{newSymlink("up", "../../.."), newFile("up/a", "1"), newFile("x/../b", "2"), newFile("/c", "3")}}, "a=1 b=2 c=3 up->../../.."},
		"bytes are kept exactly":          {layerStack{{newFile("caf\xe9", "1"), newSymlink("link", longTarget)}}, "caf\xe9=1 link->" + longTarget},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var files object.MemoryStore
			flattened, err := flattenStack(t, &files, testCase.stack)
			require.NoError(t, err)
			require.Equal(t, testCase.expected, describeTree(t, &files, flattened))
		})
	}
}

func TestFlattenRejectsInvalidLayers(t *testing.T) {
	t.Parallel()
	longPath := strings.Repeat("d/", 1500)
	for expected, members := range map[string][]ocitest.Member{
		`hardlink target "missing"`:       {newHardlink("a", "missing")},
		`hardlink target "directory"`:     {newDirectory("directory"), newHardlink("a", "directory")},
		"more than 40 symlinks":           {newSymlink("a", "a"), newFile("a/b", "")},
		"the root must be a directory":    {newSymlink(".", "a")},
		"whiteout names no file":          {newFile("a/.wh...", "")},
		"unsupported tar type flag":       {{Header: tar.Header{Name: "a", Typeflag: 'Z'}}},
		"not an unsigned 32-bit integer":  {{Header: tar.Header{Name: "a", Uid: 1 << 32}}},
		"exceeds the limit of 4095 bytes": {newSymlink("a", longPath), newFile("a/"+longPath+"b", "")},
		"must have 1 to 255 bytes":        {newFile(strings.Repeat("a", 256), "")},
	} {
		_, err := flattenStack(t, hashingSink{}, layerStack{members})
		require.ErrorIs(t, err, ErrInvalid, expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestImplicitDirectoriesHaveFixedMetadata(t *testing.T) {
	t.Parallel()
	flattened, err := flattenStack(t, hashingSink{}, layerStack{{newFile("a/b", "")}})
	require.NoError(t, err)
	for _, path := range []string{".", "a"} {
		actual := flattened.FindEntry(path)
		require.Equal(t, uint32(0o755), actual.Mode)
		require.True(t, actual.ModTime.Equal(time.Unix(0, 0)))
	}
}

func TestRepeatedListingCreatesSeparateInodes(t *testing.T) {
	t.Parallel()
	create := &Listing{Changes: []Change{{OperationCreate, manifest.Entry{Path: "a", Type: manifest.TypeFIFO}}}}
	link := &Listing{Changes: []Change{{OperationLink, manifest.Entry{Path: "b", LinkTarget: "a"}}}}
	flattened, err := flattenListings(nil, []*Listing{create, link, create})
	require.NoError(t, err)
	require.Equal(t, "a b", describeTree(t, nil, flattened))
}

func BenchmarkFlatten(b *testing.B) {
	for _, fileCount := range []int{180_000, 1_800_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			listing := &Listing{}
			for index := range fileCount {
				entry := manifest.Entry{Path: fmt.Sprintf("usr/lib/package%d/file%d", index/30, index), Type: manifest.TypeRegular}
				listing.Changes = append(listing.Changes, Change{OperationCreate, entry})
			}
			for b.Loop() {
				_, err := flattenListings(nil, []*Listing{listing})
				require.NoError(b, err)
			}
		})
	}
}

func flattenListings(config []byte, listings []*Listing) (*manifest.Manifest, error) {
	return Flatten(config, len(listings), func(index int) (*Listing, error) { return listings[index], nil })
}
