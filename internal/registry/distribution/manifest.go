package distribution

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/opencontainers/go-digest"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// attachmentPrefix and a digest algorithm name the attachment that holds a version's OCI manifest.
const attachmentPrefix = "oci/"

// maxPushedTagCount limits the "tag" parameters of a push by digest.
const maxPushedTagCount = 32

// getTag returns the tag that e names, unless it names a digest.
func (e exchange) getTag() (tag protocol.Reference, isTag bool) {
	return protocol.Reference{Repository: e.Repository, Tag: e.Reference}, !strings.Contains(e.Reference, ":")
}

func (s *Service) putManifest(ctx context.Context, e exchange) error {
	tags, err := e.listPushedTags()
	if err != nil {
		return err
	}
	pushed, err := readManifestRequest(e)
	if err != nil {
		return err
	}
	var limitation string
	for index := 0; err == nil && index < len(tags); index++ {
		limitation, err = s.commitDocument(ctx, pushed, e.Repository, tags[index])
	}
	switch {
	case isUnknown(err):
		return ocihttp.Errorf(ocihttp.ManifestBlobUnknown, "%v: push it before the manifest", err)
	case limitation != "" && protocol.HasCode(err, protocol.CodeConflict):
		return ocihttp.Errorf(ocihttp.Conflict, "%v (%s)", err, limitation)
	case err != nil:
		return err
	}
	if limitation != "" {
		// The specification allows 4,096 bytes, and an escaped character takes up to 10.
		e.writer.Header().Set("Warning", fmt.Sprintf("299 - %+.400q", "robots cannot run this image: "+limitation))
	}
	if pushed.Subject != nil {
		e.writer.Header().Set("OCI-Subject", pushed.Subject.Digest.String())
	}
	if _, isTag := e.getTag(); !isTag && tags[0] != "" {
		e.writer.Header().Set("OCI-Tag", strings.Join(tags, ", "))
	}
	writeCreated(e, ocihttp.EndpointManifest, pushed.digest)
	return nil
}

// listPushedTags returns the tag of the path, or else those of the query, or else one empty tag.
func (e exchange) listPushedTags() ([]string, error) {
	tags := e.request.URL.Query()["tag"]
	if _, isTag := e.getTag(); isTag {
		tags = []string{e.Reference}
	} else if len(tags) == 0 {
		return []string{""}, nil
	}
	if len(tags) > maxPushedTagCount {
		code := ocihttp.Code{Name: ocihttp.ManifestInvalid.Name, Status: http.StatusRequestURITooLong}
		return nil, ocihttp.Errorf(code, "tag count %d exceeds the limit of %d", len(tags), maxPushedTagCount)
	}
	for _, tag := range tags {
		if err := protocol.ValidateTag(tag); err != nil {
			return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "%v", err)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(tags))), nil
}

func readManifestRequest(e exchange) (*document, error) {
	content, err := io.ReadAll(io.LimitReader(e.request.Body, maxManifestSize+1))
	if err != nil {
		return nil, ocihttp.Errorf(ocihttp.ManifestInvalid, "read manifest: %v", err)
	}
	if len(content) > maxManifestSize {
		return nil, ocihttp.Errorf(ocihttp.ManifestTooLarge, "manifest size exceeds the limit of %d bytes", maxManifestSize)
	}
	algorithm := digest.Canonical
	if _, isTag := e.getTag(); !isTag {
		expected, err := ocihttp.ParseDigest(e.Reference)
		if err == nil {
			algorithm = expected.Algorithm()
			err = compareDigests(expected, algorithm.FromBytes(content))
		}
		if err != nil {
			return nil, err
		}
	}
	pushed, err := parseDocument(content, e.request.Header.Get("Content-Type"), algorithm)
	if err != nil {
		return nil, err
	}
	return pushed, pushed.checkMediaType()
}

