package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

const (
	minProbeDelay = time.Second
	maxProbeDelay = 30 * time.Second
	probeFileName = "write-probe"
	probeSize     = 64 << 10
)

// writeHealth tracks whether the disk stores files. It is in memory, because such a disk could not record it.
type writeHealth struct {
	mutex   sync.Mutex
	failure error
	// probeDelay doubles each time that a probe succeeds and the next replica fails. Each such attempt costs
	// other nodes the reading of some packs.
	probeDelay time.Duration
	probeTime  time.Time
}

// recordWrite ignores errors of the content and of its sender.
func (h *writeHealth) recordWrite(err error) {
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)

	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case err == nil:
		h.failure, h.probeDelay = nil, 0
	case (isPathError || isLinkError) && h.failure == nil:
		h.probeDelay = min(max(2*h.probeDelay, minProbeDelay), maxProbeDelay)
		h.failure, h.probeTime = fmt.Errorf("the disk stores no replicas: %w", err), time.Now().Add(h.probeDelay)
	}
}

// WriteFailure returns the error of the latest write, until a replica or ProbeWrites succeeds.
func (d *Directory) WriteFailure() error {
	d.health.mutex.Lock()
	defer d.health.mutex.Unlock()
	return d.health.failure
}

// ProbeWrites clears WriteFailure if the disk stores a file again. It does no I/O while there is no failure.
func (d *Directory) ProbeWrites() {
	d.health.mutex.Lock()
	isDue := d.health.failure != nil && !time.Now().Before(d.health.probeTime)
	d.health.mutex.Unlock()
	if !isDue || d.createDirectories() != nil {
		return
	}
	if _, _, err := d.measureSpace(); err != nil {
		return
	}

	path := filepath.Join(d.temporaryDirectory, probeFileName)
	defer os.Remove(path)
	if durable.WriteVerified(path, make([]byte, probeSize), 0o600) == nil && durable.SyncDirectory(d.replicaDirectory) == nil {
		d.health.mutex.Lock()
		defer d.health.mutex.Unlock()
		d.health.failure = nil
	}
}
