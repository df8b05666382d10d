package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// recentSignatureCount is the number of latest signatures that are kept without their image, which may be downloading.
const recentSignatureCount = 16

// ErrUnsigned reports a version that none of the robot's publisher keys is known to have signed.
var ErrUnsigned = errors.New("has no signature of a --publisher-key")

// publisherPolicy limits the versions that may start. Each of Signatures is valid for a result of getKeys. It allows all
// versions of a repository without keys.
type publisherPolicy struct {
	Keys []publisher.Key `json:"keys,omitempty"`
	// RepositoryKeys replaces Keys for some repositories.
	RepositoryKeys map[string][]publisher.Key `json:"repository_keys,omitempty"`
	// Signatures is ordered from the oldest to the latest.
	Signatures []signatureRecord `json:"signatures,omitempty"`
}

type signatureRecord struct {
	publisher.Statement
	Signature publisher.Signature `json:"signature"`
}

func (p *publisherPolicy) getKeys(repository string) []publisher.Key {
	if keys, found := p.RepositoryKeys[repository]; found {
		return keys
	}
	return p.Keys
}

func areKeysEqual(left, right []publisher.Key) bool {
	return slices.EqualFunc(left, right, func(first, second publisher.Key) bool { return bytes.Equal(first, second) })
}

// setKeys deletes the signatures of the keys that it removes.
func (p *publisherPolicy) setKeys(keys []publisher.Key, repositoryKeys map[string][]publisher.Key) (isModified bool) {
	if areKeysEqual(p.Keys, keys) && maps.EqualFunc(p.RepositoryKeys, repositoryKeys, areKeysEqual) {
		return false
	}
	updated := publisherPolicy{Keys: keys, RepositoryKeys: repositoryKeys}
	for _, record := range p.Signatures {
		if _, isValid := record.FindSignature(updated.getKeys(record.Repository), []publisher.Signature{record.Signature}); isValid {
			updated.Signatures = append(updated.Signatures, record)
		}
	}
	*p = updated
	return true
}

func (p *publisherPolicy) listSignatures(statement publisher.Statement) (signatures []publisher.Signature) {
	for _, record := range p.Signatures {
		if record.Statement == statement {
			signatures = append(signatures, record.Signature)
		}
	}
	return signatures
}

// listMissingKeys returns the keys for statement of which there is no signature.
func (p *publisherPolicy) listMissingKeys(statement publisher.Statement) []publisher.Key {
	signatures := p.listSignatures(statement)
	return slices.DeleteFunc(slices.Clone(p.getKeys(statement.Repository)), func(key publisher.Key) bool {
		_, found := statement.FindSignature([]publisher.Key{key}, signatures)
		return found
	})
}

// checkStatement returns an error that wraps ErrUnsigned.
func (p *publisherPolicy) checkStatement(statement publisher.Statement) error {
	if len(p.getKeys(statement.Repository)) == 0 || len(p.listSignatures(statement)) > 0 {
		return nil
	}
	return fmt.Errorf(`version %.12s of %s %w; add one with "wisp signature add"`, statement.Version.Hex(), statement.Repository, ErrUnsigned)
}

// allowsVersion is checkStatement for any repository without RepositoryKeys, which must not sign code.
func (p *publisherPolicy) allowsVersion(version object.Digest) bool {
	return len(p.Keys) == 0 || slices.ContainsFunc(p.Signatures, func(record signatureRecord) bool {
		return record.Version == version && p.RepositoryKeys[record.Repository] == nil
	})
}

func (i Image) getStatement() publisher.Statement {
	repository, _, _ := strings.Cut(i.Reference, "@")
	repository, _, _ = strings.Cut(repository, ":")
	return publisher.Statement{Repository: repository, Version: i.Version}
}

func (s *state) isUnsigned(image Image) bool {
	return !image.Version.IsZero() && s.Publishers.checkStatement(image.getStatement()) != nil
}

// checkActiveStart refuses an image that became active before the robot had its present keys.
func (s *state) checkActiveStart(active Image) error {
	if !s.isUnsigned(active) {
		return nil
	}
	return fmt.Errorf("%s does not start until the agent has received a signature: %w", active.Reference, s.Publishers.checkStatement(active.getStatement()))
}

// checkHeldStart decides whether a held image may start by its digest. That needs no pointer, so checkEligibility does not apply.
func (s *state) checkHeldStart(held HeldManifest) error {
	refusal := fmt.Errorf(`version %.12s %w on this robot; fetch it with "wisp pull"`, held.Version.Hex(), ErrUnsigned)
	for _, p := range s.Pointers {
		if p.Active.getHeldManifest() == held && refusal != nil {
			refusal = s.checkActiveStart(p.Active)
		}
	}
	if s.Publishers.allowsVersion(held.Version) {
		return nil
	}
	return refusal
}

// setPublisherKeys also accepts the signatures that came with the stored tag records, so that a robot needs no network to
// start a version that was signed before its release.
func (s *state) setPublisherKeys(keys []publisher.Key, repositoryKeys map[string][]publisher.Key) (isModified bool) {
	if !s.Publishers.setKeys(keys, repositoryKeys) {
		return false
	}
	for reference, tag := range s.Tags {
		var resolution protocol.Resolution
		if protocol.Unmarshal(tag.Signed, &resolution) == nil {
			s.addValidSignatures(Image{Reference: reference, Version: tag.Version}.getStatement(), resolution.Signatures)
		}
	}
	return true
}

