package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	defaultConfigPath = "/etc/wisp/wisp.toml"
	agentTableName    = "agent"
	versionKey        = "version"
	// configVersion is the format version of the config file, and of any file without versionKey.
	configVersion int64 = 1
)

// prepareFlags applies the config file, and validates the flags that many commands have.
func prepareFlags(command *cobra.Command, _ []string) error {
	if err := applyConfigFile(command); err != nil {
		return err
	}
	// A push selects by a prefix, such as "linux", and fails if its source has no such platform.
	if flag := command.Flag("platform"); flag != nil && flag.Value.String() != flag.DefValue && command.Name() != "push" {
		if err := manifest.ValidatePlatform(flag.Value.String()); err != nil {
			return fmt.Errorf("invalid --platform: %w", err)
		}
	}
	return nil
}

// applyConfigFile gives flags the values of the config file, unless the command line or environment sets them.
// Top-level keys are the global flags, and the keys of the agent table are those of "wisp agent".
func applyConfigFile(command *cobra.Command) error {
	explicitPath := getSetting(command, "config-file")
	path := cmp.Or(explicitPath, defaultConfigPath)
	content, err := readTextFile(path)
	if explicitPath == "" && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = applyConfig(command, content, filepath.Dir(path))
	}
	if err != nil {
		return fmt.Errorf("config file %s: %w", path, err)
	}
	return nil
}

func applyConfig(command *cobra.Command, content []byte, directory string) error {
	root := command.Root()
	var table map[string]any
	if err := toml.Unmarshal(content, &table); err != nil {
		if syntaxError, found := errors.AsType[*toml.DecodeError](err); found {
			return fmt.Errorf("invalid TOML:\n%s", syntaxError.String())
		}
		return err
	}
	if version, found := table[versionKey]; found && version != configVersion {
		return fmt.Errorf("invalid value %s = %#v: expected %d", versionKey, version, configVersion)
	}
	delete(table, versionKey)
	if agentTable, found := table[agentTableName].(map[string]any); found {
		agentCommand, _, err := root.Find([]string{agentTableName})
		if err := errors.Join(err, applyTable(agentCommand.LocalFlags(), agentTable, directory)); err != nil {
			return fmt.Errorf("in [%s]: %w", agentTableName, err)
		}
		if (command != agentCommand && command.Flag("peers") != nil) || command.Name() == "adopt" {
			if err := applyRobotKeys(command.LocalFlags(), agentTable, directory); err != nil {
				return err
			}
		}
		delete(table, agentTableName)
	}
	return applyTable(root.PersistentFlags(), table, directory, versionKey, "["+agentTableName+"]")
}

// applyRobotKeys gives a command that fills the store in place of the agent the agent's name, platform and peers.
func applyRobotKeys(flags *pflag.FlagSet, agentTable map[string]any, directory string) error {
	maps.DeleteFunc(agentTable, func(key string, _ any) bool { return flags.Lookup(strings.ReplaceAll(key, "_", "-")) == nil })
	return applyTable(flags, agentTable, directory)
}

func applyTable(flags *pflag.FlagSet, table map[string]any, directory string, otherKeys ...string) error {
	flagsByKey := map[string]*pflag.Flag{}
	flags.VisitAll(func(flag *pflag.Flag) { flagsByKey[strings.ReplaceAll(flag.Name, "-", "_")] = flag })
	delete(flagsByKey, "help")
	delete(flagsByKey, "config_file")
	for _, key := range slices.Sorted(maps.Keys(table)) {
		flag := flagsByKey[key]
		if flag == nil {
			return fmt.Errorf("unknown key %s = %v: expected one of %s", key, table[key], strings.Join(append(slices.Sorted(maps.Keys(flagsByKey)), otherKeys...), ", "))
		}
		if flag.Changed || os.Getenv(variablesByFlag[flag.Name]) != "" {
			continue
		}
		if err := setFlag(flag, table[key], directory); err != nil {
			return fmt.Errorf("invalid value %s = %v: %w; expected type %s (%s)", key, table[key], err, flag.Value.Type(), flag.Usage)
		}
	}
	return nil
}

// setFlag resolves a relative path against directory.
func setFlag(flag *pflag.Flag, value any, directory string) (err error) {
	if tables, isTableFlag := flag.Value.(*referenceTables); isTableFlag {
		return tables.appendTables(value, directory)
	}
	_, isListFlag := flag.Value.(pflag.SliceValue)
	switch value := value.(type) {
	case string:
		isPath := strings.HasSuffix(flag.Name, "-file") || strings.HasSuffix(flag.Name, "-dir") || flag.Name == publisherKeyFlag
		if (isPath || strings.HasSuffix(flag.Name, "-address")) && strings.HasPrefix(value, "~") {
			if _, err := os.Stat(filepath.Join(directory, value)); err != nil { // Release 2 may have stored data there.
				return errors.New("~ is not expanded, so write the absolute path")
			}
		}
		if isPath && value != "" && !filepath.IsAbs(value) {
			value = filepath.Join(directory, value)
		}
		return flag.Value.Set(value)
	case bool, int64, float64:
		// A robot's name may be a number.
		if _, isInteger := value.(int64); !strings.HasPrefix(flag.Value.Type(), "string") || (isInteger && flag.Name == "name") {
			return flag.Value.Set(fmt.Sprint(value))
		}
	case []any:
		if isListFlag {
			for _, element := range value {
				err = errors.Join(err, setFlag(flag, element, directory))
			}
			return err
		}
	}
	return errors.New("wrong type")
}
