package checksum

import (
	"bytes"
	"maps"
	"regexp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

const nodeTablePath = "/tables/nodes/"

var nodeRowPattern = regexp.MustCompile(`^/wisp/v1/[^/]+` + nodeTablePath)

// collectNodeRecord keeps row if it is in the table of nodes.
func (h *History) collectNodeRecord(row *mvccpb.KeyValue) {
	switch {
	case !bytes.Contains(row.Key, []byte(nodeTablePath)) || !nodeRowPattern.Match(row.Key):
	case row.Version == 0:
		delete(h.nodeRecords, string(row.Key))
	default:
		h.nodeRecords[string(row.Key)] = bytes.Clone(row.Value)
	}
}

// ListNodeRecords returns the values of the table of nodes that Scan has found, in key order.
func (h *History) ListNodeRecords() (records [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(h.nodeRecords)) {
		records = append(records, h.nodeRecords[key])
	}
	return records
}
