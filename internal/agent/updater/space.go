package updater

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func isDiskFull(err error) bool {
	return errors.Is(err, store.ErrInsufficientSpace) || errors.Is(err, syscall.ENOSPC)
}

// spaceUsage is the disk space for decoding a plan, or for copying files.
type spaceUsage struct {
	// files and temporary, the decoder's files in spoolDirectory, are reserved. headroom, for later writes, must only be free at the start.
	files, temporary, headroom store.Space
	spoolDirectory             string
	// source, unless nil, is the plan whose segments arrive meanwhile. A part counts once its descriptor states its size.
	source *transfer.Transfer
	// manifests is store.SpaceRequest.Manifests.
	manifests []object.Digest
}

func sumHoleSizes(plan protocol.Plan, isDecoded func(bundleIndex int) bool) (byteCount int64) {
	for index, size := range plan.HoleSizes {
		if isDecoded(index) {
			byteCount += size
		}
	}
	return byteCount
}

// estimateCopies returns the space for copying objects from peers. If their apparent size does not fit beside usage, it
// deducts the holes that peers report, and the large objects that no peer holds, whose holes only a plan can state.
func (w *workspace) estimateCopies(ctx context.Context, objects []object.Info, usage spaceUsage) (space store.Space, isAbsent map[object.Digest]bool) {
	space = computeObjectSpace(objects, nil)
	usage.files = usage.files.Add(space)
	large := slices.DeleteFunc(slices.Clone(objects), func(info object.Info) bool { return info.Size < sparse.MinMeasuredSize })
	if w.mesh == nil || len(large) == 0 || !isDiskFull(w.objects.store.CheckSpace(usage.buildRequest())) {
		return space, nil
	}

	absent, _, _ := w.mesh.FindMissing(ctx, object.ListDigests(large)) // The caller's next step reports the end of ctx.
	isAbsent = newDigestSet(absent)
	held := slices.DeleteFunc(slices.Clone(objects), func(info object.Info) bool { return isAbsent[info.Digest] })
	return computeObjectSpace(held, w.mesh.MeasureHoles(ctx, object.ListDigests(large))), isAbsent
}

func computeObjectSpace(objects []object.Info, holeSizes map[object.Digest]int64) store.Space {
	sizes := make([]int64, len(objects))
	for index, info := range objects {
		sizes[index] = max(0, info.Size-holeSizes[info.Digest])
	}
	return store.ComputeSpace(sizes)
}

func (s spaceUsage) buildRequest() store.SpaceRequest {
	request := store.SpaceRequest{Required: s.files.Add(s.temporary).Add(s.headroom), Manifests: s.manifests}
	if s.source != nil {
		request.Required.Bytes += s.source.CountMissingBytes()
		request.Accounted.Bytes = s.source.Progress().LocalBytes
	}
	if s.files.Bytes > 0 { // The segments of a plan that this robot only replicates get the whole margin.
		request.TemporaryBytes = request.Required.Bytes + request.Accounted.Bytes - s.files.Bytes
	}
	return request
}

// reservedSink writes to a workspace, and deducts what it has written from a reservation.
type reservedSink struct {
	workspace            *workspace
	byteCount, fileCount atomic.Int64
	release              func()
}

// reserveSpace returns the sink for the files of usage. The caller must call its release function.
func (w *workspace) reserveSpace(ctx context.Context, usage spaceUsage) (*reservedSink, error) {
	if err := w.objects.store.EnsureRequestedSpace(ctx, usage.buildRequest()); err != nil {
		return nil, err
	}
	sink, meter := &reservedSink{workspace: w}, spool.StartMeter(usage.spoolDirectory)
	release, err := w.objects.store.ReserveSpace(usage.buildRequest(), func() store.Space {
		// Temporary files beyond the estimate hold content of the files that are not written yet.
		unwritten := store.Space{
			Bytes:  max(0, max(0, usage.files.Bytes-sink.byteCount.Load())+usage.temporary.Bytes-meter.MeasureBytes()),
			Inodes: max(0, usage.files.Inodes-sink.fileCount.Load()),
		}
		return spaceUsage{files: unwritten, source: usage.source}.buildRequest().Required
	})
	if err != nil {
		meter.Stop()
		return nil, err
	}
	sink.release = func() {
		release()
		meter.Stop()
	}
	return sink, nil
}

// PutObject implements object.Sink.
func (s *reservedSink) PutObject(ctx context.Context, content io.Reader) (object.Info, error) {
	s.fileCount.Add(1)
	meter := &allocationMeter{HashingReader: object.NewHashingReader(content), byteCount: &s.byteCount}
	info, err := s.workspace.PutObject(ctx, meter)
	s.byteCount.Add(store.ComputeSpace([]int64{info.Size}).Bytes - info.Size)
	s.workspace.uncommittedBytes.Add(max(0, info.Size-meter.holes.HoleSize))
	return info, err
}

// Reserve implements manifest.Reserver.
func (s *reservedSink) Reserve(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	return s.workspace.Reserve(ctx, digests)
}

// allocationMeter adds the content of a file, without its holes, to byteCount while the file is written.
type allocationMeter struct {
	object.HashingReader
	byteCount *atomic.Int64
	holes     sparse.Counter
}

func (m *allocationMeter) Read(buffer []byte) (int, error) {
	earlierHoleSize := m.holes.HoleSize
	count, err := m.HashingReader.Read(buffer)
	_, _ = m.holes.Write(buffer[:count]) // Counter.Write never fails.
	m.byteCount.Add(int64(count) - (m.holes.HoleSize - earlierHoleSize))
	return count, err
}

