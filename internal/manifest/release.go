package manifest

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// A release is one manifest that holds several images, its members, each in a top-level directory of its name. Its config
// holds their configs. So it is planned, stored, activated and rolled back as one image, and shared files count once.

// MaxMemberCount limits the images of a release.
const MaxMemberCount = 64

var memberNamePattern = regexp.MustCompile(`^[a-z0-9]+([._-][a-z0-9]+)*$`)

// releaseConfig is an OCI config without layers.
type releaseConfig struct {
	OS           string `json:"os"`
	Architecture string `json:"architecture"`
	Variant      string `json:"variant,omitempty"`
	// Members maps each name to the text of that image's config.
	Members map[string]string `json:"wisp.members"`
}

// ValidateMemberName accepts the names that are also valid in a repository name.
func ValidateMemberName(name string) error {
	const maxLength = 63
	if len(name) > maxLength || !memberNamePattern.MatchString(name) {
		return fmt.Errorf("invalid member name %q: expected at most %d lowercase letters and digits, with single '.', '_' or '-' between them", name, maxLength)
	}
	return nil
}

// NewRelease returns the release of members for platform.
func NewRelease(platform string, members map[string]*Manifest) (*Manifest, error) {
	parsed := splitPlatform(platform)
	config := releaseConfig{OS: parsed.OS, Architecture: parsed.Architecture, Variant: parsed.Variant, Members: map[string]string{}}
	root := newPlaceholder(RootPath)
	root.Mode = 0o755
	release := &Manifest{Entries: []Entry{root}}

	for _, name := range slices.Sorted(maps.Keys(members)) {
		if err := ValidateMemberName(name); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if len(ListMembers(members[name].Config)) > 0 {
			return nil, fmt.Errorf("%w: member %s is itself a release", ErrInvalid, name)
		}
		config.Members[name] = string(members[name].Config)
		release.Entries = appendRenamed(release.Entries, members[name].Entries, func(path string) string {
			return strings.TrimSuffix(name+"/"+path, "/"+RootPath)
		})
	}

	var err error
	release.Config, err = json.Marshal(config)
	return release, errors.Join(err, release.Validate())
}

func appendRenamed(entries, added []Entry, rename func(path string) string) []Entry {
	for _, entry := range added {
		if entry.Path = rename(entry.Path); entry.HardlinkGroup != "" {
			entry.HardlinkGroup = rename(entry.HardlinkGroup)
		}
		entries = append(entries, entry)
	}
	return entries
}

// ListMembers returns the config of each member of a release, given its config. It is empty for any other image.
func ListMembers(config []byte) map[string]string {
	var decoded struct {
		Members map[string]string `json:"wisp.members"`
	}
	_ = json.Unmarshal(config, &decoded) // A config that cannot be parsed has no members.
	maps.DeleteFunc(decoded.Members, func(name, _ string) bool { return ValidateMemberName(name) != nil })
	return decoded.Members
}

// SelectMemberConfig returns the config of a member. name must be empty if, and only if, config is not that of a release.
func SelectMemberConfig(config []byte, name string) ([]byte, error) {
	members := ListMembers(config)
	if member, found := members[name]; found {
		return []byte(member), nil
	}

	switch {
	case len(members) > 0:
		return nil, fmt.Errorf("the image is a release: select one of its members with --member: %s", strings.Join(slices.Sorted(maps.Keys(members)), ", "))
	case name != "":
		return nil, fmt.Errorf("the image is not a release, so it has no member %q", name)
	}
	return config, nil
}

// SelectMember returns the manifest from which a member was made, or m for the empty name. See SelectMemberConfig.
func (m *Manifest) SelectMember(name string) (*Manifest, error) {
	config, err := SelectMemberConfig(m.Config, name)
	if err != nil || name == "" {
		return m, err
	}

	start, _ := searchEntries(m.Entries, name)
	end := start
	for end < len(m.Entries) && (m.Entries[end].Path == name || IsBelow(m.Entries[end].Path, name)) {
		end++
	}
	member := &Manifest{Config: config, Entries: appendRenamed(nil, m.Entries[start:end], func(path string) string {
		if path == name {
			return RootPath
		}
		return strings.TrimPrefix(path, name+"/")
	})}
	return member, member.Validate()
}