// addValidSignatures keeps one signature of each key, so that the removal of a key needs no network.
func (s *state) addValidSignatures(statement publisher.Statement, candidates []publisher.Signature) (isModified bool) {
	for _, key := range s.Publishers.listMissingKeys(statement) {
		if signature, found := statement.FindSignature([]publisher.Key{key}, candidates); found {
			s.addSignature(signatureRecord{statement, signature})
			isModified = true
		}
	}
	return isModified
}

// addSignature appends record, and deletes the older signatures of versions that are neither held nor tagged.
func (s *state) addSignature(record signatureRecord) {
	isNeeded := map[object.Digest]bool{}
	for _, held := range s.Manifests {
		isNeeded[held.Version] = true
	}
	for _, tag := range s.Tags {
		isNeeded[tag.Version] = true
	}
	records := append(slices.Clone(s.Publishers.Signatures), record)
	olderCount := max(0, len(records)-recentSignatureCount)
	older := slices.DeleteFunc(records[:olderCount], func(other signatureRecord) bool { return !isNeeded[other.Version] })
	s.Publishers.Signatures = slices.Concat(older, records[olderCount:])
}

// SetPublisherKeys durably replaces the keys that every process requires signatures of. No keys remove the requirement.
func (s *Store) SetPublisherKeys(keys []publisher.Key) error {
	s.publisherKeys.Store(nil)
	defer s.publisherKeys.Store(&keys)
	return s.updateState(func(current *state) bool { return current.setPublisherKeys(keys, current.Publishers.RepositoryKeys) })
}

// SetRepositoryKeys durably replaces the keys that apply to single repositories, instead of those of SetPublisherKeys.
func (s *Store) SetRepositoryKeys(keys map[string][]publisher.Key) error {
	s.repositoryKeys.Store(nil)
	defer s.repositoryKeys.Store(&keys)
	return s.updateState(func(current *state) bool { return current.setPublisherKeys(current.Publishers.Keys, keys) })
}

// HasRepositoryKeys reports whether the last SetRepositoryKeys of any process had keys.
func (s *Store) HasRepositoryKeys() (bool, error) {
	current, err := s.readState()
	return err == nil && len(current.Publishers.RepositoryKeys) > 0, err
}

// restorePublisherKeys keeps a rebuilt state, or a write by a command of release 3, from removing the keys of a running agent.
func (s *Store) restorePublisherKeys(current *state) {
	if keys := s.publisherKeys.Load(); keys != nil && len(*keys) > 0 {
		current.setPublisherKeys(*keys, current.Publishers.RepositoryKeys)
	}
	if keys := s.repositoryKeys.Load(); keys != nil && len(*keys) > 0 {
		current.setPublisherKeys(current.Publishers.Keys, *keys)
	}
}

// ListPublisherKeys returns the argument of the last SetPublisherKeys of any process.
func (s *Store) ListPublisherKeys() ([]publisher.Key, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	return current.Publishers.Keys, nil
}

// RecordSignature durably stores one valid signature of candidates for each key that lacks one. If statement then has none,
// the error wraps ErrUnsigned.
func (s *Store) RecordSignature(statement publisher.Statement, candidates []publisher.Signature) error {
	var refusal error
	err := s.updateState(func(current *state) (isModified bool) {
		isModified = current.addValidSignatures(statement, candidates)
		refusal = current.Publishers.checkStatement(statement)
		return isModified
	})
	if err != nil {
		return fmt.Errorf("store the signature of %s: %w", statement, err)
	}
	return refusal
}

// ListSignatures returns what RecordSignature has stored for statement.
func (s *Store) ListSignatures(statement publisher.Statement) ([]publisher.Signature, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	return current.Publishers.listSignatures(statement), nil
}

// ListUnsignedStatements returns those of the ready, active and fallback images that lack a signature, as after a change of keys.
func (s *Store) ListUnsignedStatements() ([]publisher.Statement, error) {
	return s.selectRequiredStatements(func(policy *publisherPolicy, statement publisher.Statement) bool {
		return policy.checkStatement(statement) != nil
	})
}

// ListPartlySignedStatements is ListUnsignedStatements for the images that have signatures of some of their keys, but not of all.
func (s *Store) ListPartlySignedStatements() ([]publisher.Statement, error) {
	return s.selectRequiredStatements(func(policy *publisherPolicy, statement publisher.Statement) bool {
		hasSeveralKeys := len(policy.getKeys(statement.Repository)) > 1
		return hasSeveralKeys && policy.checkStatement(statement) == nil && len(policy.listMissingKeys(statement)) > 0
	})
}

func (s *Store) selectRequiredStatements(isSelected func(*publisherPolicy, publisher.Statement) bool) (statements []publisher.Statement, err error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	for _, image := range current.listRequiredImages() {
		if statement := image.getStatement(); !slices.Contains(statements, statement) && isSelected(&current.Publishers, statement) {
			statements = append(statements, statement)
		}
	}
	return statements, nil
}
