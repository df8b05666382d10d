package updater

import (
	"context"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// decoderEstimate computes the disk space of every kind of decoding: a first or resumed attempt, an archive, and the received
// bundles of a cancelled plan.
type decoderEstimate struct {
	update *recipe.Update
	plan   protocol.Plan
	// bases supplies the bases of update, and output receives its files.
	bases, output *workspace
	// others has the segments and the headroom that are needed at the same time.
	others spaceUsage
	// isPresent, unless nil, selects the only bundles that are decoded, and presentSizes are those of their stored objects.
	isPresent    func(bundleIndex int) bool
	presentSizes []int64
}

// selectUsage returns the space to reserve. Unless the fastest way to decode is certain to fit, it changes e.update to need the
// least, so the result never requires more than an earlier attempt has needed.
func (e decoderEstimate) selectUsage(ctx context.Context) (spaceUsage, error) {
	usage := e.computeUsage(ctx)
	request := usage.buildRequest()
	undescribedBytes := e.estimateUndescribedBytes()
	request.Required.Bytes, request.TemporaryBytes = request.Required.Bytes+undescribedBytes, request.TemporaryBytes+undescribedBytes
	if !isDiskFull(e.output.objects.store.CheckSpace(request)) {
		return usage, nil
	}

	if e.update.SavesSpace = true; e.isPresent != nil { // The caller has selected the files.
		return e.computeUsage(ctx), nil
	}
	err := e.skipStoredFiles(ctx)
	return e.computeUsage(ctx), err
}

// computeLeastUsage returns what a further attempt needs. It does not change e.update.
func (e decoderEstimate) computeLeastUsage(ctx context.Context) spaceUsage {
	update := *e.update
	update.SavesSpace, e.update = true, &update
	return e.computeUsage(context.WithoutCancel(ctx))
}

func (e decoderEstimate) isDecoded(bundleIndex int) bool {
	return e.update.NeedsBundle(bundleIndex) && (e.isPresent == nil || e.isPresent(bundleIndex))
}

func (e decoderEstimate) computeUsage(ctx context.Context) spaceUsage {
	usage := e.others
	usage.manifests, usage.spoolDirectory = e.output.manifests, e.update.SpoolDirectory
	usage.temporary = store.ComputeSpace([]int64{e.update.EstimateTemporarySize(ctx, e.bases, e.plan.HoleSizes, e.isDecoded) + e.sumStatedTemporaryBytes()})
	if e.isPresent == nil {
		usage.files = store.ComputeSpace(e.update.ListObjectSizes())
		usage.files.Bytes -= sumHoleSizes(e.plan, e.isDecoded)
		return usage
	}
	usage.files = store.ComputeSpace(e.presentSizes) // The holes of a file may lie in its absent bundles, so none is deducted.
	return usage
}

// sumStatedTemporaryBytes returns the two largest protocol.Descriptor.TemporarySize of the decoded bundles. Such bundles need so much
// memory that more of them rarely run at once.
func (e decoderEstimate) sumStatedTemporaryBytes() int64 {
	var largest, second int64
	for index := 0; e.others.source != nil && index < e.update.BundleCount(); index++ {
		if descriptor, isDescribed := e.others.source.Descriptor(index + 1); isDescribed && e.isDecoded(index) {
			largest, second = max(largest, descriptor.TemporarySize), max(second, min(largest, descriptor.TemporarySize))
		}
	}
	return largest + second
}

// estimateUndescribedBytes returns about the most that the segments of the bundles without a descriptor can occupy.
func (e decoderEstimate) estimateUndescribedBytes() (byteCount int64) {
	if e.others.source == nil {
		return 0
	}
	for index := range e.update.BundleCount() {
		if _, isDescribed := e.others.source.Descriptor(index + 1); !isDescribed {
			byteCount += e.update.GetSpec(index).RemoveCopies().DecodedSize()
		}
	}
	return byteCount
}

// skipStoredFiles keeps the files that an earlier attempt has decoded from needing space again. A recipe omits their digests, so that
// takes the target's manifest. Without it nothing reserves those files, and a collection makes room for their copies.
func (e decoderEstimate) skipStoredFiles(ctx context.Context) error {
	if target, err := (manifest.Loader{Source: e.output}).Load(ctx, e.plan.Manifest); err == nil {
		yielded := e.update.ListYieldedObjects(target)
		missing, err := e.output.reserveObjects(ctx, yielded)
		if err != nil {
			return err
		}
		isMissing := newDigestSet(object.ListDigests(missing))
		e.update.SkipStoredObjects(yielded, func(digest object.Digest) bool { return !isMissing[digest] })
	}
	return nil
}
