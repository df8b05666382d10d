package metadata

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// signatureRecord is a signature of the statement that has Repository and the digest of the Version which holds the record.
type signatureRecord struct {
	Repository string              `cbor:"1,keyasint"`
	Signature  publisher.Signature `cbor:"2,keyasint"`
}

// signatureList has at most publisher.MaxSignatureCount records, and one for each repository and key.
type signatureList []signatureRecord

// hasSigner reports whether l has record, or another signature of its statement by its key. Both belong to version.
func (l signatureList) hasSigner(version object.Digest, record signatureRecord) bool {
	statement, signatures := publisher.Statement{Repository: record.Repository, Version: version}, l.selectSignatures(record.Repository)
	// Each tag move merges equal lists, which must not cost curve arithmetic.
	if slices.ContainsFunc(signatures, func(other publisher.Signature) bool { return bytes.Equal(other, record.Signature) }) {
		return true
	}
	return slices.ContainsFunc(signatures, func(other publisher.Signature) bool { return statement.HaveSameSigner(other, record.Signature) })
}

// mergeRecords returns l, followed by as many of others as fit.
func (l signatureList) mergeRecords(version object.Digest, others signatureList) signatureList {
	merged := slices.Clone(l)
	for _, record := range others {
		if len(merged) < publisher.MaxSignatureCount && !merged.hasSigner(version, record) {
			merged = append(merged, record)
		}
	}
	return merged
}

func (l signatureList) selectSignatures(repository string) (signatures []publisher.Signature) {
	for _, record := range l {
		if record.Repository == repository {
			signatures = append(signatures, record.Signature)
		}
	}
	return signatures
}

// AddSignature implements protocol.AddSignature. It changes no tag: a robot that waits reads the version by its digest.
func (s *VersionStore) AddSignature(ctx context.Context, request protocol.AddSignatureRequest) error {
	statement, err := publisher.DecodeStatement(request.Statement)
	if err = cmp.Or(err, protocol.ValidateRepository(statement.Repository), request.Signature.Validate()); err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "add a signature to %s: %w", request.Reference, err)
	}
	// A node of release 3 would drop the signatures when it rewrites the version's record.
	if err := s.store.Format.RequireUpgradedNodes(ctx, Release4FormatVersion); err != nil {
		return err
	}
	_, err = kv.ApplyOnce(ctx, s.db, request.RequestID, func(transaction *kv.Transaction) (protocol.TagRecord, error) {
		return protocol.TagRecord{}, s.prepareSignature(ctx, transaction, request.Reference, statement, request.Signature)
	})
	return err
}

func (s *VersionStore) prepareSignature(ctx context.Context, transaction *kv.Transaction, reference protocol.Reference, statement publisher.Statement, signature publisher.Signature) error {
	state, err := s.store.Tags.resolveForUpdate(ctx, transaction, reference)
	if err != nil {
		return err
	}
	if actual := object.ComputeDigest(state.Resolution.Version); actual != statement.Version {
		return protocol.Errorf(protocol.CodeConflict, "the statement is for version %s, but %s names version %s", statement.Version, reference, actual)
	}
	record := signatureRecord{Repository: statement.Repository, Signature: signature}
	if err := s.prepareSignatureRecord(ctx, transaction, protocol.Reference{Repository: reference.Repository, Digest: statement.Version}, record); err != nil {
		return err
	}
	if statement.Repository == reference.Repository || access.GetPrincipal(ctx).CheckRepositories(statement.Repository) != nil {
		return nil
	}
	// A promotion copies the signatures, but may have preceded this one.
	err = s.prepareSignatureRecord(ctx, transaction, protocol.Reference{Repository: statement.Repository, Digest: statement.Version}, record)
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return nil
	}
	return err
}

// prepareSignatureRecord takes a reference by digest.
func (s *VersionStore) prepareSignatureRecord(ctx context.Context, transaction *kv.Transaction, reference protocol.Reference, record signatureRecord) error {
	key := reference.String()
	stored, err := kv.GetForUpdate(ctx, transaction, s.versions, key)
	if err != nil {
		return err
	}

	version := stored.Value
	version.Signatures = version.Signatures.mergeRecords(reference.Digest, signatureList{record})
	switch {
	case !stored.Exists():
		return protocol.Errorf(protocol.CodeNotFound, "version %s not found", key)
	case !version.Signatures.hasSigner(reference.Digest, record):
		return protocol.Errorf(protocol.CodeConflict, "version %s already has the limit of %d signatures", key, publisher.MaxSignatureCount)
	}
	transaction.Then = append(transaction.Then, s.versions.Put(key, version))
	return nil
}

// selectSuccessorSignatures returns the tagState.Signatures that follow change.
func (t tagState) selectSuccessorSignatures(change tagChange) map[string][]publisher.Signature {
	selected := map[string][]publisher.Signature{}
	for _, version := range []object.Digest{change.target.Version, change.target.Rollout.Candidate} {
		signatures := t.Signatures[version.Hex()]
		if version == object.ComputeDigest(change.addedVersion) {
			signatures = change.addedSignatures.selectSignatures(change.tag.Repository)
		}
		if len(signatures) > 0 {
			selected[version.Hex()] = signatures
		}
	}
	return selected
}
