package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestStorageCommands(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	runCommand := func(commandLine string) (string, error) {
		var output strings.Builder
		command := NewRootCommand()
		command.SetOut(&output)
		command.SetArgs(append(strings.Fields(commandLine),
			"--registry", cluster.Endpoints[0], "--ca-file", cluster.Directory.CAPath(), "--token-file", cluster.Directory.AdminTokenPath()))
		err := command.ExecuteContext(t.Context())
		return output.String(), err
	}
	node := cluster.Nodes[0]
	for _, content := range []string{"first", "second", "third"} {
		image := gctest.NewImage(t, nil, []byte(content))
		require.NoError(t, image.Push(t.Context(), ingest.New(node.Metadata, node.Packs), node.Packs, protocol.Reference{Repository: "robot/app", Tag: "stable"}))
	}
	oldest := gctest.NewImage(t, nil, []byte("first")).Reference("robot/app").String()
	for _, step := range []struct{ commandLine, expected string }{
		{"gc", "3 kept, 0 deleted"},
		{"retention set robot/* --keep-last 1", "^$"},
		{"retention list", `robot/\* +1 +0`},
		{"gc --dry-run", "Would delete " + oldest},
		{"gc --json", `"deleted_versions":\["` + oldest + `"\],"kept_version_count":2`},
		{"retention delete robot/*", "^$"},
		{"retention list --json", `^\[\]`},
		{"gc schedule", "Interval: +24h"},
		{"gc schedule 90m", "Interval: +1h30m"},
		{"gc schedule off", "Interval: +off"},
		{"fsck", "2 checked, 0 damaged"},
	} {
		actual, err := runCommand(step.commandLine)
		require.NoError(t, err, step.commandLine)
		require.Regexp(t, step.expected, actual, step.commandLine)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.DataDirectories[0], "packs", "replicas")))
	for commandLine, expected := range map[string]string{
		"fsck":                                   "2 versions and 0 blobs are damaged",
		"gc --min-garbage-percent 101":           "expected 0 to 100",
		"gc schedule 1s":                         "expected at least 10s",
		"gc schedule daily":                      "invalid interval",
		"retention set robot/app":                "keep-last keep-days",
		"retention set robot* --keep-last 1":     "invalid pattern",
		"retention set robot/app --keep-last -1": "invalid argument",
		"retention delete other":                 "no retention policy",
	} {
		_, err := runCommand(commandLine)
		require.ErrorContains(t, err, expected, commandLine)
	}
}
