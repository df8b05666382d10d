package kv

import (
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// FindValue returns the value of the record with the given key, or zero if it is absent or has another type.
func FindValue[V any](records []protocol.MetadataRecord, key string) (value V) {
	if index := slices.IndexFunc(records, func(record protocol.MetadataRecord) bool { return record.Key == key }); index >= 0 {
		_ = protocol.Unmarshal(records[index].Value, &value) // The zero value stands for the error.
	}
	return value
}

// DecodeRecords returns, without revisions, those records of a snapshot that belong to the named table and have type V.
func DecodeRecords[V any](records []protocol.MetadataRecord, table string) (decoded []Record[V]) {
	prefix := table + "/"
	for _, record := range records {
		var value V
		if key, isInTable := strings.CutPrefix(record.Key, prefix); isInTable && protocol.Unmarshal(record.Value, &value) == nil {
			decoded = append(decoded, Record[V]{Key: key, Value: value})
		}
	}
	return decoded
}

// EditRecord applies edit to the value of record, if that has type V, and keeps its unknown fields.
func EditRecord[V any](record protocol.MetadataRecord, edit func(*V)) protocol.MetadataRecord {
	var value V
	if protocol.Unmarshal(record.Value, &value) == nil {
		known := protocol.Marshal(value)
		edit(&value)
		record.Value = mergeFields(record.Value, known, protocol.Marshal(value))
	}
	return record
}
