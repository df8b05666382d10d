package compatibility

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	expectationsFileName = "expected.json"
	commandTimeout       = 5 * time.Minute
	// robotFlags replace the defaults that depend on the machine.
	robotFlags = " --name picker --platform linux/amd64 --listen 127.0.0.1:0"
)

// expectations describes the content of a release's data.
type expectations struct {
	// Tokens has the keys "site", "pull" and "revoked".
	Tokens map[string]string `json:"tokens"`
	// Images has the keys "previous", "current", "candidate" and "oci".
	Images map[string]image `json:"images"`
	// OCIImage and OCIArtifact are the digests of an OCI manifest and of its referrer.
	OCIImage    string `json:"oci_image"`
	OCIArtifact string `json:"oci_artifact"`
	// Outputs maps commands to their JSON output.
	Outputs map[string]any `json:"outputs"`
}

type image struct {
	Repository string `json:"repository"`
	Digest     string `json:"digest"`
	// Files maps paths to the result of describeFile for the pushed input.
	Files map[string]string `json:"files"`
}

func (i image) getReference() string { return i.Repository + "@" + i.Digest }

// deployment is a temporary directory with the subdirectories cluster, robot, backup and seed.
type deployment struct {
	expectations
	t                   *testing.T
	directory, endpoint string
	cluster             *localcluster.Cluster
}

// openRelease extracts a release's archive, and moves its node to free ports.
func openRelease(t *testing.T, path string) *deployment {
	d := &deployment{t: t, directory: t.TempDir()}
	d.extractArchive(path)
	require.NoError(t, json.Unmarshal(d.readFile(expectationsFileName), &d.expectations))

	const configPath = "cluster/config/node1/config.toml"
	config, err := server.LoadConfig(d.getPath(configPath))
	require.NoError(t, err)
	addresses, err := server.FindFreeAddresses(2)
	require.NoError(t, err)
	d.replaceText(configPath, config.Listen, addresses[0], config.RaftListen, addresses[1])
	d.endpoint = "https://" + addresses[0]
	return d
}

// extractArchive gives every file a new inode and mtime, as a copy to another disk does.
func (d *deployment) extractArchive(path string) {
	compressed, err := os.ReadFile(path)
	require.NoError(d.t, err)
	content, err := zstd.DecodeTo(nil, compressed)
	require.NoError(d.t, err)
	for archive := tar.NewReader(bytes.NewReader(content)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(d.t, err)
		if header.Typeflag == tar.TypeDir {
			err = os.Mkdir(d.getPath(header.Name), 0o700)
		} else if content, err = io.ReadAll(archive); err == nil {
			err = os.WriteFile(d.getPath(header.Name), content, header.FileInfo().Mode())
		}
		require.NoError(d.t, err)
	}
}

// runForEachRelease calls check in parallel subtests, each with its own copy of a release's data.
func runForEachRelease(t *testing.T, check func(*testing.T, *deployment)) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*" + releaseSuffix)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), releaseSuffix), func(t *testing.T) {
			t.Parallel()
			check(t, openRelease(t, path))
		})
	}
}

func (d *deployment) getPath(path string) string { return filepath.Join(d.directory, path) }

func (d *deployment) readFile(path string) []byte {
	content, err := os.ReadFile(d.getPath(path))
	require.NoError(d.t, err)
	return content
}

// replaceText applies pairs of old and new strings to a file.
func (d *deployment) replaceText(path string, pairs ...string) {
	require.NoError(d.t, os.WriteFile(d.getPath(path), []byte(strings.NewReplacer(pairs...).Replace(string(d.readFile(path)))), 0o600))
}

func (d *deployment) startCluster(path string) {
	cluster, err := localcluster.Start(d.t.Context(), localcluster.Options{Directory: d.getPath(path), Executable: testenv.BuildWisp(d.t), NodeCount: 1})
	require.NoError(d.t, err)
	d.t.Cleanup(cluster.Stop)
	d.cluster, d.endpoint = cluster, cluster.Nodes[0].Endpoint
}

// newCommand returns a wisp command with space-separated arguments. It ends with the test at the latest.
func (d *deployment) newCommand(token, arguments string) *exec.Cmd {
	executable := testenv.BuildWisp(d.t)
	ctx, cancel := context.WithTimeout(d.t.Context(), commandTimeout)
	d.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, executable, strings.Fields(arguments)...)
	command.Dir = d.directory
	command.Env = []string{
		"WISP_REGISTRY=" + d.endpoint, "WISP_TOKEN=" + token, "WISP_CA_FILE=cluster/config/ca.pem",
		"WISP_CONFIG_FILE=" + os.DevNull, "XDG_CACHE_HOME=" + d.t.TempDir(), "TMPDIR=" + os.TempDir(),
	}
	return command
}

// tryCommand returns the standard output of a command, or an error that includes its standard error.
func (d *deployment) tryCommand(token, arguments string) (string, error) {
	var standardError strings.Builder
	command := d.newCommand(token, arguments)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("wisp %s: %w\n%s%s", arguments, err, output, &standardError)
	}
	return strings.TrimSpace(string(output)), nil
}

func (d *deployment) runCommand(token, arguments string) string {
	output, err := d.tryCommand(token, arguments)
	require.NoError(d.t, err)
	return output
}

func (d *deployment) runAsAdmin(arguments string) string {
	return d.runCommand(d.cluster.AdminToken, arguments)
}

func (d *deployment) runOnRobot(arguments string) string {
	return d.runCommand(d.Tokens["site"], arguments+" --data-dir robot")
}

// connectOCI returns the repository of the OCI push, and the options with which to reach it.
func (d *deployment) connectOCI(token string) (name.Repository, []remote.Option) {
	repository, err := name.NewRepository(strings.TrimPrefix(d.endpoint, "https://") + "/tools")
	require.NoError(d.t, err)
	transport := &http.Transport{TLSClientConfig: transport.NewTLSConfig(), ForceAttemptHTTP2: true}
	transport.TLSClientConfig.RootCAs = d.cluster.ClientConfig.Roots
	d.t.Cleanup(transport.CloseIdleConnections)
	return repository, []remote.Option{
		remote.WithContext(d.t.Context()), remote.WithTransport(transport), remote.WithAuth(&authn.Basic{Username: "test", Password: token}),
	}
}

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}
