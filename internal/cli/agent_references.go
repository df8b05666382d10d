package cli

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

const referenceFlag = "reference"

// referenceTable is one [[agent.reference]] of the config file.
type referenceTable struct {
	agent.ReferenceConfig
	keyPaths []string
}

// referenceTables is the value of a hidden flag that only the config file can set.
type referenceTables []referenceTable

func addReferenceTables(flags *pflag.FlagSet) *referenceTables {
	tables := &referenceTables{}
	flags.VarPF(tables, referenceFlag, "", "a followed reference with its own directory, hooks, health check and keys").Hidden = true
	return tables
}

func (t *referenceTables) String() string { return "" }

func (t *referenceTables) Type() string { return "[[agent.reference]]" }

func (t *referenceTables) Set(string) error {
	return errors.New("write a table [[agent.reference]] in the config file")
}

// appendTables decodes a TOML array of tables. It resolves the paths of keys against directory.
func (t *referenceTables) appendTables(value any, directory string) error {
	elements, isArray := value.([]any)
	if !isArray {
		return errors.New("wrong type")
	}
	for _, element := range elements {
		table, isTable := element.(map[string]any)
		if !isTable {
			return errors.New("wrong type")
		}
		decoded, err := decodeReferenceTable(table, directory)
		if err != nil {
			return err
		}
		*t = append(*t, decoded)
	}
	return nil
}

func decodeReferenceTable(table map[string]any, directory string) (decoded referenceTable, err error) {
	flags := pflag.NewFlagSet("reference", pflag.ContinueOnError)
	followed := flags.String("follow", "", "the reference")
	isSiteData := flags.Bool("site-data", table["directory"] != nil, `follow what "wisp push --site" has stored for this robot's site`)
	flags.StringVar(&decoded.Directory, "directory", "", `absolute path whose symlink "current" names the active files`)
	flags.StringVar(&decoded.Member, "member", "", "the member of a release that the directory gets")
	flags.StringVar(&decoded.Actions.ReadyHook, "on-ready", "", "shell command")
	flags.StringVar(&decoded.Actions.ActivationHook, "on-activate", "", "shell command")
	flags.StringVar(&decoded.Actions.HealthCheck, "health-check", "", "shell command")
	flags.StringArrayVar(&decoded.keyPaths, publisherKeyFlag, nil, "files with PEM public keys")
	if err := applyTable(flags, table, directory); err != nil {
		return decoded, err
	}

	if decoded.Name, err = protocol.ParseReference(*followed); err != nil {
		return decoded, fmt.Errorf("key follow: %w", err)
	}
	decoded.IsSiteData = *isSiteData
	switch hasDirectory := table["directory"] != nil; {
	case protocol.IsSiteData(decoded.Name.Repository):
		return decoded, fmt.Errorf("invalid follow %q: omit %sSITE/, and set site_data = true", decoded.Name, protocol.SiteDataPrefix)
	case hasDirectory && !filepath.IsAbs(decoded.Directory):
		return decoded, fmt.Errorf("invalid directory %q: expected an absolute path", decoded.Directory)
	case decoded.Member != "" && !hasDirectory:
		return decoded, errors.New("key member needs a directory")
	case decoded.Member != "":
		return decoded, manifest.ValidateMemberName(decoded.Member)
	}
	return decoded, nil
}

// loadReferences reads the keys of t. followed has the agent's other references.
func (t referenceTables) loadReferences(followed []protocol.Reference) (references []agent.ReferenceConfig, err error) {
	for _, table := range t {
		if table.PublisherKeys, err = readPublisherKeys(table.keyPaths); err != nil {
			return nil, err
		}
		others := slices.Clone(references)
		for _, reference := range followed {
			others = append(others, agent.ReferenceConfig{Name: reference})
		}
		for _, other := range others {
			if err := checkReferencePair(table.ReferenceConfig, other); err != nil {
				return nil, fmt.Errorf("invalid [[agent.reference]] for %s: %w", table.Name, err)
			}
		}
		references = append(references, table.ReferenceConfig)
	}
	return references, nil
}

func checkReferencePair(left, right agent.ReferenceConfig) error {
	isInside := func(inner, outer string) bool {
		return strings.HasPrefix(filepath.Clean(inner)+"/", strings.TrimSuffix(filepath.Clean(outer), "/")+"/")
	}
	hasSameKeys := slices.EqualFunc(left.PublisherKeys, right.PublisherKeys, func(first, second publisher.Key) bool { return bytes.Equal(first, second) })
	switch isSameRepository := left.Name.Repository == right.Name.Repository && left.IsSiteData == right.IsSiteData; {
	case isSameRepository && left.Name == right.Name:
		return errors.New("another table, follow or self_update names it too")
	case isSameRepository && !hasSameKeys:
		return fmt.Errorf("%s is in the same repository, and has another publisher_key", right.Name)
	case left.Directory != "" && right.Directory != "" && (isInside(left.Directory, right.Directory) || isInside(right.Directory, left.Directory)):
		return fmt.Errorf("its directory overlaps with %s, that of %s", right.Directory, right.Name)
	}
	return nil
}