// reserveSharingSpace returns the value of decoding.Job.ReserveSpace for a decoder that has reserved usage.
func (u *Updater) reserveSharingSpace(usage spaceUsage) func(int64) (func(), error) {
	return func(byteCount int64) (release func(), err error) {
		// The reservation does not shrink while its files are written, so they count twice.
		request := store.SpaceRequest{Required: usage.headroom.Add(store.Space{Bytes: 2 * byteCount}), Accounted: usage.files}
		return u.store.ReserveSpace(request, func() store.Space { return store.Space{Bytes: byteCount} })
	}
}

// buildSegmentRequest returns the space for the segments of source whose sizes are known.
func (u *Updater) buildSegmentRequest(source *transfer.Transfer) store.SpaceRequest {
	request := spaceUsage{source: source, manifests: []object.Digest{source.Plan().Manifest}}.buildRequest()
	if reserved, isReserved := u.decodedPlans.Load(source.ID()); isReserved {
		usage := reserved.(spaceUsage)
		temporary := request.Required.Add(request.Accounted).Add(usage.temporary)
		return store.SpaceRequest{Accounted: usage.files.Add(temporary), TemporaryBytes: temporary.Bytes, Manifests: request.Manifests}
	}
	return request
}

// ensureSegmentSpace collects older content if the segments of source need that.
func (u *Updater) ensureSegmentSpace(ctx context.Context, source *transfer.Transfer) error {
	if source == nil || source.Progress().IsComplete {
		return nil
	}
	return u.store.EnsureRequestedSpace(ctx, u.buildSegmentRequest(source))
}

// limitUplinkSpeed keeps request from selecting the quick encoding unless its larger segments are certain to fit. They are at most
// as large as the files of the stored plans for its manifest.
func (u *Updater) limitUplinkSpeed(request protocol.PlanRequest) protocol.PlanRequest {
	if request.UplinkSpeed != protocol.UplinkFast {
		return request
	}
	var fileBytes int64
	var isReserved bool
	for _, stored := range u.config.Transfers.List() {
		if plan := stored.Plan(); plan.Manifest == request.Manifest {
			_, isDecoded := u.decodedPlans.Load(stored.ID())
			fileBytes, isReserved = max(fileBytes, plan.OutputSize-sumHoleSizes(plan, func(int) bool { return true })), isReserved || isDecoded
		}
	}
	usage := spaceUsage{headroom: store.Space{Bytes: fileBytes}, manifests: []object.Digest{request.Manifest}}
	if !isReserved {
		usage.files.Bytes = fileBytes
	}
	if isDiskFull(u.store.CheckSpace(usage.buildRequest())) {
		request.UplinkSpeed = protocol.UplinkUnmeasured
	}
	return request
}

// checkReplicationSpace collects nothing, because this robot may not need the plan.
func (u *Updater) checkReplicationSpace(source *transfer.Transfer) error {
	if err := u.store.CheckSpace(u.buildSegmentRequest(source)); isDiskFull(err) {
		return err
	}
	return nil
}

// checkRequestedUpdateSpace returns the shortage for the files and the segments of a plan for manifest, if this robot requests
// manifest and has not reserved those files. The shortage for the segments alone understates what an eviction must free.
func (u *Updater) checkRequestedUpdateSpace(manifest object.Digest) error {
	requests := u.coordinator.Snapshot().View[0].Requests
	if !slices.ContainsFunc(requests, func(request site.Request) bool { return request.Target.Manifest == manifest }) {
		return nil
	}
	for _, stored := range u.config.Transfers.List() {
		plan := stored.Plan()
		if _, isReserved := u.decodedPlans.Load(stored.ID()); plan.Manifest != manifest || isReserved || stored.Progress().IsComplete {
			continue
		}
		usage := spaceUsage{files: store.Space{Bytes: plan.OutputSize - sumHoleSizes(plan, func(int) bool { return true })}, source: stored, manifests: []object.Digest{manifest}}
		if err := u.store.CheckSpace(usage.buildRequest()); isDiskFull(err) {
			return err
		}
	}
	return nil
}

// spaceShortage is what an installation lacked. Once all requests have failed, the leader ends the download, and the recipe
// is not usable. The installation checks this instead, so that waiting costs no uplink bytes.
type spaceShortage struct {
	usage spaceUsage
	// inputs are the stored objects that the update reuses or needs as bases.
	inputs []object.Digest
	// committedBytes is Objects.committedBytes after the failed attempt. Later files may be those of this update.
	committedBytes int64
}

func newSpaceShortage(usage spaceUsage, update *recipe.Update, bases, output *workspace) *spaceShortage {
	usage.headroom.Bytes += bases.uncommittedBytes.Load()
	return &spaceShortage{
		usage: usage, inputs: object.ListDigests(slices.Concat(update.BaseObjects(), update.ReusedObjects())),
		committedBytes: output.objects.committedBytes.Load() + output.uncommittedBytes.Load(),
	}
}

// checkShortage returns an error for as long as the update cannot fit.
func (i *installation) checkShortage(ctx context.Context, output *workspace) error {
	if _, err := output.Reserve(ctx, i.shortage.inputs); err != nil {
		return err
	}
	usage := i.shortage.usage
	request := usage.buildRequest()
	if i.config.Transfers.FindTransfer(usage.source.ID()) == nil {
		request.Required, request.Accounted = request.Required.Add(request.Accounted), store.Space{}
	}
	request.Required.Bytes = max(0, request.Required.Bytes-(i.config.Objects.committedBytes.Load()-i.shortage.committedBytes))
	return i.store.EnsureRequestedSpace(ctx, request)
}
