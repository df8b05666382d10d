package reference_test

import (
	"archive/tar"
	"errors"
	"flag"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/lab/reference"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

var (
	stackCount = flag.Int("stack-count", 24, "number of generated layer stacks")
	firstSeed  = flag.Int("first-seed", 0, "seed of the first generated layer stack")
)

// netRawCapability is the xattr value of "setcap cap_net_raw+ep".
const netRawCapability = "\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"

var newFile, newDirectory, newSymlink = ocitest.NewFile, ocitest.NewDirectory, ocitest.NewSymlink

type layerStack = [][]ocitest.Member

// fixture has both reference runtimes, and a robot that receives each image as the next version of one tag.
type fixture struct {
	runtimes *reference.Runtimes
	store    *store.Store
	manager  *rootfs.Manager
}

func newFixture(t *testing.T) (f fixture) {
	testenv.RequireRoot(t)
	for _, program := range []string{"containerd", "ctr", "podman", "runc"} {
		testenv.RequireProgram(t, program)
	}
	dataDirectory := t.TempDir()
	var err error
	f.runtimes, err = reference.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.runtimes.Close()) })
	f.store, err = store.Open(dataDirectory)
	require.NoError(t, err)
	f.manager, err = rootfs.NewManager(dataDirectory)
	require.NoError(t, err)
	return f
}

// readWispTrees returns the mount and the export of the image at location.
func (f fixture) readWispTrees(t *testing.T, location string) (trees []treediff.Tree) {
	source, err := ociimage.Open(t.Context(), location, "")
	require.NoError(t, err)
	batch, err := f.store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	result, err := ociimage.Importer{Files: batch}.Import(t.Context(), source.Images, batch)
	require.NoError(t, err)
	require.NoError(t, batch.Commit(t.Context()))
	version, err := manifest.LoadVersion(t.Context(), f.store, result.Version)
	require.NoError(t, err)
	require.NoError(t, f.store.SetReady(t.Context(), store.Image{Reference: "app:stable", Version: result.Version, Manifest: version.Platforms[0].Manifest}))

	mountPoint, exportDirectory := filepath.Join(t.TempDir(), "mount"), filepath.Join(t.TempDir(), "export")
	_, err = f.manager.Export(t.Context(), "app:stable", exportDirectory)
	require.NoError(t, err)
	_, err = f.manager.Mount(t.Context(), "app:stable", mountPoint, rootfs.MountOptions{})
	require.NoError(t, err)
	defer func() { testenv.UnmountWhenIdle(t, f.manager.Unmount, mountPoint) }()
	for _, directory := range []string{mountPoint, exportDirectory} {
		tree, err := treediff.ReadTree(directory)
		require.NoError(t, err)
		trees = append(trees, tree)
	}
	return trees
}

// compareStack fails the test where Wisp differs from both runtimes. It returns false if one of them refuses the stack.
func (f fixture) compareStack(t *testing.T, stack layerStack) (isCompared bool) {
	var layers []ocitest.Layer
	for _, members := range stack {
		layers = append(layers, ocitest.BuildLayer(t, members...))
	}
	source := ocitest.NewLayout(t, t.TempDir())
	descriptor := source.AddImage(runtime.GOARCH, layers...)
	location := source.AddTag("latest", descriptor)
	image, err := layout.Path(source.Directory).Image(v1.Hash{Algorithm: "sha256", Hex: descriptor.Digest.Encoded()})
	require.NoError(t, err)

	containerdTree, containerdErr := f.runtimes.ReadContainerdTree(t.Context(), image)
	podmanTree, podmanErr := f.runtimes.ReadPodmanTree(t.Context(), image)
	if err := errors.Join(containerdErr, podmanErr); err != nil {
		require.ErrorIs(t, err, reference.ErrRefused)
		t.Logf("%.300q", err)
		return false
	}
	for _, actual := range f.readWispTrees(t, location) {
		require.Empty(t, strings.Join(listDeviations(containerdTree, podmanTree, actual), "\n"), describeStack(stack))
	}
	return true
}

