package metadata

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// maxLayerCount limits the layers that a Version records.
	maxLayerCount = 1024
	// layerPrefixSize suffices because layers are only compared within a few images, for a statistic.
	layerPrefixSize = 6
)

// ListLayers returns the layers of protocol.CommitRequest. Their digests have only a prefix, and then zeros.
func (v Version) ListLayers() []object.Info {
	return Version{ShortLayers: encodeShortLayers(v.listStoredLayers())}.listStoredLayers()
}

// listStoredLayers is ListLayers with as much of each digest as v has.
func (v Version) listStoredLayers() (layers []object.Info) {
	if len(v.Layers) > 0 {
		return v.Layers
	}
	for input := v.ShortLayers; len(input) > layerPrefixSize; {
		size, length := binary.Uvarint(input[layerPrefixSize:])
		if length <= 0 {
			break
		}
		layer := object.Info{Size: int64(size)}
		copy(layer.Digest[:], input[:layerPrefixSize])
		layers, input = append(layers, layer), input[layerPrefixSize+length:]
	}
	return layers
}

func encodeShortLayers(layers []object.Info) (encoded []byte) {
	for _, layer := range layers {
		encoded = binary.AppendUvarint(append(encoded, layer.Digest[:layerPrefixSize]...), uint64(layer.Size))
	}
	return encoded
}

// setLayers stores layers in the form that every node reads.
func (s *VersionStore) setLayers(ctx context.Context, version *Version, layers []object.Info) error {
	if len(layers) == 0 {
		return nil
	}
	layers = layers[:min(len(layers), maxLayerCount)]
	isUpgraded, err := s.store.Format.HasRelease4Format(ctx)
	if isUpgraded {
		version.ShortLayers = encodeShortLayers(layers)
	} else {
		version.Layers = layers
	}
	return err
}

// convertLayers replaces Version.Layers with Version.ShortLayers.
func (s *VersionStore) convertLayers(ctx context.Context) error {
	const maxBatchLength = 100
	for startKey := ""; ; {
		page, err := kv.RetryOnConflict(func() (kv.Page[Version], error) {
			page, err := s.versions.ReadPage(ctx, "", startKey, maxBatchLength)
			if err != nil {
				return page, err
			}
			return page, s.shortenLayers(ctx, page.Records)
		})
		if startKey = page.NextKey; err != nil || startKey == "" {
			return err
		}
	}
}

func (s *VersionStore) shortenLayers(ctx context.Context, records []kv.Record[Version]) error {
	// A transaction of this size and one further version fits a request to etcd.
	const maxTransactionBytes = 512 << 10
	records = slices.DeleteFunc(records, func(record kv.Record[Version]) bool { return len(record.Value.Layers) == 0 })
	var transaction kv.Transaction
	totalBytes := 0
	for index, record := range records {
		record.Value.Layers, record.Value.ShortLayers = nil, encodeShortLayers(record.Value.Layers)
		transaction.If = append(transaction.If, s.versions.IfUnchanged(record))
		transaction.Then = append(transaction.Then, s.versions.Put(record.Key, record.Value))
		totalBytes += len(record.Value.Content) + len(record.Value.ShortLayers)
		if totalBytes < maxTransactionBytes && index < len(records)-1 {
			continue
		}
		if _, err := s.db.Commit(ctx, transaction); err != nil {
			return err
		}
		transaction, totalBytes = kv.Transaction{}, 0
	}
	return nil
}
