package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/server"
)

func initializeCluster(directory server.ClusterDirectory, nodeTexts string) error {
	var nodes []server.NodeAddress
	for text := range strings.FieldsSeq(nodeTexts) {
		node, err := server.ParseNodeAddress(text)
		if err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	return directory.Initialize(nodes, nil)
}

func TestInitializeRefusesInvalidNodes(t *testing.T) {
	t.Parallel()
	for nodeTexts, expected := range map[string]string{
		"localhost:1":                 "expected NAME=HOST:PORT",
		"../a=localhost:1":            "invalid node name",
		"ca.pem=localhost:1":          "reserved",
		"a=localhost":                 "expected HOST:PORT",
		"a=0.0.0.0:1":                 "specific IP address",
		"a=localhost:65535":           "port from 1 to 65535",
		"a=localhost:1 b=localhost:3": "invalid node count 2",
		"a=localhost:1 b=localhost:2 c=localhost:10": `"localhost:2" is used twice`,
	} {
		directory := filepath.Join(t.TempDir(), "cluster")
		require.ErrorContains(t, initializeCluster(server.ClusterDirectory(directory), nodeTexts), expected)
		require.NoDirExists(t, directory)
	}
}

func TestInitializeProtectsSecrets(t *testing.T) {
	t.Parallel()
	directory := server.ClusterDirectory(t.TempDir())
	require.NoError(t, initializeCluster(directory, "a=[::1]:7443"))
	require.ErrorContains(t, initializeCluster(directory, "a=[::1]:7443"), "refusing to overwrite")
	for _, name := range []string{"admin-token", "secrets.v1", "a/node-key.pem", "a/robot-ca-key.pem", "a/signing-key.pem"} {
		info, err := os.Stat(filepath.Join(string(directory), name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode(), name)
	}
	require.NoFileExists(t, filepath.Join(string(directory), "a/secrets.v1"))
}

func generateConfigText(t testing.TB) string {
	directory := server.ClusterDirectory(t.TempDir())
	require.NoError(t, initializeCluster(directory, "a=localhost:7443"))
	content, err := os.ReadFile(directory.ConfigPath("a"))
	require.NoError(t, err)
	return string(content)
}

func loadConfigText(t *testing.T, text string) (server.Config, error) {
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return server.LoadConfig(path)
}

func TestLoadConfigNamesTheInvalidKey(t *testing.T) {
	t.Parallel()
	text := generateConfigText(t)
	config, err := loadConfigText(t, "\uFEFF"+strings.ReplaceAll(text, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7444", config.RaftListen)
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"raft_listen", "raft_lisen", "raft_lisen"},
		{"version = 1", "version = 2", "actual format version 2"},
		{"version = 1", "version = 'one'", "version = 'one'"},
		{"127.0.0.1:7443", "7443", `invalid listen "7443"`},
		{"name = 'a'", "name = 'b'", `name "b" is not listed`},
	} {
		_, err := loadConfigText(t, strings.Replace(text, testCase.original, testCase.replacement, 1))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func FuzzLoadConfig(f *testing.F) {
	f.Add(generateConfigText(f))
	f.Fuzz(func(t *testing.T, text string) {
		if config, err := loadConfigText(t, text); err == nil {
			require.NoError(t, server.ValidateNodeCount(len(config.Nodes)))
		}
	})
}

func FuzzParseNodeAddress(f *testing.F) {
	f.Add("a=[::1]:7443,localhost:2380")
	f.Fuzz(func(t *testing.T, text string) {
		if node, err := server.ParseNodeAddress(text); err == nil {
			require.Equal(t, node.Name+"="+node.Address, strings.TrimSuffix(text, ","+node.RaftAddress))
		}
	})
}

func TestNewConfigurationsKeepOriginalLayersIfANodeDoes(t *testing.T) {
	t.Parallel()
	source, moved := server.ClusterDirectory(t.TempDir()), server.ClusterDirectory(t.TempDir())
	require.NoError(t, source.Initialize([]server.NodeAddress{{Name: "a", Address: "127.0.0.1:1", RaftAddress: "127.0.0.1:2"}}, nil))
	content, err := os.ReadFile(source.ConfigPath("a"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(source.ConfigPath("a"), append([]byte("keep_original_layers = true\n"), content...), 0o600))

	require.NoError(t, moved.InitializeFrom(source, []server.NodeAddress{{Name: "b", Address: "127.0.0.1:3", RaftAddress: "127.0.0.1:4"}}, nil))
	config, err := server.LoadConfig(moved.ConfigPath("b"))
	require.NoError(t, err)
	require.True(t, config.KeepsOriginalLayers)
}
