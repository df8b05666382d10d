package store

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// After a self-update, the installed command is of an earlier release. It drops the fields of the state that it does not know, and
// activates images without them. So extensionFile has a copy of those that guard an activation, which is used only after such
// a write. While an activation depends on them, the state files also select manual activation, which leaves it to the agent.

const extensionFile = "state-extension.json"

// These markers end CheckedReferences in the state files. An earlier command keeps them. An earlier agent replaces the list at its
// start, so that its own settings apply.
const (
	// agentMarker stores state.hasCurrentAgent.
	agentMarker = "(extended state)"
	// automaticMarker means that the state files select manual activation only for earlier commands.
	automaticMarker = "(automatic activation)"
)

// stateExtension is the content of extensionFile. Its fields are as in state.
type stateExtension struct {
	Directories map[string]PublishedDirectory `json:"directories,omitempty"`
	// Tags has the records with OverrideVersions or FormerVersions, and of those only what setOverrideVersions reads.
	Tags  map[string]TagRecord `json:"tags,omitempty"`
	Agent agentExtension       `json:"agent,omitzero"`
}

// agentExtension is the part that applies only with agentMarker, because an agent of release 4 may have cleared its fields.
type agentExtension struct {
	Site               string            `json:"site,omitempty"`
	RobotKey           protocol.RobotKey `json:"robot_key,omitempty"`
	HasActivationCheck bool              `json:"has_activation_check,omitempty"`
	ActivationPolicy   ActivationPolicy  `json:"activation_policy,omitzero"`
	RestartSlot        RestartSlot       `json:"restart_slot,omitzero"`
	Publishers         publisherPolicy   `json:"publishers,omitzero"`
	// Restarts has the references whose restart has Conditions, and has not ended.
	Restarts map[string]restartProgress `json:"restarts,omitempty"`
}