// listDeviations returns each path and attribute on which the references agree and actual does not. It omits link
// counts, which overlayfs does not lower when a later layer hides a link. FirstPath covers which paths share an inode.
func listDeviations(first, second, actual treediff.Tree) (deviations []string) {
	paths := slices.Concat(slices.Collect(maps.Keys(first)), slices.Collect(maps.Keys(actual)))
	slices.Sort(paths)
	for _, name := range slices.Compact(paths) {
		files := []reflect.Value{reflect.ValueOf(first[name]), reflect.ValueOf(second[name]), reflect.ValueOf(actual[name])}
		if files[0].IsZero() != files[1].IsZero() {
			continue
		}
		for _, field := range reflect.VisibleFields(files[0].Type()) {
			expected, other, value := files[0].FieldByIndex(field.Index), files[1].FieldByIndex(field.Index), files[2].FieldByIndex(field.Index)
			if field.Name != "LinkCount" && expected.Equal(other) && !expected.Equal(value) {
				deviations = append(deviations, fmt.Sprintf("%q: %s: expected %v, actual %v", name, field.Name, expected, value))
			}
		}
	}
	return deviations
}

func describeStack(stack layerStack) (description string) {
	for index, members := range stack {
		description += fmt.Sprintf("layer %d:", index+1)
		for _, member := range members {
			description += fmt.Sprintf(" [%c %q %o %s]", member.Typeflag, member.Name, member.Mode, member.Linkname)
		}
		description += "\n"
	}
	return description
}

func TestKnownStacksMatchContainerdAndPodman(t *testing.T) {
	t.Parallel()
	f, privateRoot := newFixture(t), newDirectory("./")
	privateRoot.Mode, privateRoot.Uid = 0o700, 501
	lower := []ocitest.Member{newDirectory("a"), newFile("a/x", "1"), newDirectory("b"), newFile("b/x", "2")}
	for name, stack := range map[string]layerStack{
		"attributes of the root":            {{privateRoot, newFile("a", "1")}},
		"whiteout below a lower symlink":    {lower, {newSymlink("a", "b")}, {newFile("a/.wh.x", "")}},
		"whiteout below a resolved symlink": {lower, {newDirectory("b"), newSymlink("a", "b"), newFile("a/.wh.x", "")}},
		"file below a lower symlink":        {lower, {newSymlink("a", "b")}, {newFile("a/y", "3")}},
		"opaque root":                       {lower, {newFile(".wh..wh..opq", ""), newFile("c", "3")}},
		"directory after its whiteout":      {lower, {newFile(".wh.a", ""), newDirectory("a")}},
		"whiteout in a missing directory":   {lower, {newFile("c/.wh.x", "")}},
		"whiteout as a device":              {lower, {{Header: tar.Header{Typeflag: tar.TypeChar, Name: "a"}}}},
	} {
		t.Run(name, func(t *testing.T) { require.True(t, f.compareStack(t, stack)) })
	}
}

func TestGeneratedStacksMatchContainerdAndPodman(t *testing.T) {
	t.Parallel()
	f, comparedCount := newFixture(t), 0
	for seed := *firstSeed; seed < *firstSeed+*stackCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if f.compareStack(t, rapid.Custom(drawStack).Example(seed)) {
				comparedCount++
			}
		})
	}
	t.Logf("both runtimes accepted %d of %d stacks", comparedCount, *stackCount)
	require.Greater(t, comparedCount, *stackCount/2)
}

// pathGenerator uses few names, so that members often collide.
var pathGenerator = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "d\xe9"}), 1, 3),
	func(names []string) string { return path.Join(names...) })

func drawStack(t *rapid.T) (stack layerStack) {
	wasFile := map[string]bool{}
	for range rapid.IntRange(2, 5).Draw(t, "layer count") {
		stack = append(stack, drawLayer(t, wasFile))
	}
	return stack
}

