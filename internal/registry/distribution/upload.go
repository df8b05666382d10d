package distribution

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/google/uuid"
	"github.com/opencontainers/go-digest"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// upload is the state of an upload. It is not stored if a single POST carries the whole blob.
type upload = kv.Record[record]

func getUploadKey(e exchange) string { return uploadPrefix + e.Repository + "@" + e.Reference }

func (s *Service) startUpload(ctx context.Context, e exchange) error {
	switch query := e.request.URL.Query(); {
	case query.Has("mount"):
		if err := s.mountBlob(ctx, e, query.Get("mount")); !isUnknown(err) {
			return err
		}
	case query.Has("digest"):
		return s.receiveChunk(ctx, e, upload{})
	}
	pin, err := s.preparePin(ctx, "")
	if err != nil {
		return err
	}
	var created record
	pin(&created)
	e.Reference = uuid.NewString()
	if _, err := s.records.CompareAndPut(ctx, getUploadKey(e), 0, created); err != nil {
		return err
	}
	writeUploadStatus(e, created, http.StatusAccepted)
	return nil
}

// mountBlob ignores the source repository, because the repositories of a token share their blobs.
func (s *Service) mountBlob(ctx context.Context, e exchange, reference string) error {
	blob, err := ocihttp.ParseDigest(reference)
	if err != nil {
		return ocihttp.Errorf(ocihttp.BlobUnknown, "%v", err)
	}
	if _, err = s.getVisibleRecord(ctx, getBlobKey(blob)); err == nil {
		err = s.pinBlob(ctx, e.Repository, e.Repository, getBlobKey(blob))
	}
	if err == nil {
		writeCreated(e, ocihttp.EndpointBlob, blob)
	}
	return err
}

func writeCreated(e exchange, endpoint ocihttp.Endpoint, created digest.Digest) {
	e.setLocation(endpoint, created.String())
	e.writer.Header().Set(ocihttp.DigestHeader, created.String())
	e.writer.WriteHeader(http.StatusCreated)
}

func writeUploadStatus(e exchange, state record, status int) {
	e.setLocation(ocihttp.EndpointUpload, e.Reference)
	e.writer.Header().Set("Docker-Upload-UUID", e.Reference)
	e.writer.Header().Set("Range", fmt.Sprintf("0-%d", max(state.Content.Size-1, 0)))
	e.writer.WriteHeader(status)
}

func (s *Service) getUpload(ctx context.Context, e exchange) (upload, error) {
	stored, err := s.records.Get(ctx, getUploadKey(e))
	if err == nil && !stored.Exists() {
		err = ocihttp.Errorf(ocihttp.BlobUploadUnknown, "upload %q is unknown, finished or expired", e.Reference)
	}
	return stored, err
}

func (s *Service) serveUploadStatus(ctx context.Context, e exchange) error {
	stored, err := s.getUpload(ctx, e)
	if err == nil {
		writeUploadStatus(e, stored.Value, http.StatusNoContent)
	}
	return err
}

func (s *Service) cancelUpload(ctx context.Context, e exchange) error {
	stored, err := s.getUpload(ctx, e)
	if err == nil {
		_, err = s.Metadata.KV.Commit(ctx, kv.Transaction{Then: []kv.Operation{s.records.Delete(stored.Key)}})
	}
	if err == nil {
		e.writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (s *Service) continueUpload(ctx context.Context, e exchange) error {
	stored, err := s.getUpload(ctx, e)
	if err != nil {
		return err
	}
	return s.receiveChunk(ctx, e, stored)
}

// receiveChunk durably appends the whole request body or nothing. Any method but PATCH also finishes the upload.
func (s *Service) receiveChunk(ctx context.Context, e exchange, previous upload) error {
	isFinal := e.request.Method != http.MethodPatch
	expected, err := ocihttp.ParseDigest(e.request.URL.Query().Get("digest"))
	if isFinal && err != nil {
		return err
	}
	writer := s.Packs.NewWriter()
	defer writer.Close()
	state, err := s.appendChunk(ctx, e, previous.Value, writer)
	if err != nil {
		return err
	}
	if isFinal {
		return s.finishUpload(ctx, e, previous, state, expected)
	}
	pin, err := s.preparePin(ctx, "")
	if err != nil {
		return err
	}
	pin(&state)
	err = s.storeRecord(ctx, previous.Key, object.ListDigests(state.Parts), func(stored *upload, _ *kv.Transaction) error {
		stored.Value = state
		return checkUploadUnchanged(previous, *stored)
	})
	if err == nil {
		writeUploadStatus(e, state, http.StatusAccepted)
	}
	return err
}

func checkUploadUnchanged(previous, current upload) error {
	if current.Revision != previous.Revision {
		return ocihttp.Errorf(ocihttp.RangeInvalid, "another request changed the upload after offset %d", previous.Value.Content.Size)
	}
	return nil
}

func (s *Service) finishUpload(ctx context.Context, e exchange, previous upload, state record, expected digest.Digest) (err error) {
	if state.Content, err = s.verifyParts(ctx, state.Parts, expected); err != nil {
		return err
	}
	pin, err := s.preparePin(ctx, e.Repository)
	if err != nil {
		return err
	}
	err = s.storeRecord(ctx, getBlobKey(expected), object.ListDigests(state.Parts), func(stored *kv.Record[record], transaction *kv.Transaction) error {
		// The new parts replace a recipe too, which repairs a damaged blob.
		blob := &stored.Value
		blob.Content, blob.Parts, blob.Recipe = state.Content, state.Parts, object.Digest{}
		if caller := access.GetPrincipal(ctx); caller.IsLimited() && !slices.ContainsFunc(blob.PushedTo, caller.Repositories.Allows) {
			blob.Scan = layerScan{} // The listing of another repository's upload would shorten the push.
		}
		pin(blob)
		blob.addGrant(ctx, e.Repository)
		if previous.Exists() {
			transaction.Then = append(transaction.Then, s.records.Delete(previous.Key))
		}
		return nil
	})
	if err == nil {
		writeCreated(e, ocihttp.EndpointBlob, expected)
	}
	return err
}

// verifyParts returns the size and SHA-256 of the concatenation of parts, if it has the expected digest.
func (s *Service) verifyParts(ctx context.Context, parts []object.Info, expected digest.Digest) (object.Info, error) {
	if len(parts) == 1 && expected.Algorithm() == digest.SHA256 {
		return parts[0], compareDigests(expected, digest.Digest(parts[0].Digest.String()))
	}
	content, hasher, digester := s.openParts(ctx, parts), object.NewHasher(), expected.Algorithm().Digester()
	defer content.Close()
	if _, err := io.Copy(io.MultiWriter(hasher, digester.Hash()), content); err != nil {
		return object.Info{}, err
	}
	return hasher.Info(), compareDigests(expected, digester.Digest())
}

func compareDigests(expected, actual digest.Digest) error {
	if actual != expected {
		return ocihttp.Errorf(ocihttp.DigestInvalid, "expected digest %s, actual digest %s", expected, actual)
	}
	return nil
}
