package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	requestConcurrency = 6
	exportBatchLength  = 256
	// maxAttemptCount limits the repetitions that concurrent garbage collections cause.
	maxAttemptCount = 20
)

// Result describes a new snapshot. Its damage is what neither the registry nor the backup holds.
type Result struct {
	Report
	// CopiedBytes is the uncompressed size of the objects that the directory lacked.
	CopiedBytes int64 `json:"copied_bytes"`
}

type downloader struct {
	*objectWriter
	registry    *client.Client
	pinID       object.Digest
	copiedBytes atomic.Int64
	// missing has the objects that the registry has left out in any attempt.
	missing failures
}

// CreateSnapshot backs up registry into d, which must be absent, empty or a backup of the same cluster. It rehashes
// the objects that d holds, and copies those that are absent or corrupt. The snapshot is listed only after all its
// files have been read from the disk.
//
// It pins the snapshot in the registry. If that fails, and a version is collected before it is copied, the backup
// continues with newer metadata, and keeps what it has copied.
func (d Directory) CreateSnapshot(ctx context.Context, registry *client.Client) (Result, error) {
	lock, err := d.openForWriting()
	if err != nil {
		return Result{}, err
	}
	defer lock.Close()
	current, err := d.readIndex(ctx)
	if err != nil {
		return Result{}, err
	}
	writer, err := newObjectWriter(d)
	if err != nil {
		return Result{}, err
	}

	source := &downloader{objectWriter: writer, registry: registry, pinID: object.ComputeDigest([]byte(protocol.GenerateRequestID())), missing: failures{}}
	defer maintainPin(ctx, registry, source.pinID)()
	report, err := source.addSnapshot(ctx, current)
	return Result{Report: report, CopiedBytes: source.copiedBytes.Load()}, err
}

func (s *downloader) addSnapshot(ctx context.Context, current index) (report Report, err error) {
	copyObjects := skipIntactObjects(map[object.Digest]bool{}, s.copyDamagedObjects)
	var encoded []byte
	var content protocol.MetadataSnapshot
	// An object that is missing again under newer metadata was not collected, but is lost.
	for attemptCount, missingCount := 0, -1; missingCount < len(s.missing); attemptCount++ {
		if attemptCount == maxAttemptCount {
			return report, fmt.Errorf("in each of %d attempts, a collection removed a version before it was copied", attemptCount)
		}
		missingCount, report.Time = len(s.missing), time.Now().UTC().Truncate(time.Second)
		if encoded, content, err = s.exportMetadata(ctx, current); err != nil {
			return report, err
		}
		if report.Damage, err = s.directory.findDamage(ctx, content, copyObjects); err != nil {
			return report, err
		}
		if report.IsEmpty() {
			break
		}
	}

	if err := errors.Join(s.repairMetadata(current.Snapshots), s.writeMetadata(encoded, metadataDirectoryName)); err != nil {
		return report, err
	}
	if err := s.verifyWrites(ctx); err != nil {
		return report, err
	}

	report.Number, report.VersionCount, report.Metadata = len(current.Snapshots)+1, len(content.Versions), object.ComputeDigest(encoded)
	current.ClusterID, current.CounterFloor = content.ClusterID, max(current.CounterFloor, content.CounterFloor)
	current.Snapshots = append(current.Snapshots, report.Snapshot)
	return report, s.directory.writeIndex(current)
}

// exportMetadata refuses a cluster other than that of the snapshots of current.
func (s *downloader) exportMetadata(ctx context.Context, current index) (encoded []byte, content protocol.MetadataSnapshot, err error) {
	err = s.registry.Do(ctx, protocol.ExportMetadata.Path,
		func() io.Reader { return bytes.NewReader(protocol.Marshal(protocol.ExportRequest{PinID: s.pinID})) },
		func(response io.Reader) (err error) {
			encoded, err = io.ReadAll(response)
			return err
		})
	if err == nil {
		content, err = decodeMetadata(encoded)
	}

	switch {
	case err != nil:
		err = fmt.Errorf("export the metadata: %w", err)
	case current.ClusterID != "" && current.ClusterID != content.ClusterID:
		err = fmt.Errorf("backup %s belongs to cluster %s, not to cluster %s", s.directory, current.ClusterID, content.ClusterID)
	default:
		err = s.directory.checkContinuation(current.Snapshots, content)
	}
	return encoded, content, err
}

func (s *downloader) copyDamagedObjects(ctx context.Context, digests []object.Digest) (failures, error) {
	damaged, err := s.directory.verifyObjects(ctx, digests)
	if err != nil {
		return nil, err
	}

	// The order of digests is kept, because it is close to that of the packs.
	requested := slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool { return damaged[digest] == nil })
	missing := failures{}
	var mutex sync.Mutex
	err = runBatches(ctx, slices.Collect(slices.Chunk(requested, exportBatchLength)), func(ctx context.Context, batch []object.Digest) error {
		remaining, err := s.copyBatch(ctx, batch)
		mutex.Lock()
		defer mutex.Unlock()
		for _, digest := range remaining {
			missing[digest] = fmt.Errorf("the registry has lost object %s", digest)
		}
		return err
	})
	maps.Copy(s.missing, missing)
	return missing, err
}

func runBatches(ctx context.Context, batches [][]object.Digest, run func(context.Context, []object.Digest) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for _, batch := range batches {
		group.Go(func() error { return run(ctx, batch) })
	}
	return group.Wait()
}

// copyBatch returns the objects that the registry left out. It requests only the remaining objects after a failover.
func (s *downloader) copyBatch(ctx context.Context, remaining []object.Digest) ([]object.Digest, error) {
	storeObject := func(info object.Info, content io.Reader) error {
		err := s.writeObject(s.directory.getObjectPath(info.Digest), info, content)
		_, isPathError := errors.AsType[*fs.PathError](err)
		if _, isLinkError := errors.AsType[*os.LinkError](err); isPathError || isLinkError {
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
	return remaining, err
}
