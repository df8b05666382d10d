package metadata

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// MaxVersionSize is the size limit of an encoded version object.
const MaxVersionSize = 256 << 10

// ErrGenerationChanged reports that packs were condemned after a push checked its objects. The caller
// checks them again.
var ErrGenerationChanged = errors.New("collection generation changed")

// errQuotaExceeded refuses only new versions, so that deletions, rollbacks and nodes' starts keep working.
var errQuotaExceeded = protocol.Errorf(protocol.CodeNoSpace, `the metadata database has reached its quota: delete versions, then run "wisp gc"`)

// Version is a committed version: a root of garbage collection.
type Version struct {
	Repository string `cbor:"1,keyasint"`
	// Content is the encoded version object, so that resolving a reference reads no pack.
	Content []byte `cbor:"2,keyasint"`
	// UnixTime is when the version was first committed to Repository, by one node's clock. It is only displayed.
	UnixTime int64 `cbor:"3,keyasint"`
	// Layers is the form of ListLayers up to format 3.
	Layers []object.Info `cbor:"4,keyasint,omitempty"`
	// ShortLayers replaces Layers. It has, for each layer, the start of its digest and its size as a varint.
	ShortLayers []byte `cbor:"70,keyasint,omitempty"`
	// Creation is the instant of the first commit, or zero if release 1 wrote the record. See ListVersionsByCreation.
	Creation Instant `cbor:"5,keyasint,omitzero"`
	// Owner is the ID of the token of the first commit, or empty.
	Owner string `cbor:"20,keyasint,omitempty"`
	// Signatures include those for other repositories, which follow the version when it is promoted.
	Signatures signatureList `cbor:"71,keyasint,omitempty"`
}

// CompareCreation orders versions from the oldest to the newest.
func (v Version) CompareCreation(other Version) int {
	return cmp.Or(cmp.Compare(v.Creation.Uptime, other.Creation.Uptime), cmp.Compare(v.Creation.Revision, other.Creation.Revision),
		cmp.Compare(v.UnixTime, other.UnixTime))
}

// Reference returns the reference by digest to v.
func (v Version) Reference() protocol.Reference {
	return protocol.Reference{Repository: v.Repository, Digest: object.ComputeDigest(v.Content)}
}

// ListManifests returns the manifest of each platform of v, or none if a newer node has committed another format.
func (v Version) ListManifests() (roots []object.Digest) {
	if decoded, err := manifest.DecodeVersion(v.Content); err == nil {
		for _, platform := range decoded.Platforms {
			roots = append(roots, platform.Manifest)
		}
	}
	return roots
}

// VersionCommit is the last step of a push.
type VersionCommit struct {
	// RequestID is the same for every retry of one push.
	RequestID  string
	Repository string
	// Content is the encoded version object.
	Content []byte
	// Layers is as in protocol.CommitRequest.
	Layers []object.Info
	// Tag, unless empty, is pointed at the version. IfSequence is as in protocol.SetTagRequest.
	Tag        string
	IfSequence *uint64
	// Generation is the one at which every object of the version was in a live pack.
	Generation Generation
	// Guards must allow the move of Tag.
	Guards []TagGuard

	// signatures are added to those that the version has in Repository.
	signatures signatureList
}

// VersionStore holds the committed versions, and the collection generation on which a commit depends.
type VersionStore struct {
	subject
	versions   *kv.Table[Version]
	generation *kv.Table[uint64]
}

// Table returns the table of versions, keyed by "repository@digest". Every tag write rewrites the
// record of its version, so a deletion that compares the record's revision cannot race with tagging.
// Tag writes compare its value, so those of different tags do not conflict.
func (s *VersionStore) Table() *kv.Table[Version] { return s.versions }

// DeletedVersions returns the table of the versions that DeleteVersion has removed, and whose manifests may still be stored.
// They remain delta bases for the tokens of their repositories.
func (s *VersionStore) DeletedVersions() *kv.Table[Version] {
	return kv.NewTable[Version](s.db, "deleted-versions")
}

// CommitVersion atomically stores a version and moves its tag, or fails with ErrGenerationChanged.
// Without a tag, the result has sequence 0.
func (s *VersionStore) CommitVersion(ctx context.Context, commit VersionCommit) (protocol.TagRecord, error) {
	return kv.ApplyOnce(ctx, s.db, commit.RequestID, func(transaction *kv.Transaction) (protocol.TagRecord, error) {
		generation, err := kv.GetForUpdate(ctx, transaction, s.generation, generationKey)
		if err != nil {
			return protocol.TagRecord{}, err
		}
		if generation.Revision != commit.Generation.Revision {
			return protocol.TagRecord{}, ErrGenerationChanged
		}
		attempt := commit
		return s.prepareVersionCommit(ctx, transaction, &attempt)
	})
}

