package distribution

import (
	"context"
	"slices"

	"github.com/opencontainers/go-digest"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ExpirePins has the effect of waiting for pinDuration on the records of digests, or on all records if there are none.
func ExpirePins(ctx context.Context, store *metadata.Store, digests ...digest.Digest) error {
	service := NewService(Config{Metadata: store})
	defer service.Close()
	records, _, err := service.records.List(ctx, "")
	for ; err == nil && len(records) > 0; records = records[1:] {
		if len(digests) == 0 || slices.Contains(digests, getKeyDigest(records[0].Key)) {
			_, err = service.rewriteRecord(ctx, records[0].Key, func(value *record) { value.PinUnixTime = 0 })
		}
	}
	return err
}
