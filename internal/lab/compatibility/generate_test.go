package compatibility

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/gpu/gputest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const releaseSuffix = ".test-only.tar.zst"

var generatedRelease = flag.String("generate", "", "write the data of a new release with this `name` to testdata")

// settingsQueries have the same output after a restore. tagQueries do not, because sequences change.
var (
	settingsQueries = []string{"image list", "retention list", "uplink show depot"}
	tagQueries      = []string{"tag list", "tag history app:stable", "tag history app:deleted", "rollout status app:stable"}
)

// TestGenerateRelease discards its result unless -generate is set.
func TestGenerateRelease(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "unreleased"+releaseSuffix)
	if *generatedRelease != "" {
		path = filepath.Join("testdata", *generatedRelease+releaseSuffix)
	}
	require.NoFileExists(t, path, "released data is never regenerated")
	d := &deployment{t: t, directory: t.TempDir()}
	d.expectations = expectations{Tokens: map[string]string{}, Images: map[string]image{}, Outputs: map[string]any{}}
	d.startCluster("cluster")
	d.runAsAdmin("keys rotate --cluster-dir cluster/config")
	d.cluster.Stop()
	d.startCluster("cluster")
	d.createSettings()
	layerHex := d.pushOCIImage()
	d.runAsAdmin("gc --min-garbage-percent 0")
	d.publishBuilds()
	d.runAsAdmin("archive save app:candidate seed --base app:stable --platform linux/amd64")
	d.requireEveryDeltaCodec()
	d.runAsAdmin("backup create backup")
	for file := range describeTree(t, d.getPath("backup")) {
		require.NotContains(t, file, layerHex, "the collection must replace the layer with a layer recipe")
	}
	for _, queries := range [][]string{settingsQueries, tagQueries, {"token list", "gc schedule", "backup list backup"}} {
		for _, query := range queries {
			d.Outputs[query] = decodeJSON[any](t, d.runAsAdmin(query+" --json"))
		}
	}
	// The reason for which a robot is behind changes once it counts as offline.
	delete(d.Outputs["rollout status app:stable"].(map[string]any), "behind")
	d.cluster.Stop()
	d.writeArchive(path)
	checkRegistry(t, openRelease(t, path))
}

// requireEveryDeltaCodec checks the plan that the seed archive contains.
func (d *deployment) requireEveryDeltaCodec() {
	var codecNames []string
	for _, file := range decodeJSON[protocol.ImageDiff](d.t, d.runAsAdmin("diff app:stable app:candidate --json")).Files {
		codecNames = append(codecNames, file.Codecs...)
	}
	for _, codec := range bundle.ListSectionCodecs() {
		if codec != bundle.CodecStored && codec != bundle.CodecZstd {
			require.Contains(d.t, codecNames, codec.String())
		}
	}
}

func (d *deployment) createSettings() {
	// A scheduled collection would be due or not, depending on the date on which the data is opened.
	d.runAsAdmin("gc schedule off")
	d.runAsAdmin("retention set app --keep-last 5 --keep-days 30")
	d.Tokens["site"] = d.runAsAdmin("token create --site depot --repository app --description test-only")
	d.Tokens["pull"] = d.runAsAdmin("token create --scope pull --description test-only")
	d.Tokens["revoked"] = d.runAsAdmin("token create --site lab --description test-only")
	d.runAsAdmin("uplink set depot --mbps 100 --monthly-budget 20GB")
}

func (d *deployment) publishBuilds() {
	d.updateAgentTwice()
	d.pushBuild("candidate", 2, "app:candidate")
	d.runCommand(d.Tokens["revoked"], "pull app:stable --data-dir revoked"+robotFlags)
	require.NoError(d.t, immutable.RemoveAll(d.getPath("revoked")))
	d.runAsAdmin("tag set app:stable app:deleted")
	d.runAsAdmin("tag delete app:deleted")
	d.runAsAdmin("rollout start app:candidate app:stable --site depot")
	d.runAsAdmin("robot revoke picker --site lab")
}

func (d *deployment) updateAgentTwice() {
	d.pushBuild("previous", 0, "app:stable")
	agent := d.newCommand(d.Tokens["site"], "agent --data-dir robot --follow app:stable"+robotFlags)
	agent.Stderr = d.t.Output()
	require.NoError(d.t, agent.Start())
	d.t.Cleanup(func() { _ = agent.Wait() }) // It has an effect only after a failure.
	d.runAsAdmin("rollout wait app:stable")
	d.pushBuild("current", 1, "app:stable")
	d.runAsAdmin("rollout wait app:stable")
	require.NoError(d.t, agent.Process.Signal(os.Interrupt))
	require.NoError(d.t, agent.Wait())
	require.NoError(d.t, os.RemoveAll(d.getPath("robot/agent/control.sock")))
	require.NoError(d.t, os.RemoveAll(d.getPath("robot/store/seal")))
}