func (s *Service) serveManifest(ctx context.Context, e exchange) error {
	tag, isTag := e.getTag()
	var stored kv.Record[record]
	var err error
	if isTag {
		stored, err = s.findTaggedManifest(ctx, tag)
	} else if stored, err = s.findRenewedManifest(ctx, e.Repository, e.Reference); err == nil && e.mayPrecedePush() {
		err = s.pinManifest(ctx, e.Repository, stored.Key)
	}
	if err == nil {
		err = s.serveContent(ctx, e, stored, stored.Value.MediaType)
	}
	return err
}

// pinManifest keeps a manifest of repository, and its blobs, for a client that will push only an index of it.
func (s *Service) pinManifest(ctx context.Context, repository, key string) error {
	holder, err := s.selectManifestHolder(ctx, repository, getKeyDigest(key))
	if err != nil {
		return err
	}
	pinned, err := s.pinRecord(ctx, holder, repository, key)
	if err != nil {
		return err
	}
	tree, err := s.loadStoredTree(ctx, key, pinned)
	if err != nil {
		return err
	}
	tree.children[key] = pinned
	return s.checkIntact(ctx, key, tree.children)
}

// findTaggedManifest reads tag again if it moved, and its version was collected, during the call.
func (s *Service) findTaggedManifest(ctx context.Context, tag protocol.Reference) (stored kv.Record[record], failure error) {
	for previous := (object.Digest{}); ; {
		resolution, err := s.Metadata.Tags.Resolve(ctx, tag)
		if err != nil {
			return stored, err
		}
		current := object.ComputeDigest(resolution.Version)
		if current == previous {
			return stored, failure
		}
		if stored, failure = s.findVersionManifest(ctx, metadata.Version{Repository: tag.Repository, Content: resolution.Version}); failure == nil {
			return stored, nil
		}
		previous = current
	}
}

// findVersionManifest returns the manifest that was pushed as a version, or else the one generated from it.
func (s *Service) findVersionManifest(ctx context.Context, committed metadata.Version) (stored kv.Record[record], err error) {
	version, err := manifest.DecodeVersion(committed.Content)
	if err != nil {
		return stored, err
	}
	attachment, algorithm, isPushed := findAttachment(version)
	if !isPushed {
		return s.findGeneratedManifest(ctx, committed.Reference(), version)
	}
	content, err := object.ReadAll(ctx, s.Packs, attachment, maxManifestSize)
	if err != nil {
		return stored, err
	}
	return s.getVersionRecord(ctx, getManifestKey(algorithm.FromBytes(content)), committed.Reference().Digest)
}

// findAttachment returns the object that holds the OCI manifest of version, and the algorithm of its OCI digest.
func findAttachment(version *manifest.Version) (_ object.Digest, _ digest.Algorithm, found bool) {
	for _, attachment := range version.Attachments {
		if name, found := strings.CutPrefix(attachment.Name, attachmentPrefix); found && digest.Algorithm(name).Available() {
			return attachment.Object.Digest, digest.Algorithm(name), true
		}
	}
	return object.Digest{}, "", false
}

// findManifest returns a manifest by digest, and a version of repository that has it as its own manifest or below that.
func (s *Service) findManifest(ctx context.Context, repository, reference string) (stored kv.Record[record], version metadata.Version, err error) {
	target, err := ocihttp.ParseDigest(reference)
	if err != nil {
		return stored, version, err
	}
	version, found, err := s.findAncestorVersion(ctx, repository, []digest.Digest{target})
	if err != nil || !found {
		return stored, version, cmp.Or(err, newUnknownError(getManifestKey(target)))
	}
	stored, err = s.getRecord(ctx, getManifestKey(target))
	return stored, version, err
}

// findRenewedManifest is findManifest for a client that will rely on the manifest. See findGeneratedManifest.
func (s *Service) findRenewedManifest(ctx context.Context, repository, reference string) (kv.Record[record], error) {
	stored, version, err := s.findManifest(ctx, repository, reference)
	if err == nil && hasGeneratedImage(version) {
		_, err = s.findVersionManifest(ctx, version)
	}
	return stored, err
}

