package distribution

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/opencontainers/go-digest"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const recordTableName = "oci"

// Prefixes of record keys.
const (
	// blobPrefix and manifestPrefix precede an OCI digest.
	blobPrefix     = "blob/"
	manifestPrefix = "manifest/"
	// uploadPrefix precedes "REPOSITORY@ID".
	uploadPrefix = "upload/"
	// exportPrefix precedes the digest of a version from `wisp push`. The record references its generated manifest.
	exportPrefix = "export/"
	// parentPrefix precedes "CHILD/INDEX", and referrerPrefix "SUBJECT/REFERRER".
	parentPrefix   = linkPrefix + "parent/"
	referrerPrefix = linkPrefix + "referrer/"
	linkPrefix     = "link/"
)

const (
	// pinDuration is how long an unfinished push keeps its blobs. A slower push may fail, but never commits.
	pinDuration              = 24 * time.Hour
	maxConcurrentRecordCalls = 16
)

// record is a node of a graph. It is live while it is pinned, one of its Versions exists in any repository, or a
// live record references it. The objects of every stored record are roots of garbage collection.
type record struct {
	// Content has the size and SHA-256 of a blob or manifest, whatever the algorithm of its key.
	Content object.Info `cbor:"1,keyasint,omitzero"`
	// The content is the layer that Recipe describes or, if that is zero, the concatenation of Parts.
	Parts  []object.Info `cbor:"2,keyasint,omitempty"`
	Recipe object.Digest `cbor:"3,keyasint,omitzero"`
	// IsUnsuitableForRecipe prevents further attempts at conversion.
	IsUnsuitableForRecipe bool `cbor:"4,keyasint,omitempty"`
	// Scan is zero unless the content is known to be a valid layer.
	Scan layerScan `cbor:"5,keyasint,omitzero"`
	// DeletedFrom has the repositories in which a client deleted this blob.
	DeletedFrom []string `cbor:"6,keyasint,omitempty"`
	// PushedTo has the grants: repositories that were given the content by a caller who had it. Their tokens may use it.
	PushedTo []string `cbor:"14,keyasint,omitempty"`
	// UnusedGrants has, for each grant that a collection found without a version, the PinUptime at that time.
	UnusedGrants map[string]time.Duration `cbor:"15,keyasint,omitempty"`

	MediaType  string          `cbor:"7,keyasint,omitempty"`
	Versions   []object.Digest `cbor:"8,keyasint,omitempty"`
	References []string        `cbor:"9,keyasint,omitempty"`
	// ExactKey repeats the reference of an export, unless release 1 or 2 generated it and its files may inherit default ACLs.
	ExactKey string `cbor:"20,keyasint,omitempty"`
	// IsComponent marks a manifest that an index has listed, or an image that was pushed only by digest, as for an index.
	// It outlasts that index. A later push with a tag clears it.
	IsComponent bool `cbor:"110,keyasint,omitempty"`

	// PinCount estimates the unfinished pushes that rely on the record. PinUptime is the cluster's uptime at the
	// last pin. Release 1 drops it, and reads only PinUnixTime.
	PinCount    int           `cbor:"10,keyasint,omitempty"`
	PinUptime   time.Duration `cbor:"13,keyasint,omitempty"`
	PinUnixTime int64         `cbor:"11,keyasint,omitempty"`
	// HeldPins has the part of PinCount that each holder may release: a repository, with or without listedHolderSuffix, or ""
	// for running requests.
	HeldPins map[string]int `cbor:"18,keyasint,omitempty"`

	// HasDeletedSubject is set in the link of a referrer before the record of its subject is deleted.
	HasDeletedSubject bool `cbor:"25,keyasint,omitempty"`
	// Sources identifies the versions that may generate a manifest again. An export has the tree digests of its version.
	// The link of a referrer has the Versions and Sources of the deleted exports of its subject.
	Sources []object.Digest `cbor:"26,keyasint,omitempty"`

	// ChunkCount is the number of non-empty chunks of an upload.
	ChunkCount int `cbor:"12,keyasint,omitempty"`
}

// layerScan is the cached result of unpacking a layer. Its listing and files may have been collected.
type layerScan struct {
	_       struct{} `cbor:",toarray"`
	DiffID  object.Digest
	Listing object.Digest
}

func hasSameObjects(left, right record) bool {
	return left.Recipe == right.Recipe && slices.Equal(left.Parts, right.Parts)
}

