package ociimage

import (
	"archive/tar"
	"context"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// netRawCapability is the xattr value of "setcap cap_net_raw+ep".
const netRawCapability = "\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"

// pathGenerator uses few names, so that members often collide.
var pathGenerator = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "d\xe9"}), 1, 3),
	func(names []string) string { return path.Join(names...) })

var memberGenerator = rapid.Custom(func(t *rapid.T) ocitest.Member {
	member := ocitest.Member{Header: tar.Header{
		Name: rapid.SampledFrom([]string{"", "./", "/"}).Draw(t, "prefix") + pathGenerator.Draw(t, "path"), Format: tar.FormatPAX,
		Typeflag: rapid.SampledFrom([]byte("5w01o2050w21346")).Draw(t, "type"), Mode: rapid.Int64Range(0, 0o7777).Draw(t, "mode"),
		Uid: rapid.IntRange(0, 3_000_000).Draw(t, "uid"), Gid: rapid.IntRange(0, 3_000_000).Draw(t, "gid"),
		ModTime: time.Unix(rapid.Int64Range(1, 1e9).Draw(t, "seconds"), rapid.Int64Range(0, 1e9-1).Draw(t, "nanoseconds")),
	}}
	xattrNames := []string{"trusted.key", "security.selinux", "com.apple.provenance", "trusted.overlay.opaque"}
	directory, name := path.Split(member.Name)
	switch member.Typeflag {
	case 'w':
		return newFile(directory+whiteoutPrefix+name, "")
	case 'o':
		return newFile(directory+opaqueMarker, "")
	case tar.TypeReg:
		member.Content = rapid.StringN(0, 3, -1).Draw(t, "content")
		xattrNames = append(xattrNames, "user.key", "security.capability")
	case tar.TypeDir:
		xattrNames = append(xattrNames, "user.key")
		member.Name = rapid.SampledFrom([]string{member.Name, directory + "."}).Draw(t, "directory")
	case tar.TypeSymlink:
		member.Linkname = rapid.SampledFrom([]string{"", "/", "../", "../../../", "a/../"}).Draw(t, "origin") + pathGenerator.Draw(t, "target")
	case tar.TypeChar, tar.TypeBlock:
		member.Devmajor, member.Devminor = rapid.Int64Range(1, 4095).Draw(t, "major"), rapid.Int64Range(0, 1<<20-1).Draw(t, "minor")
	}
	member.PAXRecords = rapid.MapOfN(rapid.Map(rapid.SampledFrom(xattrNames), func(name string) string { return xattrRecordPrefix + name }),
		rapid.SampledFrom([]string{netRawCapability, ""}), 0, 2).Draw(t, "xattrs")
	return member
})

// drawStack returns layers that umoci usually accepts: hardlinks name existing files, and few members are below
// a file. It uses Flatten only to choose members.
func drawStack(t *rapid.T) (layers []ocitest.Layer) {
	var listings []*Listing
	var nonDirectories []manifest.Entry
	for _, candidates := range rapid.SliceOfN(rapid.SliceOfN(memberGenerator, 4, 20), 1, 4).Draw(t, "layers") {
		listing := &Listing{}
		listings = append(listings, listing)
		var members []ocitest.Member
		for _, member := range candidates {
			if member.Typeflag == tar.TypeLink && len(nonDirectories) > 0 {
				member.Linkname = nonDirectories[member.Uid%len(nonDirectories)].Path
			}
			change, err := parseChange(&member.Header)
			require.NoError(t, err)
			if isAtOrBelow(member.Linkname, change.Entry.Path) || slices.ContainsFunc(nonDirectories, func(entry manifest.Entry) bool {
				return entry.Type != manifest.TypeSymlink && isAtOrBelow(path.Dir(cleanPath(member.Name)), entry.Path)
			}) {
				continue
			}
			listing.Changes = append(listing.Changes, change)
			current, err := Flatten(nil, listings)
			if err != nil {
				listing.Changes = listing.Changes[:len(listing.Changes)-1]
				continue
			}
			members = append(members, member)
			nonDirectories = slices.DeleteFunc(current.Entries, func(entry manifest.Entry) bool { return entry.Type == manifest.TypeDirectory })
		}
		layers = append(layers, ocitest.BuildLayer(t, members...))
	}
	return layers
}

func isAtOrBelow(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

// importManifest returns the manifest of the first platform at location.
func importManifest(ctx context.Context, t require.TestingT, location string) *manifest.Manifest {
	var pages object.MemoryStore
	result, err := importLocation(ctx, Importer{}, location, &pages)
	require.NoError(t, err)
	version, err := manifest.LoadVersion(ctx, &pages, result.Version)
	require.NoError(t, err)
	loaded, err := manifest.Load(ctx, &pages, version.Platforms[0].Manifest)
	require.NoError(t, err)
	return loaded
}

func TestFlattenEqualsUmociUnpack(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	umoci := testenv.RequireProgram(t, "umoci")
	directory := filepath.Join(t.TempDir(), "case")
	var caseCount, refusalCount int
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, os.RemoveAll(directory))
		layout := ocitest.NewLayout(t, filepath.Join(directory, "layout"))
		location := layout.AddTag("latest", layout.AddImage("amd64", drawStack(t)...))
		bundle := filepath.Join(directory, "bundle")
		caseCount++
		output, err := exec.CommandContext(t.Context(), "sh", "-c", `umask 022 && exec "$@"`, "sh", umoci, "unpack", "--image", layout.Directory+":latest", bundle).CombinedOutput()
		if err != nil {
			refusalCount++
			t.Skipf("umoci refuses the image: %s", output)
		}
		expected := importManifest(t.Context(), t, "rootfs:"+filepath.Join(bundle, "rootfs")).Entries
		actual := importManifest(t.Context(), t, location).Entries
		for index := range min(len(expected), len(actual)) {
			// umoci leaves the current time on implicit directories and their parents.
			if expected[index].Type == manifest.TypeDirectory && expected[index].ModTime.After(ocitest.ModTime) {
				expected[index].ModTime = actual[index].ModTime
			}
		}
		require.Equal(t, expected, actual)
	})
	t.Logf("umoci refused %d of %d images", refusalCount, caseCount)
	require.Less(t, refusalCount, caseCount/2)
}
