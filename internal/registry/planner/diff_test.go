package planner_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func (f fixture) pushFiles(tag string, files map[string][]byte) protocol.Reference {
	directory := f.TempDir()
	for name, content := range files {
		require.NoError(f, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(f, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return protocol.Reference{Repository: "app", Digest: f.pushDirectory(tag, directory).Version}
}

func TestDiffSaysWhereAndWhyAnUpdateIsExpensive(t *testing.T) {
	f := startFixture(t, 1)
	generate := func(seed int) []byte { return testenv.GenerateContent(seed, 50_000) }
	compress := func(seed int) []byte { return append([]byte("\xfd7zXZ\x00"), generate(seed)...) }
	oldVersion := f.pushFiles("stable", map[string][]byte{"opt/a/b/c/map.xz": compress(1), "opt/a/b/secret": generate(2), "grown": generate(3), "edited": generate(4)})
	newVersion := f.pushFiles("stable", map[string][]byte{
		"opt/a/b/c/map.xz": compress(5), "opt/a/b/secret": generate(6), "grown": slices.Concat(generate(3), generate(7)[:5000]), "edited": generate(4)[1:],
		"usr/added": generate(8)[:20_000],
	})

	diff := servertest.CallRoute(t, f.registry, protocol.DiffImages, protocol.DiffRequest{Old: oldVersion, New: newVersion, FileLimit: 10})
	reasons := map[string]string{}
	for _, file := range diff.Files {
		reasons[file.Path] = file.Reason
	}
	require.Equal(t, map[string]string{
		"opt/a/b/c/map.xz": "xz is not expanded: ship the file uncompressed", "opt/a/b/secret": "new content that is incompressible: is it encrypted or compressed?",
		"usr/added": "no base: the old image has no similar file", "grown": "new content", "edited": "",
	}, reasons)
	require.Len(t, diff.Directories, 3)
	require.Equal(t, protocol.DirectoryCost{
		Path: "opt/a/b", FileCount: 2, Size: 100_006, DownloadBytes: diff.Files[0].DownloadBytes + diff.Files[1].DownloadBytes,
	}, diff.Directories[0])
}

func TestDiffNamesExpensiveKindsOfContent(t *testing.T) {
	f := startFixture(t, 1)
	expectedKinds := map[string]string{
		"a.pyc": "Python bytecode:", "a.js.map": "source map:", "linker.map": "new content", "classes.jsa": "Java class data archive:", "libm.a": "static library:",
		"a.deb": "deb is not expanded", "root.img": "ext4 image:", "floor.pcd": "point cloud:", "a.tar.bz2": "bzip2 is not expanded",
	}
	headers := map[string]string{
		"a.js.map": "{", "libm.a": "!<arch>\n", "a.deb": "!<arch>\ndebian-binary", "root.img": strings.Repeat("\x00", 1080) + "\x53\xef", "a.tar.bz2": "BZh",
	}
	pushVersion := func(seed string) protocol.Reference {
		files := map[string][]byte{}
		for name := range expectedKinds {
			files[name] = append([]byte(headers[name]), testenv.GenerateContent(name+seed, 5000)...)
		}
		return f.pushFiles("stable", files)
	}

	diff := servertest.CallRoute(t, f.registry, protocol.DiffImages, protocol.DiffRequest{Old: pushVersion("old"), New: pushVersion("new"), FileLimit: 20})
	require.Len(t, diff.Files, len(expectedKinds))
	for _, file := range diff.Files {
		require.True(t, strings.HasPrefix(file.Reason, expectedKinds[file.Path]), "%s has the reason %q", file.Path, file.Reason)
	}
}

func TestHistoryKeepsTheCostOfAMoveBeyondItsVersions(t *testing.T) {
	f := startFixture(t, 1)
	oldVersion, newVersion := f.pushFiles("stable", map[string][]byte{"a": []byte("old")}), f.pushFiles("stable", map[string][]byte{"a": []byte("new")})
	expected := servertest.CallRoute(t, f.registry, protocol.DiffImages, protocol.DiffRequest{Old: oldVersion, New: newVersion}).DownloadBytes
	f.waitForMoveCost()

	servertest.CallRoute(t, f.registry, protocol.DeleteImage, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: oldVersion})
	events := f.waitForMoveCost()
	require.Nil(t, events[0].DownloadBytes)
	require.Equal(t, &expected, events[1].DownloadBytes)
	require.Equal(t, newVersion.Digest, events[1].Version)
}

func TestDiffAndHistoryCountEqualPartsOnce(t *testing.T) {
	f, oldFiles, newFiles := startFixture(t, 1), map[string][]byte{}, map[string][]byte{}
	for seed, name := range []string{"a", "b"} {
		oldFiles[name] = testenv.GenerateContent(seed, 9<<20)
		newFiles[name] = slices.Concat(oldFiles[name], testenv.GenerateContent(9, 50_000))
	}
	oldVersion, newVersion := f.pushFiles("stable", oldFiles), f.pushFiles("stable", newFiles)

	diff := servertest.CallRoute(t, f.registry, protocol.DiffImages, protocol.DiffRequest{Old: oldVersion, New: newVersion, FileLimit: 2})
	require.InDelta(t, 50_000, diff.DownloadBytes, 2000)
	require.InDelta(t, 50_000, diff.Files[0].DownloadBytes+diff.Files[1].DownloadBytes, 2000)
	require.Equal(t, &diff.DownloadBytes, f.waitForMoveCost()[1].DownloadBytes)
}

// waitForMoveCost returns the history of app:stable once its second event has a cost.
func (f fixture) waitForMoveCost() (events []protocol.DescribedTagEvent) {
	testenv.WaitUntil(f.TB, func() bool {
		events = servertest.CallRoute(f.TB, f.registry, protocol.DescribeTagHistory, protocol.Reference{Repository: "app", Tag: "stable"})
		return events[1].DownloadBytes != nil
	})
	return events
}
