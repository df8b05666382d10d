package store

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// After a self-update, the installed command is of an earlier release. It drops the fields of the state that it does not know, and
// activates images without them. So extensionFile has a copy of those that guard an activation, which is used only after such
// a write. While an activation depends on them, the state files also select manual activation, which leaves it to the agent.

const extensionFile = "state-extension.json"

// automaticMarker ends CheckedReferences while the state files select manual activation only for that reason. An earlier command
// keeps it. An earlier agent replaces the list at its start, so that its own setting applies.
const automaticMarker = "(automatic activation)"

// stateExtension is the content of extensionFile. Its fields are as in state.
type stateExtension struct {
	Directories map[string]PublishedDirectory `json:"directories,omitempty"`
	// Tags has the records with OverrideVersions or FormerVersions, and of those only what setOverrideVersions reads.
	Tags map[string]TagRecord `json:"tags,omitempty"`
}

// readExtension returns the zero value if the file is absent or damaged.
func readExtension(storeDirectory string) (extension stateExtension) {
	content, err := os.ReadFile(filepath.Join(storeDirectory, extensionFile))
	if err != nil || durable.DecodeJSON(bytes.TrimRight(content, " "), &extension) != nil {
		return stateExtension{}
	}
	return extension
}

// restoreExtension completes a state that has just been decoded or created.
func (s *state) restoreExtension(storeDirectory string) {
	var saved stateExtension
	if !s.IsExtended {
		saved = readExtension(storeDirectory)
		s.Directories = saved.Directories
	}
	if index := slices.Index(s.CheckedReferences, automaticMarker); index >= 0 {
		s.IsActivationManual, s.CheckedReferences = false, s.CheckedReferences[:index]
	}

	for reference, savedRecord := range saved.Tags {
		record, found := s.Tags[reference]
		if !found {
			continue
		}
		// The earlier release may have stored another record, whose version the robot did not hold before.
		isNew := func(version object.Digest) bool { return version == record.Version && version != savedRecord.Version }
		setOverrideVersions(&record, savedRecord, slices.DeleteFunc(s.listHeldVersions(reference), isNew))
		s.Tags[reference] = record
		if p, found := s.Pointers[reference]; found { // It may also have made a former version the fallback.
			s.updateFallback(&p)
			s.Pointers[reference] = p
		}
	}
}

// writeExtension updates extensionFile, and returns the form of s for the state files. It requires the state lock. Its failure must
// not prevent a rollback on a full disk, and the next write repeats it.
func (s *state) writeExtension(storeDirectory string) *state {
	extension := stateExtension{Directories: s.Directories, Tags: map[string]TagRecord{}}
	for reference, r := range s.Tags {
		if r.OverrideVersions != nil || r.FormerVersions != nil {
			extension.Tags[reference] = TagRecord{
				Site: r.Site, RobotKey: r.RobotKey, Version: r.Version, OverrideVersions: r.OverrideVersions, FormerVersions: r.FormerVersions,
			}
		}
	}

	stored := *s
	stored.IsExtended = true
	if err := extension.writeIfChanged(filepath.Join(storeDirectory, extensionFile)); err != nil {
		slog.Warn("a command of an earlier release could drop a part of the state", "error", err)
	} else if !s.IsActivationManual && s.needsExtensionForActivation() {
		stored.IsActivationManual, stored.CheckedReferences = true, append(slices.Clone(s.CheckedReferences), automaticMarker)
	}
	return &stored
}

func (e stateExtension) writeIfChanged(path string) error {
	previous, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && len(e.Directories) == 0 && len(e.Tags) == 0 {
		return nil
	}
	content, err := durable.EncodeJSON(e)
	if err != nil || bytes.Equal(content, bytes.TrimRight(previous, " ")) {
		return err
	}
	return writeStateFile(path, content)
}

// needsExtensionForActivation reports whether release 3 or 4 could activate an image without its files, also one that it
// pulls, or a former version.
func (s *state) needsExtensionForActivation() bool {
	for reference, p := range s.Pointers {
		if _, hasDirectory := s.Directories[reference]; hasDirectory {
			return true
		}
		if len(s.Tags[reference].FormerVersions) > 0 && (s.isWithdrawn(p.Active) || p.findRejection(p.Active) != "") {
			return true
		}
	}
	return false
}
