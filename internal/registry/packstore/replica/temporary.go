package replica

import (
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/base/spool"
)

// CreateTemporaryFile returns an empty file without a name on the disk of the replicas. It fails unless size bytes fit
// outside the reserve.
func (d *Directory) CreateTemporaryFile(size int64) (*os.File, error) {
	if err := d.checkSpace(size, WriteRequest{}); err != nil {
		return nil, err
	}
	return spool.CreateZeroed(filepath.Dir(d.replicaDirectory), 0)
}
