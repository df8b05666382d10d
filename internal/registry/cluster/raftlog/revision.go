package raftlog

// etcd commits its database up to 100 ms after it has applied a write, and its log does not say which of the last entries
// are committed. A file without syncs tells that after a crash of the process.

import (
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

const revisionFileName = "applied-revision.json"

type appliedRevision struct {
	Revision int64 `json:"revision"`
}

// RecordRevisions stores each result of waitForRevision for the member in path, until one is below minRevision.
// It ignores errors, because the database's revision applies without the file.
func RecordRevisions(path string, waitForRevision func(minRevision int64) int64) {
	file, err := os.OpenFile(filepath.Join(path, revisionFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()

	for recorded := int64(0); ; {
		revision := waitForRevision(recorded + 1)
		if revision <= recorded {
			return
		}
		content, _ := durable.EncodeJSON(appliedRevision{Revision: revision})
		_, _ = file.WriteAt(content, 0) // The content never gets shorter.
		recorded = revision
	}
}

// readRecordedRevision returns 0 if the file is absent or damaged.
func readRecordedRevision(path string) int64 {
	var recorded appliedRevision
	if durable.ReadJSON(filepath.Join(path, revisionFileName), &recorded) != nil {
		return 0
	}
	return recorded.Revision
}
