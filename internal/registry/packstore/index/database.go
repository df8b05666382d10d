package index

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// databaseName versions the key and value encodings.
	databaseName = "v1"
	cacheSize    = 512 << 20
	memTableSize = 16 << 20
	flushTimeout = 5 * time.Second

	bloomBitsPerKey = 10
)

var errClosed = errors.New("the pack index is closed")

// Index is safe for concurrent use. Calls after Close fail.
type Index struct {
	path      string
	logger    pebbleLogger
	unlock    func() error
	isCorrupt atomic.Bool

	mutex    sync.RWMutex
	database *pebble.DB
	isClosed bool
}

// Open locks directory and opens the index in it. An unreadable index is replaced by an empty one.
// handleFatalError, unless nil, replaces the exit with which Pebble reacts to a failed write of its manifest.
func Open(directory string, logger *slog.Logger, handleFatalError func()) (*Index, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(directory, "lock"))
	if err != nil {
		return nil, fmt.Errorf("lock the pack index in %s: %w", directory, err)
	}
	x := &Index{path: filepath.Join(directory, databaseName), logger: pebbleLogger{logger, handleFatalError}, unlock: lock.Close}
	if err := x.openDatabase(); err != nil {
		logger.Warn("the pack index is unreadable; rebuilding it", "error", err)
		if err := x.Reset(); err != nil {
			return nil, errors.Join(err, x.Close())
		}
	}
	return x, nil
}

// IsCorrupt reports whether the index found damage in its files and needs a Reset.
func (x *Index) IsCorrupt() bool { return x.isCorrupt.Load() }

// Reset replaces the index by an empty one.
func (x *Index) Reset() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return errClosed
	}
	if x.database != nil {
		_ = x.database.Close() // Its files are deleted next.
		x.database = nil
	}
	if err := os.RemoveAll(x.path); err != nil {
		return err
	}
	err := x.openDatabase()
	x.isCorrupt.Store(err != nil)
	return err
}

// Close waits for running calls and releases the directory.
func (x *Index) Close() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return nil
	}
	if x.database != nil {
		err = errors.Join(flushDatabase(x.database), x.database.Close())
	}
	x.database, x.isClosed = nil, true
	return errors.Join(err, x.unlock())
}

// flushDatabase saves recent writes. It has a timeout because Pebble retries forever on a full disk.
func flushDatabase(database *pebble.DB) error {
	flushed, err := database.AsyncFlush()
	if err == nil {
		select {
		case <-flushed:
		case <-time.After(flushTimeout):
		}
	}
	return err
}

func (x *Index) openDatabase() (err error) {
	options := &pebble.Options{
		// Pebble exits the process if a log write fails, as on a full disk. Without the log, a crash loses
		// a suffix of the batches, and those packs are indexed again.
		DisableWAL:   true,
		CacheSize:    cacheSize,
		MemTableSize: memTableSize,
		Logger:       x.logger,
		Comparer:     newComparer(),
		// The default handler exits the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { x.isCorrupt.Store(true) }},
	}
	// Higher levels inherit the filter policy.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	// Digests and pack IDs are incompressible.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	x.database, err = pebble.Open(x.path, options)
	return err
}

// newComparer orders keys bytewise. A key's prefix, which the Bloom filters contain, ends after the digest.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "wisp.DigestPrefix"
	comparer.Split = func(key []byte) int { return min(len(key), 1+len(object.Digest{})) }
	return &comparer
}

func (x *Index) useDatabase(use func(*pebble.DB) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return errClosed
	}
	return use(x.database)
}

type pebbleLogger struct {
	output           *slog.Logger
	handleFatalError func()
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.output.Debug("pack index event", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.output.Error("pack index failure", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	if l.handleFatalError != nil {
		l.Errorf(format, arguments...)
		l.handleFatalError()
	}
	pebble.DefaultLogger.Fatalf(format, arguments...)
}
