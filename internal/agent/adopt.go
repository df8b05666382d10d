package agent

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// announceTimeout limits the wait for a paused agent, which reads the store again by itself.
const announceTimeout = time.Minute

var announceRoute = protocol.NewRoute[protocol.Empty, protocol.Empty]("agent/announce", "")

// Adoption is the result of AdoptImage.
type Adoption struct {
	Digest object.Digest `json:"digest"`
	// AddedBytes is the size of the files that the store did not hold.
	AddedBytes int64 `json:"added_bytes"`
}

// AdoptImage adds image to imageStore, the store of dataDirectory, as content that updates reuse. It needs no network
// and no enrollment. A robot trusts none of it: a file is used only where a signed manifest names its digest.
func AdoptImage(ctx context.Context, dataDirectory string, imageStore *store.Store, image ociimage.Image, meter ociimage.Meter) (Adoption, error) {
	defer imageStore.Watch()()               // A watcher keeps the store sealed.
	batch, err := imageStore.NewPacedBatch() // Another runtime may be running the image.
	if err != nil {
		return Adoption{}, err
	}
	defer batch.Close()

	imported, err := ociimage.Importer{Meter: meter}.Import(ctx, []ociimage.Image{image}, batch)
	if err != nil {
		return Adoption{}, err
	}
	result := Adoption{Digest: imported.Version}
	if result.AddedBytes, err = copyMissingFiles(ctx, imageStore, batch, imported); err != nil {
		return result, err
	}
	version, err := manifest.LoadVersion(ctx, imageStore, imported.Version)
	if err != nil {
		return result, err
	}
	if err := imageStore.AdoptImage(ctx, store.HeldManifest{Version: imported.Version, Manifest: version.Platforms[0].Manifest}); err != nil {
		return result, err
	}

	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	if _, err := callAgent(ctx, dataDirectory, announceRoute, protocol.Empty{}); !isAgentAbsent(err) {
		return result, err
	}
	return result, nil
}

// copyMissingFiles commits the files of imported, and its pages, which are in batch.
func copyMissingFiles(ctx context.Context, imageStore *store.Store, batch *store.Batch, imported *ociimage.Result) (byteCount int64, err error) {
	missing, err := batch.Reserve(ctx, object.ListDigests(imported.Files))
	if err != nil {
		return 0, err
	}
	sizesByDigest, sizes := map[object.Digest]int64{}, make([]int64, len(missing))
	for _, info := range imported.Files {
		sizesByDigest[info.Digest] = info.Size
	}
	for index, digest := range missing {
		sizes[index], byteCount = sizesByDigest[digest], byteCount+sizesByDigest[digest]
	}
	space := store.ComputeSpace(sizes)
	if errors.Is(imageStore.CheckSpace(store.SpaceRequest{Required: space}), store.ErrInsufficientSpace) {
		holeSize, err := measureHoles(ctx, imported, missing)
		if err != nil {
			return 0, err
		}
		space.Bytes -= holeSize
	}
	if err := imageStore.EnsureSpace(ctx, space); err != nil {
		return 0, err
	}

	var writtenBytes, writtenCount atomic.Int64
	release, err := imageStore.ReserveSpace(store.SpaceRequest{Required: space}, func() store.Space {
		return store.Space{Bytes: max(0, space.Bytes-writtenBytes.Load()), Inodes: space.Inodes - writtenCount.Load()}
	})
	if err != nil {
		return 0, err
	}
	defer release()

	err = imported.ReadFiles(ctx, missing, func(info object.Info, content io.Reader) error {
		_, err := batch.PutObject(ctx, io.TeeReader(content, &writeMeter{writtenBytes: &writtenBytes}))
		writtenBytes.Add(store.ComputeSpace([]int64{info.Size}).Bytes - info.Size)
		writtenCount.Add(1)
		return err
	})
	if err != nil {
		return 0, err
	}
	return byteCount, batch.Commit(ctx)
}

// writeMeter adds the bytes of one file, without its holes, to writtenBytes while they are written.
type writeMeter struct {
	holes        sparse.Counter
	writtenBytes *atomic.Int64
}

func (m *writeMeter) Write(data []byte) (int, error) {
	previousHoleSize := m.holes.HoleSize
	byteCount, err := m.holes.Write(data)
	m.writtenBytes.Add(int64(byteCount) - (m.holes.HoleSize - previousHoleSize))
	return byteCount, err
}

// measureHoles reads the given files of imported, and returns the total size of their holes.
func measureHoles(ctx context.Context, imported *ociimage.Result, digests []object.Digest) (int64, error) {
	var total atomic.Int64
	err := imported.ReadFiles(ctx, digests, func(_ object.Info, content io.Reader) error {
		size, err := sparse.MeasureContent(content)
		total.Add(size)
		return err
	})
	return total.Load(), err
}

// serveAnnouncement has nothing to do before the robot starts, because that reads the store.
func (d *daemon) serveAnnouncement(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	select {
	case <-d.started:
		return protocol.Empty{}, d.robot.updater.AnnounceContent(ctx)
	default:
		return protocol.Empty{}, nil
	}
}
