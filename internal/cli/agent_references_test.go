package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidReferenceTablesAreRefused(t *testing.T) {
	const table, maps = "[[agent.reference]]\n", "[[agent.reference]]\nfollow = 'maps:current'\n"
	for content, expected := range map[string]string{
		table + "directory = '/maps'":                     "key follow",
		table + "follow = 'wisp-site/depot/maps:current'": "omit wisp-site/SITE/",
		table + "follow = 'app:stable'":                   "names it too",
		"[agent.reference]\nfollow = 'maps:current'":      "expected type [[agent.reference]]",
		maps + "directory = 'maps'":                       "expected an absolute path",
		maps + "directory = ''":                           "expected an absolute path",
		maps + "on_activat = 'true'":                      "unknown key on_activat",
		maps + "member = 'maps'":                          "needs a directory",
		maps + "publisher_key = ['absent.pub']":           "absent.pub",
		maps + "directory = '/maps'\n" + table + "follow = 'settings:current'\ndirectory = '/maps/settings/'": "overlaps",
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, "wisp.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		command := NewRootCommand()
		command.SetArgs([]string{"agent", "--config-file", path, "--data-dir", directory, "--registry", "https://127.0.0.1:1", "--follow", "app:stable"})
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected, content)
	}
}
