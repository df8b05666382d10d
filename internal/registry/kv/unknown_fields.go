package kv

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// unknownFields keeps the fields that a later release has added to records, so that this one does not drop them when
// it rewrites a record during a rolling upgrade. Every rewrite reads the record first, and compares its revision.
type unknownFields struct {
	mutex sync.Mutex
	// records has the newest revision that was read of each record with such fields.
	records map[typedKey]extendedRecord
}

// typedKey includes the type, because two types that read one record differ in the fields that they know.
type typedKey struct {
	key       string
	valueType reflect.Type
}

// getValueType returns typedKey.valueType. A pointer knows the same fields as its element.
func getValueType[V any]() reflect.Type {
	valueType := reflect.TypeFor[V]()
	if valueType.Kind() == reflect.Pointer {
		return valueType.Elem()
	}
	return valueType
}

type extendedRecord struct {
	revision int64
	// known is stored without the unknown fields.
	stored, known []byte
}

// decodeValue decodes the stored value of key at revision, and remembers it if it has unknown fields.
func (u *unknownFields) decodeValue(key typedKey, revision int64, stored []byte, value any) error {
	err := protocol.UnmarshalKnownFields(stored, value)
	if _, hasUnknownField := errors.AsType[*cbor.UnknownFieldError](err); !hasUnknownField {
		return err
	}

	if err := protocol.Unmarshal(stored, value); err != nil {
		return err
	}

	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.records == nil {
		u.records = map[typedKey]extendedRecord{}
	}
	if revision >= u.records[key].revision {
		u.records[key] = extendedRecord{revision: revision, stored: stored, known: protocol.Marshal(value)}
	}
	return nil
}

// restoreFields returns the request of write with the unknown fields of the record that it replaces according to conditions.
func (u *unknownFields) restoreFields(write Operation, conditions []Condition) clientv3.Op {
	operation, key := write.request, string(write.request.KeyBytes())
	u.mutex.Lock()
	record, exists := u.records[typedKey{key, write.valueType}]
	u.mutex.Unlock()

	if exists && slices.ContainsFunc(conditions, func(condition Condition) bool { return condition.key == key && condition.revision == record.revision }) {
		return clientv3.OpPut(key, string(mergeFields(record.stored, record.known, operation.ValueBytes())))
	}
	return operation
}

// mergeFields applies the change from known to updated, at any depth, to stored. All three are CBOR values.
func mergeFields(stored, known, updated cbor.RawMessage) cbor.RawMessage {
	if bytes.Equal(known, updated) {
		return stored
	}

	var storedMap, knownMap, updatedMap map[any]cbor.RawMessage
	if decodeAll([]cbor.RawMessage{stored, known, updated}, &storedMap, &knownMap, &updatedMap) && updatedMap != nil {
		for key, field := range storedMap {
			switch {
			case knownMap[key] != nil && updatedMap[key] != nil:
				updatedMap[key] = mergeFields(field, knownMap[key], updatedMap[key])
			case knownMap[key] == nil && updatedMap[key] == nil:
				updatedMap[key] = field
			}
		}
		return protocol.Marshal(updatedMap)
	}

	var storedArray, knownArray, updatedArray []cbor.RawMessage
	if decodeAll([]cbor.RawMessage{stored, known, updated}, &storedArray, &knownArray, &updatedArray) && len(storedArray) == len(knownArray) {
		return protocol.Marshal(mergeElements(storedArray, knownArray, updatedArray))
	}
	return updated
}

// mergeElements keeps the fields of elements that are unchanged, also if they have moved. Nothing tells a changed element
// from a replaced one, whose fields must not pass to its successor.
func mergeElements(stored, known, updated []cbor.RawMessage) []cbor.RawMessage {
	storedByKnown := map[string]cbor.RawMessage{}
	for index, element := range known {
		storedByKnown[string(element)] = stored[index]
	}

	merged := slices.Clone(updated)
	for index, element := range updated {
		if original, isUnchanged := storedByKnown[string(element)]; isUnchanged {
			merged[index] = original
		}
	}
	return merged
}

func decodeAll(values []cbor.RawMessage, targets ...any) bool {
	for index, value := range values {
		if protocol.Unmarshal(value, targets[index]) != nil {
			return false
		}
	}
	return true
}
