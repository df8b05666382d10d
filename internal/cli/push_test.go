package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestPushCommandMovesTagOnlyOnSuccess(t *testing.T) {
	t.Parallel()
	program, cluster, cacheDirectory := testenv.BuildWisp(t), servertest.Start(t, 1), t.TempDir()
	target := protocol.Reference{Repository: "robot/app", Tag: "stable"}
	runCommand := func(location string, environment ...string) (stdout []byte, stderr string, err error) {
		command := exec.CommandContext(t.Context(), program, "push", location, target.String(), "--json")
		command.Env = append([]string{
			"WISP_REGISTRY=" + cluster.Endpoints[0], "WISP_TOKEN=" + cluster.AdminToken,
			"WISP_CA_FILE=" + cluster.Directory.CAPath(), "XDG_CACHE_HOME=" + cacheDirectory,
		}, environment...)
		var errorOutput strings.Builder
		command.Stderr = &errorOutput
		stdout, err = command.Output()
		return stdout, errorOutput.String(), err
	}
	layout := ocitest.NewLayout(t, t.TempDir())
	addImage := func(tag string, modifyBlob func([]byte) []byte) string {
		layer := ocitest.BuildLayer(t, ocitest.NewFile("version", tag))
		location := layout.AddTag(tag, layout.AddImage("amd64", layer))
		require.NoError(t, os.WriteFile(layout.GetBlobPath(digest.FromBytes(layer.Blob)), modifyBlob(layer.Blob), 0o600))
		return location
	}

	pushed, stderr, err := runCommand(addImage("first", bytes.Clone))
	require.NoError(t, err, stderr)
	require.Regexp(t, `(?s)scan: .*\(100%\)\nupload: .*\(100%\)\n$`, stderr)

	valid := addImage("second", bytes.Clone)
	for expected, arguments := range map[string][]string{
		"truncated or corrupt blob": {addImage("truncated", func(blob []byte) []byte { return blob[:40] })},
		"truncated or corrupt data": {addImage("corrupt", func(blob []byte) []byte { return append(blob[:40:40], make([]byte, len(blob)-40)...) })},
		"token":                     {valid, "WISP_TOKEN=wrong"},
		"scope":                     {valid, "WISP_TOKEN=" + cluster.CreateToken(protocol.ScopePull, "")},
		"registry is unreachable":   {valid, "WISP_REGISTRY=https://" + servertest.FindFreeAddress(t)},
	} {
		stdout, stderr, err := runCommand(arguments[0], arguments[1:]...)
		require.Error(t, err)
		require.Empty(t, stdout)
		require.Contains(t, stderr, expected)
		t.Log(stderr)
	}

	var actual struct {
		Digest        string `json:"digest"`
		Sequence      uint64 `json:"sequence"`
		UploadedBytes int64  `json:"uploaded_bytes"`
	}
	require.NoError(t, json.Unmarshal(pushed, &actual))
	resolution, err := cluster.Nodes[0].Metadata.Tags.Resolve(t.Context(), target)
	require.NoError(t, err)
	expected, err := resolution.Record.DecodeUnverified()
	require.NoError(t, err)
	require.Equal(t, expected.Version.String(), actual.Digest)
	require.Equal(t, expected.Sequence, actual.Sequence)
	require.Positive(t, actual.UploadedBytes)
}
