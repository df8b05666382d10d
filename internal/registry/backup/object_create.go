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

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	requestConcurrency = 6
	exportBatchLength  = 256
)

type downloader struct {
	*objectWriter
	registry    *client.Client
	copiedBytes atomic.Int64
	// missing has the objects that the registry has left out in any attempt.
	missing failures
}

// addSnapshot writes format 1. If a version is collected before it is copied, because its pin has failed, it continues with
// newer metadata.
func (s *downloader) addSnapshot(ctx context.Context, current index, latest export, exportAgain func() (export, error)) (report Report, err error) {
	copyObjects := skipIntactObjects(map[object.Digest]bool{}, s.copyDamagedObjects)
	// An object that is missing again under newer metadata was not collected, but is lost.
	for attemptCount, missingCount := 0, -1; missingCount < len(s.missing); attemptCount++ {
		if attemptCount == maxAttemptCount {
			return report, fmt.Errorf("in each of %d attempts, a collection removed a version before it was copied", attemptCount)
		}
		if missingCount = len(s.missing); attemptCount > 0 {
			if latest, err = exportAgain(); err != nil {
				return report, err
			}
		}
		if report.Damage, err = s.directory.findDamage(ctx, latest.content, copyObjects); err != nil {
			return report, err
		}
		if report.IsEmpty() {
			break
		}
	}

	if err := errors.Join(s.repairMetadata(current.Snapshots), s.writeMetadata(latest.encoded, metadataDirectoryName)); err != nil {
		return report, err
	}
	if err := s.verifyWrites(ctx); err != nil {
		return report, err
	}

	report.Number, report.VersionCount, report.Metadata = current.getNextNumber(), len(latest.content.Versions), object.ComputeDigest(latest.encoded)
	report.Time = latest.time
	current.ClusterID, current.CounterFloor = latest.content.ClusterID, max(current.CounterFloor, latest.content.CounterFloor)
	current.Snapshots = append(current.Snapshots, report.Snapshot)
	return report, s.directory.writeIndex(current)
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
