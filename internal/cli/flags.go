package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// variablesByFlag names the environment variable that a flag overrides.
var variablesByFlag = map[string]string{
	"config-file": "WISP_CONFIG_FILE", "registry": "WISP_REGISTRY", "token-file": "WISP_TOKEN", "ca-file": "WISP_CA_FILE", "data-dir": "WISP_DATA_DIR",
	"hardware-id-file": "WISP_HARDWARE_ID_FILE",
}

func addGlobalFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.String("config-file", "", "TOML file of defaults for flags (default $WISP_CONFIG_FILE, or "+defaultConfigPath+")")
	flags.StringSlice("registry", nil, "comma-separated https://host:port registry endpoints (default $WISP_REGISTRY)")
	flags.String("token-file", "", "file that holds the token (default: the value of $WISP_TOKEN)")
	flags.String("ca-file", "", "PEM file of the registry's certificate authority (default $WISP_CA_FILE)")
	flags.String("data-dir", "", "state directory of an agent, a registry node or a local cluster (default $WISP_DATA_DIR)")
}

// getSetting returns the value of a global flag, or else of its environment variable.
func getSetting(command *cobra.Command, flagName string) string {
	value := command.Flag(flagName).Value
	text := value.String()
	if list, isList := value.(pflag.SliceValue); isList {
		text = strings.Join(list.GetSlice(), ",")
	}
	return cmp.Or(text, os.Getenv(variablesByFlag[flagName]))
}

// getDataDirectory returns the absolute path of --data-dir.
func getDataDirectory(command *cobra.Command) (string, error) {
	directory := getSetting(command, "data-dir")
	if directory == "" {
		return "", errors.New("no data directory: set --data-dir or WISP_DATA_DIR")
	}
	return filepath.Abs(directory)
}

// loadClientConfig reads --registry, --token-file and --ca-file.
func loadClientConfig(command *cobra.Command) (client.Config, error) {
	config, err := loadCommandConfig(command)
	if err == nil {
		config.Token, err = loadToken(command)
	}
	return config, err
}

// loadCommandConfig is loadRegistryConfig for a command without an enrollment, which would tell it of removed nodes.
func loadCommandConfig(command *cobra.Command) (client.Config, error) {
	config, err := loadRegistryConfig(command)
	config.IsCommand, config.RemovalQueryTimeout = true, client.DefaultRemovalQueryTimeout
	if revoked := openRevokedNodes(getSetting(command, "ca-file"), config.Endpoints); revoked != nil {
		config.VerifyNode, config.RecordRevokedNodes = revoked.verifyNode, revoked.recordNumbers
	}
	return config, err
}

// loadRegistryConfig reads --registry and --ca-file.
func loadRegistryConfig(command *cobra.Command) (client.Config, error) {
	endpoints := strings.Fields(strings.ReplaceAll(getSetting(command, "registry"), ",", " "))
	if len(endpoints) == 0 {
		return client.Config{}, errors.New("no registry: set --registry or WISP_REGISTRY")
	}
	config := client.Config{Endpoints: endpoints, ProtectsAdminToken: true}
	if path := getSetting(command, "ca-file"); path != "" {
		content, err := readTextFile(path)
		if err == nil {
			config.Roots, err = transport.ParseAuthorities(content)
		}
		if err != nil {
			return client.Config{}, fmt.Errorf("read CA file %s: %w", path, err)
		}
	}
	return config, nil
}

func loadToken(command *cobra.Command) (string, error) {
	text := os.Getenv("WISP_TOKEN")
	if path := command.Flag("token-file").Value.String(); path != "" {
		content, err := readTextFile(path)
		if err != nil {
			return "", fmt.Errorf("read token file: %w", err)
		}
		text = string(content)
	}
	switch words := strings.Fields(text); len(words) {
	case 0:
		return "", errors.New("no token: set --token-file to a file that holds one, or set WISP_TOKEN")
	case 1:
		return words[0], nil
	default:
		return "", fmt.Errorf("invalid token: expected one word, found %d", len(words))
	}
}

// newClient returns a registry client for the global flags. The caller closes it.
func newClient(command *cobra.Command) (*client.Client, error) {
	config, err := loadClientConfig(command)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// callRegistry makes one call with a client for the global flags.
func callRegistry[Request, Response any](command *cobra.Command, route protocol.Route[Request, Response], request Request) (response Response, err error) {
	registry, err := newClient(command)
	if err != nil {
		return response, err
	}
	defer registry.Close()
	return client.Call(command.Context(), registry, route, request)
}

// readTextFile returns a file that a person may have saved with a byte order mark, as UTF-8.
func readTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return content, err
}