// prepareVersionCommit adds the stored signatures to commit.
func (s *VersionStore) prepareVersionCommit(ctx context.Context, transaction *kv.Transaction, commit *VersionCommit) (protocol.TagRecord, error) {
	record := protocol.TagRecord{Repository: commit.Repository, Tag: commit.Tag, Version: object.ComputeDigest(commit.Content)}
	if err := protocol.ValidateRepository(commit.Repository); err != nil {
		return record, err
	}
	if err := s.store.Sites.checkDataRepository(ctx, commit.Repository); err != nil {
		return record, err
	}
	if len(commit.Content) > MaxVersionSize {
		return record, protocol.Errorf(protocol.CodeInvalid, "version size %d exceeds the limit of %d bytes", len(commit.Content), MaxVersionSize)
	}
	version := Version{Repository: commit.Repository, Content: commit.Content}
	existing, hasSameValue, err := s.versions.GetWithValueCondition(ctx, version.Reference().String())
	if err != nil {
		return record, err
	}
	transaction.If = append(transaction.If, hasSameValue)
	version.UnixTime, version.Creation, version.Owner = existing.Value.UnixTime, existing.Value.Creation, existing.Value.Owner
	if !existing.Exists() {
		if s.db.IsFull() {
			return record, errQuotaExceeded
		}
		version.UnixTime, version.Owner = time.Now().Unix(), access.GetPrincipal(ctx).GetOwnerID()
		if version.Creation, err = s.store.Clock.getInstant(ctx); err != nil {
			return record, err
		}
	}
	if len(commit.Layers) == 0 {
		commit.Layers = existing.Value.listStoredLayers()
	}
	if err := s.setLayers(ctx, &version, commit.Layers); err != nil {
		return record, err
	}
	version.Signatures = existing.Value.Signatures.mergeRecords(record.Version, commit.signatures)
	commit.signatures = version.Signatures
	transaction.Then = append(transaction.Then, s.versions.Put(existing.Key, version))
	if commit.Tag == "" {
		return record, nil
	}
	return s.store.Tags.prepareTagUpdate(ctx, transaction, record, *commit)
}

// DeleteVersion deletes the version that reference names, unless a tag names it.
func (s *VersionStore) DeleteVersion(ctx context.Context, request protocol.DeleteRequest) error {
	_, err := kv.ApplyOnce(ctx, s.db, request.RequestID, func(transaction *kv.Transaction) (protocol.TagRecord, error) {
		return protocol.TagRecord{}, s.prepareVersionDeletion(ctx, transaction, request.Reference)
	})
	return err
}

func (s *VersionStore) prepareVersionDeletion(ctx context.Context, transaction *kv.Transaction, reference protocol.Reference) error {
	state, err := s.store.Tags.resolveForUpdate(ctx, transaction, reference)
	if err != nil {
		return err
	}
	tagsByVersion, err := s.groupTagsByVersion(ctx, reference.Repository)
	if err != nil {
		return err
	}
	deleted := Version{Repository: reference.Repository, Content: state.Resolution.Version}
	target := deleted.Reference()
	if tags := tagsByVersion[target]; len(tags) > 0 {
		return protocol.Errorf(protocol.CodeConflict, "version %s is tagged as %s: delete or move each tag first", target, strings.Join(tags, ", "))
	}
	s.appendVersionDeletion(transaction, deleted)
	return s.checkVersionOwner(ctx, target)
}

func (s *VersionStore) appendVersionDeletion(transaction *kv.Transaction, version Version) {
	key, deleted := version.Reference().String(), Version{Repository: version.Repository, Content: version.Content}
	transaction.Then = append(transaction.Then, s.versions.Delete(key), s.DeletedVersions().Put(key, deleted))
}

// ListImages returns the versions of repository, or of all repositories if it is empty, oldest first.
func (s *VersionStore) ListImages(ctx context.Context, repository string) ([]protocol.ImageInfo, error) {
	prefix, err := getRepositoryPrefix(repository, "@")
	if err != nil {
		return nil, err
	}
	versions, err := s.ListVersionsByCreation(ctx, prefix)
	if err != nil {
		return nil, err
	}
	tagsByVersion, err := s.groupTagsByVersion(ctx, repository)
	if err != nil {
		return nil, err
	}
	images := make([]protocol.ImageInfo, len(versions))
	for index, version := range versions {
		reference := version.Value.Reference()
		images[index] = protocol.ImageInfo{
			Repository: reference.Repository, Digest: reference.Digest, UnixTime: version.Value.UnixTime,
			Tags: append([]string{}, tagsByVersion[reference]...),
		}
	}
	return images, nil
}

func (s *VersionStore) groupTagsByVersion(ctx context.Context, repository string) (map[protocol.Reference][]string, error) {
	tags, err := s.store.Tags.ListTags(ctx, repository)
	tagsByVersion := map[protocol.Reference][]string{}
	for _, tag := range tags {
		for _, version := range tag.ListVersions() {
			tagsByVersion[version] = append(tagsByVersion[version], tag.Tag)
		}
	}
	return tagsByVersion, err
}

// getRepositoryPrefix returns the start of the keys of repository, or of all keys if it is empty.
func getRepositoryPrefix(repository, separator string) (string, error) {
	if repository == "" {
		return "", nil
	}
	return repository + separator, protocol.ValidateRepository(repository)
}
