package distribution

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// maxCommitAttempts limits how often collections may remove objects of a version before it is committed.
const maxCommitAttempts = 50

// commitDocument commits pushed as a version, and moves tag to it unless that is empty. limitation is as in
// importSession.
func (s *Service) commitDocument(ctx context.Context, pushed *document, repository, tag string) (limitation string, err error) {
	tree, err := s.loadTree(ctx, pushed)
	if err = cmp.Or(err, tree.checkChildSizes()); err != nil {
		return "", err
	}
	childKeys := tree.listChildKeys()
	existingVersions, err := s.listVersions(ctx, repository, pushed.digest)
	if err != nil {
		return "", err
	}
	hasSubject, err := s.renewSubject(ctx, repository, pushed)
	if err != nil {
		return "", err
	}
	if err := s.imports.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer s.imports.Release(1)
	session := &importSession{Service: s, documentTree: tree, sink: s.newPushSink(ctx, access.GetPrincipal(ctx).Repositories, repository)}
	defer session.sink.Close()
	version, err := session.buildVersion(ctx)
	if err == nil && tag != "" {
		err = s.FollowerGuard.CheckTagMove(ctx, protocol.Reference{Repository: repository, Tag: tag}, protocol.Resolution{Version: version})
	}
	if err == nil {
		err = session.storePages(ctx)
	}
	// A manifest without a tag stays pinned for its index or subject.
	var pinHolder string
	if err == nil && tag == "" {
		pinHolder, err = s.selectManifestHolder(ctx, repository, pushed.digest)
	}
	if err == nil {
		err = s.recordDocument(ctx, pinHolder, pushed, childKeys, object.ComputeDigest(version))
	}
	if err != nil {
		return "", err
	}
	err = session.commitVersion(ctx, metadata.VersionCommit{
		RequestID: protocol.GenerateRequestID(), Repository: repository, Tag: tag, Content: version, Layers: session.layerSizes,
	})
	if err != nil || tag != "" || hasSubject {
		s.releasePins(ctx, pinHolder, []string{getManifestKey(pushed.digest)})
	}
	// A client that only adds a tag must not release the pins that other pushes need.
	if err == nil && len(existingVersions) == 0 {
		s.releasePins(ctx, repository, childKeys)
	} else if err == nil && len(pushed.Manifests) > 0 {
		s.releasePins(ctx, repository+listedHolderSuffix, childKeys)
	}
	if err == nil { // The version of an artifact is the same with and without its external layers.
		err = s.addGrants(ctx, repository, tree.listExternalKeys())
	}
	return session.limitation, err
}

// renewSubject reports whether referrer has a subject that is known to be in repository.
func (s *Service) renewSubject(ctx context.Context, repository string, referrer *document) (hasSubject bool, err error) {
	if referrer.Subject == nil {
		return false, nil
	}
	if _, err = s.findRenewedManifest(ctx, repository, referrer.Subject.Digest.String()); isUnknown(err) {
		return false, nil
	}
	return err == nil, ignoreDataLoss(err)
}

// recordDocument stores and pins the record of a document whose content is in a pack. version may be zero.
func (s *Service) recordDocument(ctx context.Context, pinHolder string, added *document, childKeys []string, version object.Digest) error {
	pin, err := s.preparePin(ctx, pinHolder)
	if err != nil {
		return err
	}
	content := object.ComputeInfo(added.content)
	return s.storeRecord(ctx, getManifestKey(added.digest), []object.Digest{content.Digest}, func(stored *kv.Record[record], _ *kv.Transaction) error {
		value := &stored.Value
		if isUntagged := pinHolder != ""; !isUntagged || !stored.Exists() {
			value.IsComponent = isUntagged && !added.isIndex()
		}
		value.Content, value.Parts, value.MediaType = content, []object.Info{content}, added.MediaType
		value.References = slices.Compact(slices.Sorted(slices.Values(slices.Concat(value.References, childKeys, added.listLinkKeys()))))
		if !version.IsZero() && !slices.Contains(value.Versions, version) {
			value.Versions = append(value.Versions, version)
		}
		pin(value)
		return nil
	})
}

