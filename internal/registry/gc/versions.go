package gc

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// versionDigest is a view of a metadata.Version.
type versionDigest struct{ digest object.Digest }

// UnmarshalCBOR decodes a metadata.Version.
func (v *versionDigest) UnmarshalCBOR(encoded []byte) error {
	var version metadata.Version
	err := protocol.Unmarshal(encoded, &version)
	v.digest = version.Reference().Digest
	return err
}

// listVersionDigests returns every version committed before the call. After the first call, it reads only the changes
// from etcd. The caller holds collectionSlot.
func (s *Service) listVersionDigests(ctx context.Context) (digests []object.Digest, err error) {
	if s.versionMirror == nil {
		if s.versionMirror, err = kv.NewMirror(ctx, kv.NewView[versionDigest](s.metadata.Versions.Table())); err != nil {
			return nil, err
		}
	}
	if err := s.versionMirror.Sync(ctx); err != nil {
		return nil, err
	}
	for _, record := range s.versionMirror.List() {
		digests = append(digests, record.Value.digest)
	}
	return digests, nil
}

// walkPosition orders versions by repository and then by age. Neighbors share most of their pages and files, so small caches
// suffice to skip those. A version keeps its position when its record is rewritten. The zero value precedes all versions.
type walkPosition struct {
	Repository string           `cbor:"1,keyasint"`
	Creation   metadata.Instant `cbor:"2,keyasint"`
	UnixTime   int64            `cbor:"3,keyasint"`
	Key        string           `cbor:"4,keyasint"`
}

func getWalkPosition(record versionRecord) walkPosition {
	return walkPosition{Repository: record.Value.Repository, Creation: record.Value.Creation, UnixTime: record.Value.UnixTime, Key: record.Key}
}

func (p walkPosition) compare(other walkPosition) int {
	return cmp.Or(strings.Compare(p.Repository, other.Repository), cmp.Compare(p.Creation.Uptime, other.Creation.Uptime),
		cmp.Compare(p.Creation.Revision, other.Creation.Revision),
		cmp.Compare(p.UnixTime, other.UnixTime), strings.Compare(p.Key, other.Key))
}

// SortForWalk puts versions into the order in which a walk with bounded caches reads the fewest pages.
func SortForWalk(versions []kv.Record[metadata.Version]) {
	slices.SortFunc(versions, func(left, right versionRecord) int { return getWalkPosition(left).compare(getWalkPosition(right)) })
}

func (s *Service) listVersionsForWalk(ctx context.Context) ([]versionRecord, error) {
	records, _, err := s.metadata.Versions.Table().List(ctx, "")
	SortForWalk(records)
	return records, err
}