func isLink(key string) bool { return strings.HasPrefix(key, linkPrefix) }

func isManifestKey(key string) bool { return strings.HasPrefix(key, manifestPrefix) }

func getBlobKey(blob digest.Digest) string { return blobPrefix + blob.String() }

func getManifestKey(manifest digest.Digest) string { return manifestPrefix + manifest.String() }

// getKeyDigest returns the last digest of a key.
func getKeyDigest(key string) digest.Digest {
	return digest.Digest(key[strings.LastIndexByte(key, '/')+1:])
}

// newUnknownError reports that the record with the given key is absent.
func newUnknownError(key string) error {
	if strings.HasPrefix(key, blobPrefix) {
		return ocihttp.Errorf(ocihttp.BlobUnknown, "blob %s is unknown", getKeyDigest(key))
	}
	if isLink(key) {
		return ocihttp.Errorf(ocihttp.ManifestUnknown, "record %s is absent", key)
	}
	return ocihttp.Errorf(ocihttp.ManifestUnknown, "manifest %s is unknown", getKeyDigest(key))
}

func isUnknown(err error) bool {
	return ocihttp.GetCode(err) == ocihttp.BlobUnknown || ocihttp.GetCode(err) == ocihttp.ManifestUnknown
}

// getRecord reads a record that must exist.
func (s *Service) getRecord(ctx context.Context, key string) (kv.Record[record], error) {
	stored, err := s.records.Get(ctx, key)
	if err == nil && !stored.Exists() {
		err = newUnknownError(key)
	}
	return stored, err
}

// rewriteRecord atomically modifies a record that must exist, and changes its revision even if its value is the same.
func (s *Service) rewriteRecord(ctx context.Context, key string, modify func(*record)) (record, error) {
	return kv.RetryOnConflict(func() (record, error) {
		stored, err := s.getRecord(ctx, key)
		if err == nil {
			modify(&stored.Value)
			_, err = s.records.CompareAndPut(ctx, key, stored.Revision, stored.Value)
		}
		return stored.Value, err
	})
}

// storeRecord atomically creates or modifies a record, which may reference addedObjects afterwards. prepare may be
// called several times, and may add to the transaction.
func (s *Service) storeRecord(ctx context.Context, key string, addedObjects []object.Digest, prepare func(*kv.Record[record], *kv.Transaction) error) error {
	writer := s.Packs.NewWriter()
	defer writer.Close()
	_, err := kv.RetryOnConflict(func() (int64, error) {
		confirmation, err := s.confirmObjects(ctx, addedObjects, writer)
		if err != nil {
			return 0, err
		}
		if len(confirmation.Missing) > 0 {
			return 0, protocol.Errorf(protocol.CodeUnavailable, "object %s was collected or lost before it was recorded: repeat the request", confirmation.Missing[0])
		}
		stored, err := s.records.Get(ctx, key)
		if err != nil {
			return 0, err
		}
		transaction := kv.Transaction{If: []kv.Condition{s.records.IfUnchanged(stored), s.Metadata.Versions.IfGeneration(confirmation.Generation)}}
		if err := prepare(&stored, &transaction); err != nil {
			return 0, err
		}
		transaction.Then = append(transaction.Then, s.records.Put(key, stored.Value))
		return s.Metadata.KV.Commit(ctx, transaction)
	})
	return err
}

// closure has, by key, some manifests and blobs and all manifests and blobs that they reference.
type closure map[string]record

// mapRecords calls visit in parallel for each key, and returns the results.
func mapRecords(ctx context.Context, keys []string, visit func(ctx context.Context, key string) (record, error)) (closure, error) {
	var mutex sync.Mutex
	results := closure{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRecordCalls)
	for _, key := range keys {
		group.Go(func() error {
			result, err := visit(ctx, key)
			mutex.Lock()
			defer mutex.Unlock()
			results[key] = result
			return err
		})
	}
	return results, group.Wait()
}

func (c closure) listKeys() []string { return slices.Collect(maps.Keys(c)) }

// loadRecords fails with newUnknownError if a record is absent.
func (s *Service) loadRecords(ctx context.Context, keys []string) (closure, error) {
	return mapRecords(ctx, keys, func(ctx context.Context, key string) (record, error) {
		stored, err := s.getRecord(ctx, key)
		return stored.Value, err
	})
}
