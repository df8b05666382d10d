package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// parseCommand returns the named command with arguments and a config file applied.
func parseCommand(t *testing.T, name, config string, arguments ...string) (*cobra.Command, error) {
	path := filepath.Join(t.TempDir(), "wisp.toml")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	command, _, err := NewRootCommand().Find([]string{name})
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags(append(arguments, "--config-file", path)))
	return command, command.Root().PersistentPreRunE(command, nil)
}

func TestConfigFileYieldsToFlagsAndEnvironment(t *testing.T) {
	t.Setenv("WISP_DATA_DIR", "/environment")
	command, err := parseCommand(t, "agent", "\ufeffregistry = ['https://a:1', 'https://b:1']\r\ndata_dir = '/file'\r\nca_file = 'ca.pem'\r\n"+
		"[agent]\r\nfollow = ['app:stable', 'maps:stable']\r\nname = 'file'\r\n", "--name", "flag")
	require.NoError(t, err)
	require.Equal(t, "https://a:1,https://b:1", getSetting(command, "registry"))
	require.Equal(t, "/environment", getSetting(command, "data-dir"))
	require.Equal(t, filepath.Join(filepath.Dir(getSetting(command, "config-file")), "ca.pem"), getSetting(command, "ca-file"))
	require.Equal(t, "app:stable,maps:stable", getSetting(command, "follow"))
	require.Equal(t, "flag", getSetting(command, "name"))
}

func TestConfigErrorsNameKeyValueAndAlternatives(t *testing.T) {
	t.Parallel()
	for config, expected := range map[string]string{
		"servers = 'a'":                 `unknown key servers = a: expected one of .*registry.*\[agent\]`,
		"[agent]\nhealth_check = false": `health_check = false: wrong type; expected type string`,
		"[agent]\non_activate = 0":      `on_activate = 0: wrong type`,
		"[agent]\nplatform = 'arm64'":   `invalid --platform: .*os/architecture`,
		"token_file = '~/token'":        `~ is not expanded`,
		"version = 2":                   `invalid value version = 2: expected 1`,
		"[agent]\nfolow = 'a'":          `in \[agent\]: unknown key folow = a: expected one of .*follow`,
		"[agent]\nholder_timeout = 5":   `holder_timeout = 5: .*expected type duration`,
		"[agent]\nlog_level = 'loud'":   `log_level = loud: .*debug, info, warn or error`,
		"[agent]\nname = ['a', 'b']":    `name = \[a b\]: wrong type; expected type string`,
		"[agent]\nfollow = app:stable":  `(?s)invalid TOML.*2\| follow = app:stable`,
	} {
		_, err := parseCommand(t, "agent", config)
		require.Error(t, err, config)
		require.Regexp(t, expected, err.Error())
	}
}

func TestPullWithoutAnAgentUsesTheAgentTable(t *testing.T) {
	t.Parallel()
	command, err := parseCommand(t, "pull", "version = 1\n[agent]\nname = 'picker'\nplatform = 'linux/arm/v7'\nfollow = ['app:stable']")
	require.NoError(t, err)
	require.Equal(t, "picker", getSetting(command, "name"))
	require.Equal(t, "linux/arm/v7", getSetting(command, "platform"))
}

func TestAdoptUsesThePlatformOfTheAgent(t *testing.T) {
	t.Parallel()
	command, err := parseCommand(t, "adopt", "[agent]\nplatform = 'linux/arm/v7'")
	require.NoError(t, err)
	require.Equal(t, "linux/arm/v7", getSetting(command, "platform"))
}

func TestInvalidPortsAreRefused(t *testing.T) {
	t.Setenv("WISP_TOKEN", "token")
	for _, flag := range []string{"--peers=127.0.0.1:70000", "--peers=127.0.0.1:", "--peers=127.0.0.1:0", "--registry=https://127.0.0.1:70000"} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		command := NewRootCommand()
		command.SetArgs([]string{"agent", "--listen=127.0.0.1:0", "--registry=https://127.0.0.1:1", "--data-dir", t.TempDir(), flag})
		require.ErrorContains(t, command.ExecuteContext(ctx), "port from 1 to 65535", flag)
		cancel()
	}
}

func TestPushAcceptsAPlatformPrefix(t *testing.T) {
	t.Parallel()
	command, _, err := NewRootCommand().Find([]string{"push"})
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags([]string{"--config-file", os.DevNull, "--platform", "linux"}))
	require.NoError(t, prepareFlags(command, nil))
}
