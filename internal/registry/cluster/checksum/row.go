package checksum

import (
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers of mvccpb.KeyValue.
const (
	keyField protowire.Number = iota + 1
	createRevisionField
	modRevisionField
	versionField
	valueField
	leaseField
)

var errInvalidFieldNumber = errors.New("invalid field number")

// decodeRow is proto.Unmarshal, except that row refers to encoded. The copies would take half of the time of Scan.
func decodeRow(encoded []byte, row *mvccpb.KeyValue) error {
	row.Key, row.Value = nil, nil
	row.CreateRevision, row.ModRevision, row.Version, row.Lease = 0, 0, 0, 0
	for len(encoded) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(encoded)
		if fieldSize < 0 {
			return protowire.ParseError(fieldSize)
		}
		if !number.IsValid() {
			return errInvalidFieldNumber
		}
		_, _, tagSize := protowire.ConsumeTag(encoded)
		setField(row, number, wireType, encoded[tagSize:fieldSize])
		encoded = encoded[fieldSize:]
	}
	return nil
}

// setField takes a well-formed field without its tag. Like proto.Unmarshal, it ignores one of another number or type.
func setField(row *mvccpb.KeyValue, number protowire.Number, wireType protowire.Type, field []byte) {
	switch wireType {
	case protowire.BytesType:
		switch content, _ := protowire.ConsumeBytes(field); number {
		case keyField:
			row.Key = content
		case valueField:
			row.Value = content
		}
	case protowire.VarintType:
		switch value, _ := protowire.ConsumeVarint(field); number {
		case createRevisionField:
			row.CreateRevision = int64(value)
		case modRevisionField:
			row.ModRevision = int64(value)
		case versionField:
			row.Version = int64(value)
		case leaseField:
			row.Lease = int64(value)
		}
	}
}