// findAncestorVersion searches the manifests pending and their ancestors for a version of repository.
func (s *Service) findAncestorVersion(ctx context.Context, repository string, pending []digest.Digest) (version metadata.Version, found bool, err error) {
	for isVisited := map[digest.Digest]bool{}; len(pending) > 0; pending = pending[1:] {
		if isVisited[pending[0]] {
			continue
		}
		isVisited[pending[0]] = true
		if versions, err := s.listVersions(ctx, repository, pending[0]); err != nil {
			return version, false, err
		} else if len(versions) > 0 {
			return versions[0], true, nil
		}
		parents, err := s.listLinks(ctx, parentPrefix, pending[0])
		if err != nil {
			return version, false, err
		}
		pending = append(pending, parents...)
	}
	return version, false, nil
}

// listVersions returns the versions of repository whose own manifest is target.
func (s *Service) listVersions(ctx context.Context, repository string, target digest.Digest) (versions []metadata.Version, err error) {
	stored, err := s.records.Get(ctx, getManifestKey(target))
	for _, versionDigest := range stored.Value.Versions {
		reference := protocol.Reference{Repository: repository, Digest: versionDigest}
		if version, err := s.Metadata.Versions.Table().Get(ctx, reference.String()); err != nil {
			return nil, err
		} else if version.Exists() {
			versions = append(versions, version.Value)
		}
	}
	return versions, err
}

// listLinks returns, in order, the parents or referrers of target in all repositories.
func (s *Service) listLinks(ctx context.Context, prefix string, target digest.Digest) (sources []digest.Digest, err error) {
	links, _, err := s.records.List(ctx, prefix+target.String()+"/")
	for _, link := range links {
		sources = append(sources, getKeyDigest(link.Key))
	}
	return sources, err
}

func (s *Service) deleteManifest(ctx context.Context, e exchange) (err error) {
	if tag, isTag := e.getTag(); isTag {
		err = s.Metadata.Tags.DeleteTag(ctx, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: tag})
	} else {
		err = s.deleteVersions(ctx, e.Repository, e.Reference)
	}
	if err == nil {
		e.writer.WriteHeader(http.StatusAccepted)
	}
	return err
}

// deleteVersions deletes the versions and tags of the manifest with the digest reference.
func (s *Service) deleteVersions(ctx context.Context, repository, reference string) error {
	if err := s.exportEqualVersions(ctx, repository, reference); err != nil {
		return err
	}
	err := s.Metadata.Versions.DeleteVersionsAndTags(ctx, func(transaction *kv.Transaction) ([]metadata.Version, error) {
		stored, _, err := s.findManifest(ctx, repository, reference)
		if err == nil {
			err = s.checkWithoutIndex(ctx, repository, digest.Digest(reference))
		}
		if err != nil {
			return nil, err
		}
		// The push of an index, and a further version of the manifest, rewrite its record.
		transaction.If = append(transaction.If, s.records.IfUnchanged(stored))
		return s.listVersions(ctx, repository, digest.Digest(reference))
	})
	if err == nil {
		s.releasePins(ctx, repository, []string{getManifestKey(digest.Digest(reference))})
	}
	return err
}

// hasIndex reports whether a version of repository is an index above child.
func (s *Service) hasIndex(ctx context.Context, repository string, child digest.Digest) (bool, error) {
	parents, err := s.listLinks(ctx, parentPrefix, child)
	if err != nil {
		return false, err
	}
	_, found, err := s.findAncestorVersion(ctx, repository, parents)
	return found, err
}

func (s *Service) checkWithoutIndex(ctx context.Context, repository string, child digest.Digest) error {
	isChild, err := s.hasIndex(ctx, repository, child)
	if isChild {
		return ocihttp.Errorf(ocihttp.Conflict, "an index of repository %s references manifest %s: delete the index first", repository, child)
	}
	return err
}
