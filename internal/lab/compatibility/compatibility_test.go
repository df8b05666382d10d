package compatibility

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

type tagState struct {
	Digest   string
	Sequence uint64
}

type robotState struct{ Images []tagState }

func (d *deployment) getExpectedRobotState() robotState {
	return robotState{[]tagState{{d.Images["current"].Digest, 2}}}
}

func TestRegistryOpensReleasedData(t *testing.T) { runForEachRelease(t, checkRegistry) }

func checkRegistry(t *testing.T, d *deployment) {
	d.startCluster("cluster")
	for query := range d.Outputs {
		d.requireOutput(query)
	}
	fleet := decodeJSON[struct{ Robots []robotState }](t, d.runAsAdmin("fleet status --site depot --json"))
	require.Equal(t, []robotState{d.getExpectedRobotState()}, fleet.Robots)
	d.requireRegistryContent()

	moved := decodeJSON[tagState](t, d.runAsAdmin("tag set app:candidate app:deleted --json"))
	require.Equal(t, tagState{d.Images["candidate"].Digest, 2}, moved)
	d.runAsAdmin("gc --min-garbage-percent 0")
	d.requireRegistryContent()
}

func TestReleasedBackupIsRestored(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, d *deployment) {
		d.runCommand("", "backup verify backup")
		addresses, err := server.FindFreeAddresses(2)
		require.NoError(t, err)
		d.runCommand("", "registry init --output-dir restored/config --keys-from cluster/config --node node1="+addresses[0]+","+addresses[1])
		d.startCluster("restored")
		d.runAsAdmin("backup restore backup")
		d.runAsAdmin("backup confirm")
		for _, query := range settingsQueries {
			d.requireOutput(query)
		}
		d.requireRegistryContent()
		d.requireRobotFollowsRollout()
	})
}

func TestReleasedRobotUpdatesWithItsEnrollment(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, d *deployment) {
		d.startCluster("cluster")
		d.requireRobotFollowsRollout()
		d.requireOutput("token list") // A new enrollment would add a token.
	})
}

func TestReleasedRobotLoadsSeedArchiveWithoutRegistry(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, d *deployment) {
		require.Equal(t, d.getExpectedRobotState(), decodeJSON[robotState](t, d.runOnRobot("status --json")))
		d.runOnRobot("verify" + robotFlags)
		d.requireExport("robot", "app:stable", "current")
		d.requireExport("robot", d.Images["previous"].getReference(), "previous")
		d.runOnRobot("archive load seed" + robotFlags)
		d.requireExport("robot", "app:candidate", "candidate")
	})
}

func (d *deployment) requireRobotFollowsRollout() {
	d.runOnRobot("pull app:stable" + robotFlags)
	d.requireExport("robot", "app:stable", "candidate")
}

// requireRegistryContent reads every image and blob. The order of the pulls selects the stored plans.
func (d *deployment) requireRegistryContent() {
	d.runAsAdmin("fsck")
	require.Equal(d.t, d.Images["current"].Digest, decodeJSON[tagState](d.t, d.runAsAdmin("tag get app:stable --json")).Digest)
	for _, key := range []string{"previous", "current", "candidate", "oci"} {
		d.runCommand(d.Tokens["pull"], "pull --data-dir reader "+d.Images[key].getReference()+robotFlags)
		d.requireExport("reader", d.Images[key].getReference(), key)
	}
	require.NoError(d.t, immutable.RemoveAll(d.getPath("reader")))
	d.requireOCIContent()
	_, err := d.tryCommand(d.Tokens["revoked"], "tag get app:stable")
	require.ErrorContains(d.t, err, "revoked")
}

// requireOCIContent relies on the OCI client, which verifies the digest of each manifest and blob.
func (d *deployment) requireOCIContent() {
	repository, options := d.connectOCI(d.Tokens["pull"])
	tagged, err := remote.Head(repository.Tag("latest"), options...)
	require.NoError(d.t, err)
	require.Equal(d.t, d.OCIImage, tagged.Digest.String())
	index, err := remote.Referrers(repository.Digest(d.OCIImage), options...)
	require.NoError(d.t, err)
	referrers, err := index.IndexManifest()
	require.NoError(d.t, err)
	require.Len(d.t, referrers.Manifests, 1)
	require.Equal(d.t, d.OCIArtifact, referrers.Manifests[0].Digest.String())
	for _, digest := range []string{d.OCIImage, d.OCIArtifact} {
		pulled, err := remote.Image(repository.Digest(digest), options...)
		require.NoError(d.t, err)
		manifest, err := pulled.Manifest()
		require.NoError(d.t, err)
		for _, descriptor := range append(manifest.Layers, manifest.Config) {
			blob, err := remote.Layer(repository.Digest(descriptor.Digest.String()), options...)
			require.NoError(d.t, err)
			content, err := blob.Compressed()
			require.NoError(d.t, err)
			size, err := io.Copy(io.Discard, content)
			require.NoError(d.t, err)
			require.NoError(d.t, content.Close())
			require.Equal(d.t, descriptor.Size, size)
		}
	}
}

func (d *deployment) requireExport(dataDirectory, reference, imageKey string) {
	d.runCommand("", "export "+reference+" exported --data-dir "+dataDirectory)
	require.Equal(d.t, d.Images[imageKey].Files, describeTree(d.t, d.getPath("exported")), reference)
	require.NoError(d.t, os.RemoveAll(d.getPath("exported")))
}

func (d *deployment) requireOutput(query string) {
	require.NotEmpty(d.t, d.Outputs[query], query)
	requireJSONSubset(d.t, d.Outputs[query], decodeJSON[any](d.t, d.runAsAdmin(query+" --json")), query)
}

// requireJSONSubset lets the objects of actual have more fields than those of expected.
func requireJSONSubset(t *testing.T, expected, actual any, path string) {
	require.IsType(t, expected, actual, path)
	switch expected := expected.(type) {
	case map[string]any:
		for key, value := range expected {
			requireJSONSubset(t, value, actual.(map[string]any)[key], path+"."+key)
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireJSONSubset(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

// describeFile takes the target of a symlink as its content.
func describeFile(info fs.FileInfo, content []byte) string {
	if info.IsDir() {
		return info.Mode().String()
	}
	return fmt.Sprint(info.Mode(), info.ModTime().UnixNano(), object.ComputeDigest(content))
}

// describeTree maps each path below directory, except sockets, to the result of describeFile.
func describeTree(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		require.NoError(t, err)
		var content []byte
		if entry.Type().IsRegular() {
			content, err = os.ReadFile(filepath.Join(directory, path))
		} else if entry.Type() == fs.ModeSymlink {
			var target string
			target, err = os.Readlink(filepath.Join(directory, path))
			content = []byte(target)
		}
		if entry.Type() != fs.ModeSocket {
			files[path] = describeFile(info, content)
		}
		return err
	}))
	delete(files, ".")
	return files
}
