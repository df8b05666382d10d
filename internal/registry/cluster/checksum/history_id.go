package checksum

import (
	"encoding/hex"
	"regexp"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// HistoryID identifies one metadata store from its first start. A restored cluster has a new one. It is empty for
// metadata that has never served a client, such as that of nodes whose disks are not mounted.
type HistoryID string

// unnamedHistoryID stands for metadata of release 1, which has versions or tags but no ID.
const unnamedHistoryID HistoryID = "unnamed"

// historyRowPattern matches the key under which package packstore records the ID, and the keys of versions and tags.
var historyRowPattern = regexp.MustCompile(`^/wisp/v1/[^/]+/tables/(?:(pack-history/id$)|versions/|tags/)`)

// IsFinal reports whether id can no longer change.
func (id HistoryID) IsFinal() bool { return id != "" && id != unnamedHistoryID }

// CanBecome reports whether later writes can change id to other.
func (id HistoryID) CanBecome(other HistoryID) bool {
	return !id.IsFinal() && other != "" && other != id
}

// applyRow returns the ID after a write of row.
func (id HistoryID) applyRow(row *mvccpb.KeyValue) HistoryID {
	if id.IsFinal() {
		return id
	}
	switch match := historyRowPattern.FindSubmatch(row.Key); {
	case match == nil:
		return id
	case match[1] == nil:
		return unnamedHistoryID
	}
	return HistoryID(hex.EncodeToString(row.Value))
}

// GetID returns the ID that the rows record.
func (h *History) GetID() HistoryID { return h.id }

// GetHistoryID returns the ID that the applied rows record.
func (t *Tracker) GetHistoryID() HistoryID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.history.id
}
