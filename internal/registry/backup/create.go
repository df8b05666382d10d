package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	requestConcurrency = 6
	exportBatchLength  = 256
	// maxAttemptCount limits the repetitions that concurrent garbage collections cause.
	maxAttemptCount = 20
)

var errObjectMissing = errors.New("the registry does not hold a referenced object")

// Result describes a new snapshot.
type Result struct {
	Snapshot
	// CopiedBytes is the uncompressed size of the objects that the directory lacked.
	CopiedBytes int64 `json:"copied_bytes"`
}

type downloader struct {
	directory   Directory
	registry    *client.Client
	copiedBytes atomic.Int64
}

// CreateSnapshot backs up registry into d, which must be absent, empty or a backup of the same cluster. It rehashes
// the objects that d holds, and copies those that are absent or corrupt.
//
// It pins nothing in the registry. If a version is deleted and collected before it is copied, the backup
// continues with newer metadata, and keeps what it has copied.
func (d Directory) CreateSnapshot(ctx context.Context, registry *client.Client) (Result, error) {
	if err := durable.MakeDirectory(string(d), 0o700); err != nil {
		return Result{}, err
	}
	lock, err := d.acquireLock()
	if err != nil {
		return Result{}, err
	}
	defer lock.Close()
	if err := d.initializeIfEmpty(); err != nil {
		return Result{}, err
	}
	if err := errors.Join(os.RemoveAll(d.getPath(temporaryDirectoryName)), os.Mkdir(d.getPath(temporaryDirectoryName), 0o700)); err != nil {
		return Result{}, err
	}
	source, isIntact := &downloader{directory: d, registry: registry}, map[object.Digest]bool{}
	for attemptCount := 1; ; attemptCount++ {
		snapshot, err := source.copySnapshot(ctx, isIntact)
		if !errors.Is(err, errObjectMissing) || attemptCount == maxAttemptCount {
			return Result{Snapshot: snapshot, CopiedBytes: source.copiedBytes.Load()}, err
		}
	}
}

// copySnapshot skips and extends isIntact, the objects that earlier attempts have verified.
func (s *downloader) copySnapshot(ctx context.Context, isIntact map[object.Digest]bool) (snapshot Snapshot, err error) {
	current, err := s.directory.readIndex()
	if err != nil {
		return snapshot, err
	}
	snapshot = Snapshot{Number: len(current.Snapshots) + 1, Time: time.Now().UTC().Truncate(time.Second)}
	if snapshot.Metadata, err = s.copyMetadata(ctx); err != nil {
		return snapshot, err
	}
	content, err := s.directory.readMetadata(snapshot.Metadata)
	if err != nil {
		return snapshot, err
	}
	if current.ClusterID != "" && current.ClusterID != content.ClusterID {
		return snapshot, fmt.Errorf("backup %s belongs to cluster %s, not to cluster %s", s.directory, current.ClusterID, content.ClusterID)
	}
	err = s.directory.walkObjects(ctx, content, func(ctx context.Context, digests []object.Digest) error {
		digests = slices.DeleteFunc(digests, func(digest object.Digest) bool { return isIntact[digest] })
		err := s.copyDamagedObjects(ctx, digests)
		for _, digest := range digests {
			isIntact[digest] = err == nil
		}
		return err
	})
	if err == nil {
		err = durable.SyncFilesystem(string(s.directory))
	}
	if err != nil {
		return snapshot, err
	}
	snapshot.VersionCount = len(content.Versions)
	current.ClusterID, current.CounterFloor = content.ClusterID, max(current.CounterFloor, content.CounterFloor)
	current.Snapshots = append(current.Snapshots, snapshot)
	return snapshot, s.directory.writeIndex(current)
}

func (s *downloader) copyMetadata(ctx context.Context) (object.Digest, error) {
	var content []byte
	err := s.registry.Do(ctx, protocol.ExportMetadata.Path,
		func() io.Reader { return bytes.NewReader(protocol.Marshal(protocol.Empty{})) },
		func(response io.Reader) (err error) {
			content, err = io.ReadAll(response)
			return err
		})
	if err != nil {
		return object.Digest{}, fmt.Errorf("export the metadata: %w", err)
	}
	info := object.ComputeInfo(content)
	return info.Digest, s.directory.writeObject(info, bytes.NewReader(content))
}

func (s *downloader) copyDamagedObjects(ctx context.Context, digests []object.Digest) error {
	damaged, err := s.directory.findDamagedObjects(ctx, digests)
	if err != nil {
		return err
	}
	return runBatches(ctx, slices.Collect(slices.Chunk(damaged, exportBatchLength)), s.copyBatch)
}

func runBatches(ctx context.Context, batches [][]object.Digest, run func(context.Context, []object.Digest) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for _, batch := range batches {
		group.Go(func() error { return run(ctx, batch) })
	}
	return group.Wait()
}

// copyBatch requests only the remaining objects after a failover.
func (s *downloader) copyBatch(ctx context.Context, remaining []object.Digest) error {
	storeObject := func(info object.Info, content io.Reader) error {
		err := s.directory.writeObject(info, content)
		if _, isLocal := errors.AsType[*fs.PathError](err); isLocal {
			return client.Permanent(err)
		}
		if err == nil {
			s.copiedBytes.Add(info.Size)
			remaining = slices.DeleteFunc(remaining, func(digest object.Digest) bool { return digest == info.Digest })
		}
		return err
	}
	err := s.registry.Do(ctx, protocol.ExportObjects.Path,
		func() io.Reader { return bytes.NewReader(protocol.Marshal(protocol.DigestList{Digests: remaining})) },
		func(response io.Reader) error { return object.ReadStream(response, storeObject) })
	if (err == nil || protocol.HasCode(err, protocol.CodeNotFound)) && len(remaining) > 0 {
		return fmt.Errorf("%w, %s: run wisp fsck", errObjectMissing, remaining[0])
	}
	return err
}