// listMembers returns the files of build 0, 1 or 2. They include an input of each codec.
func listMembers(t *testing.T, buildIndex int) []ocitest.Member {
	symlink := ocitest.NewSymlink("symlink", "etc/build")
	symlink.Mode = 0o777
	fatbins := gputest.GenerateFatbins(100, buildIndex)
	members := []ocitest.Member{
		ocitest.NewDirectory("etc"), ocitest.NewFile("etc/build", fmt.Sprint(buildIndex)), ocitest.NewFile("etc/empty", ""),
		symlink, ocitest.NewFile("chunked", strings.Repeat("01234567", pack.ChunkSize/8+1)),
		ocitest.NewFile("weights", string(generateWeights(buildIndex == 2))),
		ocitest.NewFile("libkernels.so", string(gputest.BuildELF(
			// The GPU codec needs a file of 256 KiB whose fatbins span 32 KiB. The rest then gets the executable codec.
			gputest.Section{Name: ".rodata", Data: bytes.Repeat(archivetest.GenerateText(1, 4096), 64)[buildIndex:]},
			gputest.Section{Name: ".nv_fatbin", Data: slices.Concat(fatbins, make([]byte, 32<<10), fatbins)}))),
	}
	for _, prefix := range []string{"delta/testdata/amd64", "bundle/testdata/container", "bundle/testdata/archive", "delta/container/testdata/frames", "delta/container/testdata/png"} {
		content, err := os.ReadFile("../../" + prefix + []string{".base", ".base", ".target"}[buildIndex])
		require.NoError(t, err)
		if buildIndex == 0 {
			content = content[:len(content)*9/10]
		}
		member := ocitest.NewFile(filepath.Base(prefix), string(content))
		member.Mode = 0o750
		members = append(members, member)
	}
	return members
}

// generateWeights returns 128 KiB of floats, the smallest file that gets its own codec.
// Most values recur, which keeps the archive small, but no long range does, because it would be copied.
func generateWeights(isFineTuned bool) (content []byte) {
	for index := range uint64(32 << 10) {
		seed := index % 2048
		if index%32 == 0 {
			seed = index
		}
		value := float32(rand.New(rand.NewPCG(seed, 1)).NormFloat64() / 50)
		if isFineTuned { // With many unchanged values, the delta codec would be shorter.
			value *= 1.1
		}
		content = binary.LittleEndian.AppendUint32(content, math.Float32bits(value)&0xffff0000)
	}
	return content
}

func (d *deployment) recordImage(key, repository, tag string, members []ocitest.Member) {
	recorded := decodeJSON[image](d.t, d.runAsAdmin("tag get --json "+tag))
	recorded.Repository, recorded.Files = repository, map[string]string{}
	for _, member := range members {
		recorded.Files[member.Name] = describeFile(member.FileInfo(), []byte(member.Content+member.Linkname))
	}
	d.Images[key] = recorded
}

func (d *deployment) pushBuild(key string, buildIndex int, tag string) {
	members, source := listMembers(d.t, buildIndex), ocitest.NewLayout(d.t, d.getPath("source"))
	source.AddTag("latest", source.AddImage("amd64", ocitest.BuildLayer(d.t, members...)))
	d.runAsAdmin("push oci:source:latest " + tag)
	require.NoError(d.t, os.RemoveAll(source.Directory))
	d.recordImage(key, "app", tag, members)
}

// pushOCIImage pushes an image, and an artifact that refers to it, with an OCI client. It returns the layer's digest.
func (d *deployment) pushOCIImage() (layerHex string) {
	members := []ocitest.Member{ocitest.NewFile("manual", string(archivetest.GenerateText(1, 150_000)))}
	source, layer := ocitest.NewLayout(d.t, d.t.TempDir()), ocitest.BuildLayer(d.t, members...)
	descriptor := source.AddImage("amd64", layer)
	source.AddTag("latest", descriptor)
	subject := v1.Descriptor{MediaType: types.OCIManifestSchema1, Size: descriptor.Size, Digest: v1.Hash{Algorithm: "sha256", Hex: descriptor.Digest.Encoded()}}
	pushed, err := layout.Path(source.Directory).Image(subject.Digest)
	require.NoError(d.t, err)
	repository, options := d.connectOCI(d.cluster.AdminToken)
	require.NoError(d.t, remote.Write(repository.Tag("latest"), pushed, options...))

	artifact := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), "application/vnd.example.sbom")
	artifact, err = mutate.AppendLayers(artifact, static.NewLayer([]byte("bill of materials"), "text/plain"))
	require.NoError(d.t, err)
	artifact = mutate.Subject(artifact, subject).(v1.Image)
	artifactDigest, err := artifact.Digest()
	require.NoError(d.t, err)
	d.OCIImage, d.OCIArtifact = subject.Digest.String(), artifactDigest.String()
	require.NoError(d.t, remote.Write(repository.Digest(d.OCIArtifact), artifact, options...))
	d.recordImage("oci", "tools", "tools:latest", members)
	return object.ComputeDigest(layer.Blob).Hex()
}

func (d *deployment) writeArchive(path string) {
	encoded, err := json.MarshalIndent(d.expectations, "", "  ")
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(d.getPath(expectationsFileName), encoded, 0o600))
	require.NoError(d.t, os.WriteFile(d.getPath("TEST-ONLY-KEYS.txt"), []byte("These keys and tokens are public. Use them only in tests.\n"), 0o600))
	// These files contain absolute paths, and Wisp does not read them.
	require.NoError(d.t, os.Remove(d.getPath("cluster/cluster.json")))
	require.NoError(d.t, os.Remove(d.cluster.Nodes[0].LogFile))
	// The layers of stubs are a cache that no copy can use.
	require.NoError(d.t, os.RemoveAll(d.getPath("robot/trees")))
	for file := range describeTree(d.t, d.directory) {
		if strings.HasPrefix(file, "robot/agent/identity") {
			continue // It names its last directory, to recognize a copy. Once that is deleted, the robot counts as moved.
		}
		content, _ := os.ReadFile(d.getPath(file)) // A directory has no content.
		require.False(d.t, bytes.Contains(content, []byte(d.directory)), "%s contains an absolute path", file)
	}
	var output bytes.Buffer
	writer := tar.NewWriter(&output)
	require.NoError(d.t, writer.AddFS(os.DirFS(d.directory)))
	require.NoError(d.t, writer.Close())
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20), zstd.WithEncoderConcurrency(1))
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(path, encoder.EncodeAll(output.Bytes(), nil), 0o644))
}
