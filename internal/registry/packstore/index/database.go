package index

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// databaseName versions the key and value encodings.
	databaseName   = "v1"
	discardedInfix = ".discarded-"
	// The cache is in the Go heap. A lookup needs one key of a block, so small blocks let it hold more useful keys.
	cacheSize, blockSize = 160 << 20, 1 << 10
	indexBlockSize       = 256 << 10
	memTableSize         = 16 << 20
	flushTimeout         = 5 * time.Second

	bloomBitsPerKey = 10
)

var errClosed = errors.New("the pack index is closed")

// Index is safe for concurrent use. Calls after Close fail.
type Index struct {
	path    string
	logger  pebbleLogger
	unlock  func() error
	failure atomic.Pointer[error]

	mutex    sync.RWMutex
	database *pebble.DB
	isClosed bool
}

// Open locks directory and opens the index in it. An unreadable index is replaced by an empty one. If that
// fails too, the result has a Failure.
// handleFatalError, unless nil, replaces the exit with which Pebble reacts if it cannot extend or replace its manifest.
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
		_ = x.Reset() // Failure returns the error.
	}
	return x, nil
}

// Failure returns nil unless the index needs a Reset. All its other calls then fail at once.
func (x *Index) Failure() error {
	if failure := x.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure returns err only if a resource is exhausted, which a Reset would not change. Any other error may be
// permanent, because Pebble cannot tell a bad sector from a temporary read error.
func (x *Index) recordFailure(err error) error {
	isExhaustion := func(errno syscall.Errno) bool { return errors.Is(err, errno) }
	if err == nil || slices.ContainsFunc([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, isExhaustion) {
		return err
	}
	x.failure.CompareAndSwap(nil, &err)
	return nil
}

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

	err := x.discardFiles()
	if err == nil {
		x.failure.Store(nil)
		err = x.openDatabase()
	}
	if err != nil {
		x.failure.Store(&err)
	}
	return x.Failure()
}

// discardFiles renames the database first, because a file with a damaged inode cannot be deleted.
func (x *Index) discardFiles() error {
	if err := os.Rename(x.path, x.path+discardedInfix+rand.Text()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	entries, _ := os.ReadDir(filepath.Dir(x.path)) // Files that remain cost only their space.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), databaseName+discardedInfix) {
			_ = os.RemoveAll(filepath.Join(filepath.Dir(x.path), entry.Name()))
		}
	}
	return nil
}

// Close waits for running calls and releases the directory.
func (x *Index) Close() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return nil
	}
	if x.database != nil && x.Failure() != nil {
		_ = x.database.Close() // It can only repeat the failure.
	} else if x.database != nil {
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
		FS:           divertingFilesystem{vfs.Default, x.recordFailure},
		Comparer:     newComparer(),
		EventListener: &pebble.EventListener{
			// The default handler exits the process.
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = x.recordFailure(info.Details) },
			BackgroundError: func(err error) { _ = x.recordFailure(err) },
		},
	}
	// Higher levels inherit the filter policy and the block sizes.
	options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = blockSize, indexBlockSize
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
	if err := x.Failure(); err != nil {
		return err
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return errClosed
	}
	err := use(x.database)
	_ = x.recordFailure(err) // The caller receives every error.
	return err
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
