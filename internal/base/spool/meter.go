package spool

import (
	"os"
	"slices"
	"sync"
	"syscall"
)

// blockSize is the unit of syscall.Stat_t.Blocks.
const blockSize = 512

// meters has the started meters, as keys of type *Meter.
var meters sync.Map

// Meter measures the temporary files of this process in one directory, where no listing shows them. It is safe for concurrent use.
type Meter struct {
	directory string
	mutex     sync.Mutex
	// files has all that were created since StartMeter and are still open, and some closed ones.
	files []*os.File
}

// StartMeter returns a Meter for the files that are created in directory from now on. The caller must call Stop.
func StartMeter(directory string) *Meter {
	meter := &Meter{directory: directory}
	meters.Store(meter, nil)
	return meter
}

// Stop makes m ignore further files.
func (m *Meter) Stop() { meters.Delete(m) }

// MeasureBytes returns the disk space of the files that are open.
func (m *Meter) MeasureBytes() (byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files = slices.DeleteFunc(m.files, func(file *os.File) bool {
		info, err := file.Stat()
		if err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * blockSize
		}
		return err != nil
	})
	return byteCount
}

func addToMeters(directory string, file *os.File) {
	for key := range meters.Range {
		if meter := key.(*Meter); meter.directory == directory {
			meter.mutex.Lock()
			meter.files = append(meter.files, file)
			meter.mutex.Unlock()
		}
	}
}