// renewRecords writes the links of tree, and changes the revision of every record that it needs, or fails if one
// is absent. See deleteDeadRecords.
func (s *Service) renewRecords(ctx context.Context, tree *documentTree) error {
	keys := slices.Concat(tree.children.listKeys(), tree.linkKeys, []string{getManifestKey(tree.document.digest)})
	_, err := mapRecords(ctx, keys, func(ctx context.Context, key string) (record, error) {
		if !isLink(key) {
			_, isChild := tree.children[key]
			return s.rewriteRecord(ctx, key, func(value *record) { value.IsComponent = value.IsComponent || (isChild && isManifestKey(key)) })
		}
		_, err := s.Metadata.KV.Commit(ctx, kv.Transaction{Then: []kv.Operation{s.records.Put(key, record{})}})
		return record{}, err
	})
	return err
}

func (i *importSession) storePages(ctx context.Context) error {
	missing, err := i.sink.filter.selectWrites(ctx, i.pages.ListDigests(), i.pages.SumSizes())
	if err != nil {
		return err
	}
	// An existing copy of the document could be collected before its record is stored.
	return i.writeObjects(ctx, append(missing, object.ComputeDigest(i.document.content)))
}

// writeObjects writes pages from memory, files from their layers, and the objects of blobs from condemned packs.
func (i *importSession) writeObjects(ctx context.Context, digests []object.Digest) error {
	isPending := map[object.Digest]bool{}
	for _, digest := range digests {
		isPending[digest] = true
	}
	var files []object.Digest
	for _, file := range i.imported.Files {
		if isPending[file.Digest] {
			files = append(files, file.Digest)
			delete(isPending, file.Digest)
		}
	}
	for digest := range isPending {
		page, err := i.pages.OpenObject(ctx, digest)
		if err == nil {
			_, err = i.sink.writer.PutObject(ctx, page)
		} else {
			err = i.copyObject(ctx, digest, i.sink.writer)
		}
		if err != nil {
			return err
		}
	}
	err := i.imported.ReadFiles(ctx, files, func(_ object.Info, content io.Reader) error {
		_, err := i.sink.writer.PutObject(ctx, content)
		return err
	})
	if err != nil {
		return err
	}
	return i.sink.commitObjects(ctx)
}

// commitVersion commits once all pages, files and blobs are durable in live packs.
func (i *importSession) commitVersion(ctx context.Context, commit metadata.VersionCommit) error {
	for range maxCommitAttempts {
		err := i.attemptCommit(ctx, commit)
		if packstore.IsDataLoss(err) {
			if err := i.reloadChildren(ctx, err); err != nil {
				return err
			}
		} else if !errors.Is(err, metadata.ErrGenerationChanged) {
			return err
		}
	}
	return protocol.Errorf(protocol.CodeUnavailable, "objects of manifest %s are still missing after %d attempts", i.document.digest, maxCommitAttempts)
}

// attemptCommit fails with metadata.ErrGenerationChanged if a collection makes another attempt necessary.
func (i *importSession) attemptCommit(ctx context.Context, commit metadata.VersionCommit) error {
	blobObjects, err := i.listObjects(ctx, i.children)
	if err != nil {
		return err
	}
	confirmation, err := i.Packs.Confirm(ctx, slices.Concat(blobObjects, i.pages.ListDigests(), object.ListDigests(i.imported.Files)))
	if err != nil {
		return err
	}
	if len(confirmation.Missing) > 0 {
		return cmp.Or(i.writeObjects(ctx, confirmation.Missing), metadata.ErrGenerationChanged)
	}
	return i.Packs.CommitConfirmed(ctx, confirmation, func(generation metadata.Generation) error {
		if err := i.renewRecords(ctx, i.documentTree); err != nil {
			return err
		}
		commit.Generation = generation
		_, err := i.Metadata.Versions.CommitVersion(ctx, commit)
		return err
	})
}

// reloadChildren succeeds if a blob has changed its stored form, which may explain readErr.
func (i *importSession) reloadChildren(ctx context.Context, readErr error) error {
	current, err := i.loadRecords(ctx, i.children.listKeys())
	if err == nil && maps.EqualFunc(i.children, current, hasSameObjects) {
		err = ocihttp.Errorf(ocihttp.BlobUnknown, "a referenced blob is damaged (%v)", readErr)
	}
	i.children = current
	return err
}
