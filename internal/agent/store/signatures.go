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

// PublisherKeys are the keys whose signatures a robot requires. A repository without keys needs no signature.
type PublisherKeys struct {
	Keys []publisher.Key `json:"keys,omitempty"`
	// RepositoryKeys replaces Keys for some repositories, or results of FormatAnySiteRepository.
	RepositoryKeys map[string][]publisher.Key `json:"repository_keys,omitempty"`
}

// IsEmpty reports whether no repository needs a signature.
func (k PublisherKeys) IsEmpty() bool { return len(k.Keys) == 0 && len(k.RepositoryKeys) == 0 }

// FormatAnySiteRepository returns the entry of PublisherKeys.RepositoryKeys for the site data with the short name repository, on a
// robot that does not know its site yet.
func FormatAnySiteRepository(repository string) string {
	return protocol.SiteDataPrefix + "*/" + repository
}

// GetKeys returns the keys that apply to repository.
func (k PublisherKeys) GetKeys(repository string) []publisher.Key {
	if keys, found := k.RepositoryKeys[repository]; found {
		return keys
	}
	if _, name, isSiteData := protocol.SplitSiteData(repository); isSiteData {
		return k.GetKeys(FormatAnySiteRepository(name))
	}
	return k.Keys
}

// publisherPolicy limits the versions that may start. Each of Signatures is valid for a result of GetKeys.
type publisherPolicy struct {
	PublisherKeys
	// Signatures is ordered from the oldest to the latest.
	Signatures []signatureRecord `json:"signatures,omitempty"`
}

type signatureRecord struct {
	publisher.Statement
	Signature publisher.Signature `json:"signature"`
}

func areKeysEqual(left, right []publisher.Key) bool {
	return slices.EqualFunc(left, right, func(first, second publisher.Key) bool { return bytes.Equal(first, second) })
}

// setKeys deletes the signatures of the keys that it removes.
func (p *publisherPolicy) setKeys(keys PublisherKeys) (isModified bool) {
	if areKeysEqual(p.Keys, keys.Keys) && maps.EqualFunc(p.RepositoryKeys, keys.RepositoryKeys, areKeysEqual) {
		return false
	}
	updated := publisherPolicy{PublisherKeys: keys}
	for _, record := range p.Signatures {
		if _, isValid := record.FindSignature(updated.GetKeys(record.Repository), []publisher.Signature{record.Signature}); isValid {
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
	return slices.DeleteFunc(slices.Clone(p.GetKeys(statement.Repository)), func(key publisher.Key) bool {
		_, found := statement.FindSignature([]publisher.Key{key}, signatures)
		return found
	})
}

// checkStatement returns an error that wraps ErrUnsigned.
func (p *publisherPolicy) checkStatement(statement publisher.Statement) error {
	if len(p.GetKeys(statement.Repository)) == 0 || len(p.listSignatures(statement)) > 0 {
		return nil
	}
	return fmt.Errorf(`version %.12s of %s %w; add one with "wisp signature add"`, statement.Version.Hex(), statement.Repository, ErrUnsigned)
}

func (i Image) getStatement() publisher.Statement {
	repository, _, _ := strings.Cut(i.Reference, "@")
	repository, _, _ = strings.Cut(repository, ":")
	return publisher.Statement{Repository: repository, Version: i.Version}
}

func (s *state) isUnsigned(image Image) bool {
	return !image.Version.IsZero() && s.Publishers.checkStatement(image.getStatement()) != nil
}

func (s *state) setPublisherKeys(keys PublisherKeys) (isModified bool) {
	if isModified = s.Publishers.setKeys(keys); isModified {
		s.addRecordSignatures()
	}
	return isModified
}

// addRecordSignatures accepts the signatures that came with the stored tag records, so that a robot needs no network to
// start a version that was signed before its release.
func (s *state) addRecordSignatures() {
	for reference, tag := range s.Tags {
		var resolution protocol.Resolution
		if protocol.Unmarshal(tag.Signed, &resolution) == nil {
			s.addValidSignatures(Image{Reference: reference, Version: tag.Version}.getStatement(), resolution.Signatures)
		}
	}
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

// SetAllPublisherKeys durably replaces the keys that every process requires signatures of. It is one write, so that a key which
// moves between the fields of keys keeps its signatures.
func (s *Store) SetAllPublisherKeys(keys PublisherKeys) error {
	const name = "publisher keys"
	if keys.IsEmpty() { // The keys that another process adds must apply.
		defer s.settings.Delete(name)
	}
	return s.storeSetting(name, func(current *state) bool { return current.setPublisherKeys(keys) })
}

// SetPublisherKeys is SetAllPublisherKeys with the same keys for all repositories.
func (s *Store) SetPublisherKeys(keys []publisher.Key) error {
	return s.SetAllPublisherKeys(PublisherKeys{Keys: keys})
}

// GetPublisherKeys returns the argument of the last SetAllPublisherKeys of any process.
func (s *Store) GetPublisherKeys() (PublisherKeys, error) {
	current, err := s.readState()
	if err != nil {
		return PublisherKeys{}, err
	}
	return current.Publishers.PublisherKeys, nil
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
		hasSeveralKeys := len(policy.GetKeys(statement.Repository)) > 1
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