// restartProgress has the fields of an Activation that select its Conditions.
type restartProgress struct {
	Number        uint64        `json:"activation_number"`
	HookExemption Exemption     `json:"hook_exemption,omitempty"`
	IsOnTrial     bool          `json:"is_on_trial,omitempty"`
	Replaced      replacedImage `json:"replaced,omitzero"`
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
	s.hasCurrentAgent = slices.Contains(s.CheckedReferences, agentMarker)
	s.IsActivationManual = s.IsActivationManual && !slices.Contains(s.CheckedReferences, automaticMarker)
	s.CheckedReferences = slices.DeleteFunc(s.CheckedReferences, func(entry string) bool { return entry == agentMarker || entry == automaticMarker })
	if s.IsExtended {
		return
	}

	saved := readExtension(storeDirectory)
	s.Directories = saved.Directories
	if s.hasCurrentAgent {
		s.restoreAgentExtension(saved.Agent)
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

// restoreAgentExtension keeps the fields that a command of release 4 has written.
func (s *state) restoreAgentExtension(saved agentExtension) {
	s.Site, s.RobotKey, s.HasActivationCheck = saved.Site, saved.RobotKey, s.HasActivationCheck || saved.HasActivationCheck
	s.RestartSlot = cmp.Or(s.RestartSlot, saved.RestartSlot)
	if s.ActivationPolicy.Signed.IsZero() {
		s.ActivationPolicy = saved.ActivationPolicy
	}
	if s.Publishers.IsEmpty() {
		s.Publishers = saved.Publishers
		s.addRecordSignatures()
	}
	for reference, progress := range saved.Restarts {
		if p, found := s.Pointers[reference]; found && p.Number == progress.Number && p.Phase != PhaseHealthy {
			p.HookExemption, p.IsOnTrial, p.Replaced = max(p.HookExemption, progress.HookExemption), progress.IsOnTrial, progress.Replaced
			s.Pointers[reference] = p
		}
	}
	for reference, record := range s.Tags {
		if record.RobotKey == 0 {
			s.restoreRobotKey(reference)
		}
	}
}

// restoreRobotKey also undoes a pull by release 3, which gives a robot with its own version that of its site.
func (s *state) restoreRobotKey(reference string) {
	record := s.Tags[reference]
	record.RobotKey = s.RobotKey
	if own := record.decodeSigned(); record.hasRobotOverride() && own.Version != record.Version {
		record.Version, record.RetrySequence = own.Version, own.RetrySequence
		if p, found := s.Pointers[reference]; found && p.Current.Version != own.Version {
			p.Current = p.Active
			s.Pointers[reference] = p
		}
	}
	s.Tags[reference] = record
}

func (s *state) buildExtension() stateExtension {
	extension := stateExtension{Directories: s.Directories, Tags: map[string]TagRecord{}}
	for reference, r := range s.Tags {
		if r.OverrideVersions != nil || r.FormerVersions != nil {
			extension.Tags[reference] = TagRecord{
				Site: r.Site, RobotKey: r.RobotKey, Version: r.Version, OverrideVersions: r.OverrideVersions, FormerVersions: r.FormerVersions,
			}
		}
	}
	if !s.hasCurrentAgent {
		return extension
	}

	extension.Agent = agentExtension{
		Site: s.Site, RobotKey: s.RobotKey, HasActivationCheck: s.HasActivationCheck, ActivationPolicy: s.ActivationPolicy,
		RestartSlot: s.RestartSlot, Publishers: s.Publishers,
	}
	if s.HasActivationCheck || s.getPolicy().IsRestrictive() {
		extension.Agent.Restarts = map[string]restartProgress{}
		for reference, p := range s.Pointers {
			if p.Phase != PhaseHealthy {
				extension.Agent.Restarts[reference] = restartProgress{p.Number, p.HookExemption, p.IsOnTrial, p.Replaced}
			}
		}
	}
	return extension
}

// writeExtension updates extensionFile, and returns the form of s for the state files. It requires the state lock. Its failure must
// not prevent a rollback on a full disk, and the next write repeats it.
func (s *state) writeExtension(storeDirectory string) *state {
	stored := *s
	stored.IsExtended = true
	if err := s.buildExtension().writeIfChanged(filepath.Join(storeDirectory, extensionFile)); err != nil {
		slog.Warn("a command of an earlier release could drop a part of the state", "error", err)
	} else if s.hasCurrentAgent {
		stored.CheckedReferences = append(slices.Clone(s.CheckedReferences), agentMarker)
		if !s.IsActivationManual && s.needsExtensionForActivation() {
			stored.IsActivationManual, stored.CheckedReferences = true, append(stored.CheckedReferences, automaticMarker)
		}
	}
	return &stored
}

func (e stateExtension) writeIfChanged(path string) error {
	previous, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && len(e.Directories) == 0 && len(e.Tags) == 0 && reflect.ValueOf(e.Agent).IsZero() {
		return nil
	}
	content, err := durable.EncodeJSON(e)
	if err != nil || bytes.Equal(content, bytes.TrimRight(previous, " ")) {
		return err
	}
	return writeStateFile(path, content)
}

// needsExtensionForActivation reports whether release 3 or 4 could activate an image, also one that it pulls, without its
// Conditions or its signature, or a version that is not the robot's.
func (s *state) needsExtensionForActivation() bool {
	if s.HasActivationCheck || !s.Publishers.IsEmpty() || s.findRelease4Feature() != "" {
		return true
	}
	for reference, p := range s.Pointers {
		if _, hasDirectory := s.Directories[reference]; hasDirectory || s.mayLackPolicy(reference) {
			return true
		}
		if s.Tags[reference].decodeSigned().Site != "" { // A robot's pin is absent from the record until the tag leaves its version.
			return true
		}
		if len(s.Tags[reference].FormerVersions) > 0 && (s.isWithdrawn(p.Active) || p.findRejection(p.Active) != "") {
			return true
		}
	}
	return false
}

// FindRelease4Feature names what an agent of release 3 would ignore on this robot, or returns "".
func (s *Store) FindRelease4Feature() (string, error) {
	current, err := s.readState()
	if err != nil {
		return "", err
	}
	return current.findRelease4Feature(), nil
}

func (s *state) findRelease4Feature() string {
	if s.getPolicy().IsRestrictive() {
		return "the site's activation policy"
	}
	for _, record := range s.Tags {
		if record.hasRobotOverride() {
			return "the robot's own pin or rollout"
		}
	}
	return ""
}
