package compatibility

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestUnknownVersionIsRefusedWithoutChanges also adds or retypes a field, as a later version might.
func TestUnknownVersionIsRefusedWithoutChanges(t *testing.T) {
	t.Parallel()
	const (
		configPath   = "cluster/config/node1/config.toml"
		serve        = "registry serve --config " + configPath + " --data-dir cluster/node1"
		agent        = "agent --data-dir robot" + robotFlags
		loadArchive  = "archive load seed --data-dir robot" + robotFlags
		jsonVersion  = `"format_version": 1`
		versionError = "actual format version 23"
	)
	stateEdit := []string{jsonVersion, `"format_version": 23, "tags": 1`}
	backupEdit := []string{jsonVersion, `"format_version": 23, "snapshots": 1`}
	for name, test := range map[string]struct {
		path                     string
		edit                     []string
		command, expectedMessage string
	}{
		"node identity":      {"cluster/node1/node-identity", []string{"format 1", "format 23"}, serve, "format 23"},
		"node configuration": {configPath, []string{"version = 1", "version = 23\nnew_key = 1"}, serve, versionError},
		"store, agent":       {"robot/store/state.json", stateEdit, agent, versionError},
		"store, verify":      {"robot/store/state.json", stateEdit, "verify --data-dir robot" + robotFlags, versionError},
		"store, export":      {"robot/store/state.json", stateEdit, "export app:stable exported --data-dir robot", versionError},
		"robot identity":     {"robot/agent/identity", []string{"\x01\x01\x02\x58\x20", "\x01\x17\x03\x58\x20"}, agent, versionError},
		"backup, verify":     {"backup/wisp-backup.json", backupEdit, "backup verify backup", versionError},
		"backup, create":     {"backup/wisp-backup.json", backupEdit, "backup create backup", versionError},
		"backup, restore":    {"backup/wisp-backup.json", backupEdit, "backup restore backup", versionError},
		"seed archive":       {"seed/index.wisp", []string{"\xa5\x01\x01\x02", "\xa5\x01\x17\x05"}, loadArchive, versionError},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := openRelease(t, "testdata/release-1"+releaseSuffix)
			d.replaceText(test.path, test.edit...)
			topDirectory, _, _ := strings.Cut(test.path, "/")
			expected := describeTree(t, d.getPath(topDirectory))
			_, err := d.tryCommand(d.Tokens["site"], test.command)
			require.ErrorContains(t, err, test.expectedMessage)
			require.NotContains(t, err.Error(), "delete it")
			require.Equal(t, expected, describeTree(t, d.getPath(topDirectory)))
		})
	}
}