// drawLayer omits most members that a runtime would refuse: duplicates, those below a file of the same layer, whiteouts
// of its own members, and hardlinks to other layers. wasFile has the paths that any layer made a non-directory.
func drawLayer(t *rapid.T, wasFile map[string]bool) (members []ocitest.Member) {
	typesByPath := map[string]byte{}
	for _, member := range rapid.SliceOfN(rapid.Custom(drawMember), 4, 16).Draw(t, "members") {
		name := strings.ReplaceAll(strings.TrimPrefix(path.Clean("/"+member.Name), "/"), ".wh.", "")
		isWhiteout, isRefused := strings.Contains(member.Name, ".wh."), false
		for _, existing := range slices.Sorted(maps.Keys(typesByPath)) {
			isDirectory := typesByPath[existing] == tar.TypeDir
			isRefused = isRefused || existing == name || strings.HasPrefix(name, existing+"/") && !isDirectory ||
				strings.HasPrefix(existing, name+"/") && member.Typeflag != tar.TypeDir
			if member.Typeflag == tar.TypeLink && typesByPath[existing] == tar.TypeReg && existing != name {
				member.Linkname = existing
			}
		}
		if isRefused || member.Typeflag == tar.TypeLink && member.Linkname == "" {
			continue
		}

		// containerd fails to look up an implicit parent below such a path.
		if parent := path.Dir(name); wasFile[path.Dir(parent)] && typesByPath[parent] == 0 {
			members, typesByPath[parent] = append(members, newDirectory(parent)), tar.TypeDir
		}
		wasFile[name] = wasFile[name] || member.Typeflag != tar.TypeDir
		if members, typesByPath[name] = append(members, member), member.Typeflag; isWhiteout {
			typesByPath[name] = tar.TypeChar
		}
	}
	return members
}

func drawMember(t *rapid.T) ocitest.Member {
	member := ocitest.Member{Header: tar.Header{
		Name: rapid.SampledFrom([]string{"", "./", "/"}).Draw(t, "prefix") + pathGenerator.Draw(t, "path"), Format: tar.FormatPAX,
		Typeflag: rapid.SampledFrom([]byte("5w01o2050w21346")).Draw(t, "type"), Mode: rapid.Int64Range(0, 0o7777).Draw(t, "mode"),
		Uid: rapid.IntRange(0, 3_000_000).Draw(t, "uid"), Gid: rapid.IntRange(0, 3_000_000).Draw(t, "gid"),
		ModTime: time.Unix(rapid.Int64Range(1, 1e9).Draw(t, "seconds"), rapid.Int64Range(0, 1e9-1).Draw(t, "nanoseconds")),
	}}
	xattrNames := []string{"com.apple.provenance"}
	switch directory, name := path.Split(member.Name); member.Typeflag {
	case 'w':
		return newFile(directory+".wh."+name, "")
	case 'o':
		return newFile(directory+".wh..wh..opq", "")
	case tar.TypeReg:
		member.Content = rapid.StringN(0, 3, -1).Draw(t, "content")
		xattrNames = append(xattrNames, "user.key", "security.capability")
	case tar.TypeDir:
		xattrNames = append(xattrNames, "user.key", "user.other")
	case tar.TypeSymlink:
		member.Linkname = rapid.SampledFrom([]string{"", "/", "../", "a/../"}).Draw(t, "origin") + pathGenerator.Draw(t, "target")
	case tar.TypeChar, tar.TypeBlock:
		member.Devmajor, member.Devminor = rapid.Int64Range(1, 4095).Draw(t, "major"), rapid.Int64Range(0, 1<<20-1).Draw(t, "minor")
	}
	member.PAXRecords = rapid.MapOfN(rapid.Map(rapid.SampledFrom(xattrNames), func(name string) string { return "SCHILY.xattr." + name }),
		rapid.Just(netRawCapability), 0, 1).Draw(t, "xattrs")
	return member
}
