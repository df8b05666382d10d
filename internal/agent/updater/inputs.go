package updater

import (
	"context"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// decodeInputs performs a site.DecodeInputs. It stores the inputs, because an installation would need space for copies of
// staged files.
func (d *download) decodeInputs(ctx context.Context, planID object.Digest, result *site.Result) error {
	current := d.config.Transfers.FindTransfer(planID)
	if current == nil {
		return markUnusable(transfer.ErrRemoved)
	}
	decoder, err := d.newPlanDecoder()
	if err != nil {
		return err
	}
	defer decoder.bases.Close()

	inputs := current.Plan().Inputs
	missing, err := decoder.obtainInputs(ctx, inputs, d.bases)
	if err == nil {
		err = d.bases.Commit(ctx)
	}
	if err == nil {
		err = d.bases.storeInputManifest(ctx, inputs)
	}
	if err == nil && len(missing) > 0 {
		d.config.Logger.Info("the site cannot decode inputs of a plan", "plan", planID, "count", len(missing), "first", missing[0].Digest)
		isMissing := newDigestSet(object.ListDigests(missing))
		result.LostInputs = protocol.NewIndexSet(len(inputs.Objects), func(index int) bool { return isMissing[inputs.Objects[index].Digest] })
	}
	return err
}

// storeInputManifest stages the last base of a plan with inputs. Robots of release 3 copy it from the leader.
func (w *workspace) storeInputManifest(ctx context.Context, inputs protocol.PlanInputs) error {
	if len(inputs.Objects) == 0 {
		return nil
	}
	listing, err := recipe.BuildInputManifest(inputs.ListObjects())
	if err == nil {
		_, err = manifest.Store(ctx, w, listing)
	}
	return err
}

// planDecoder decodes what has arrived of unfinished plans.
type planDecoder struct {
	*download
	// bases has the bases of those plans, which the download itself does not need. It shadows the download's workspace.
	bases *workspace
	// hasInputs has the plans whose inputs have been put into bases.
	hasInputs map[object.Digest]bool
}

// newPlanDecoder returns a decoder whose bases the caller closes.
func (d *download) newPlanDecoder() (*planDecoder, error) {
	bases, err := d.openWorkspace(d.manifest)
	return &planDecoder{download: d, bases: bases, hasInputs: map[object.Digest]bool{}}, err
}

// obtainInputs makes the objects of inputs readable through output, and returns those for which that fails. It decodes only
// what no robot has.
func (p *planDecoder) obtainInputs(ctx context.Context, inputs protocol.PlanInputs, output *workspace) (missing []object.Info, err error) {
	missing, err = p.obtainHeldInputs(ctx, inputs, inputs.ListObjects(), output)
	for _, source := range slices.Backward(inputs.Sources) {
		if err != nil || len(missing) == 0 {
			break
		}
		if err = p.decodePlan(ctx, source.Plan, source.Segments, newLengthSelector(inputs, source.Plan, missing), output); err == nil {
			missing, err = output.reserveObjects(ctx, missing)
		}
		// An update may fit although the files of another build do not.
		if isDiskFull(err) && source.Manifest != p.manifest {
			p.config.Logger.Info("the files of a cancelled download do not fit, so they are no inputs", "plan", source.Plan, "cause", err)
			err = nil
		}
	}
	return missing, err
}

// lengthSelector is the last parameter of recipe.Update.SelectReceivedFiles.
type lengthSelector func(fileIndex int, size int64) int64

// newLengthSelector selects what a source may yield of the missing inputs. A recipe omits the digests of its files, so it
// recognizes a whole file by its size.
func newLengthSelector(inputs protocol.PlanInputs, planID object.Digest, missing []object.Info) lengthSelector {
	isMissingSize, prefixLengths := map[int64]bool{}, map[int]int64{}
	for _, info := range missing {
		isMissingSize[info.Size] = true
	}
	for _, prefix := range inputs.Prefixes {
		if prefix.Plan == planID && slices.Contains(missing, prefix.Object) {
			prefixLengths[prefix.FileIndex] = prefix.Object.Size
		}
	}

	return func(fileIndex int, size int64) int64 {
		if length, isPrefix := prefixLengths[fileIndex]; isPrefix || !isMissingSize[size] {
			return length
		}
		return size
	}
}

// obtainHeldInputs copies those of objects that a robot has, cuts the prefixes of the files that a robot has, and returns the others.
func (p *planDecoder) obtainHeldInputs(ctx context.Context, inputs protocol.PlanInputs, objects []object.Info, output *workspace) ([]object.Info, error) {
	if err := output.obtainHeldObjects(ctx, objects); err != nil && !isContentUnavailable(err) && !isDiskFull(err) {
		return nil, err
	}
	for _, prefix := range inputs.Prefixes {
		if hasObject(ctx, output, prefix.Object.Digest) {
			continue
		}
		if err := p.cutPrefix(ctx, prefix, output); err != nil && !isContentUnavailable(err) && !isDiskFull(err) {
			return nil, err
		}
	}
	return output.reserveObjects(ctx, objects)
}

func (p *planDecoder) cutPrefix(ctx context.Context, prefix protocol.FilePrefix, output *workspace) error {
	if err := p.bases.obtainHeldObjects(ctx, []object.Info{prefix.File}); err != nil {
		return err
	}
	reader, err := p.bases.OpenObject(ctx, prefix.File.Digest)
	if err != nil {
		return err
	}
	defer reader.Close()

	sink, err := output.reserveSpace(ctx, spaceUsage{files: computeObjectSpace([]object.Info{prefix.Object}, nil), manifests: output.manifests})
	if err != nil {
		return err
	}
	defer sink.release()
	_, err = sink.PutObject(ctx, io.LimitReader(reader, prefix.Object.Size))
	return err
}

// decodePlan puts into output the selected files that the stored ones of segments yield. A file that cannot be decoded is no error.
func (p *planDecoder) decodePlan(ctx context.Context, planID object.Digest, segments protocol.SegmentSet, selectLength lengthSelector, output *workspace) error {
	source := p.config.Transfers.FindTransfer(planID)
	if source == nil {
		return nil
	}
	present := source.ListPresentSegments().Intersection(segments)
	if !hasPart(present, 0) {
		return nil
	}

	err := p.restoreBases(ctx, source.Plan(), p.bases)
	if err == nil && !p.hasInputs[planID] {
		p.hasInputs[planID] = true
		_, err = p.obtainInputs(ctx, source.Plan().Inputs, p.bases)
	}
	var update *recipe.Update
	if err == nil {
		update, err = p.bases.decodeRecipe(ctx, source)
	}
	if err == nil {
		err = p.decodeBundles(ctx, update, source, present, selectLength, output)
	}
	if isContentUnavailable(err) {
		return nil
	}
	return err
}

// decodeBundles decodes each bundle of source up to its first segment that is not in present.
func (p *planDecoder) decodeBundles(ctx context.Context, update *recipe.Update, source planSource, present protocol.SegmentSet,
	selectLength lengthSelector, output *workspace,
) error {
	isStarted := func(index int) bool { return present.HasSegment(index+1, 0) }
	sizes := update.SelectReceivedFiles(isStarted, selectLength)
	if len(sizes) == 0 {
		return nil
	}
	estimate := decoderEstimate{update: update, plan: source.Plan(), bases: p.bases, output: output, isPresent: isStarted, presentSizes: sizes}
	if err := p.bases.obtainHeldObjects(ctx, update.ListBases(estimate.isDecoded)); err != nil && !isContentUnavailable(err) {
		return err
	}

	estimate.others.headroom.Bytes = 2 * site.WindowSize // The download that reuses the files must still be able to start.
	usage, err := estimate.selectUsage(ctx)
	if err != nil {
		return err
	}
	sink, err := output.reserveSpace(ctx, usage)
	if err != nil {
		return err
	}
	defer sink.release()

	_, err = update.Apply(ctx, func(ctx context.Context, index int) (io.ReadCloser, error) {
		if !isStarted(index) {
			return nil, recipe.ErrTruncated
		}
		input, err := source.OpenPart(ctx, index+1)
		return &prefixReader{ReadCloser: input, present: present, part: index + 1}, err
	}, p.bases, sink)
	return err
}

func hasPart(segments protocol.SegmentSet, index int) bool {
	return protocol.NewPartSet(index, index+1).Difference(segments).IsEmpty()
}

// prefixReader fails with recipe.ErrTruncated where the reader of a part would wait for a segment.
type prefixReader struct {
	io.ReadCloser
	present protocol.SegmentSet
	part    int
	offset  int
}

func (r *prefixReader) Read(buffer []byte) (int, error) {
	if !r.present.HasSegment(r.part, r.offset/protocol.SegmentSize) { // A complete part also has the positions after its end.
		return 0, recipe.ErrTruncated
	}
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), protocol.SegmentSize-r.offset%protocol.SegmentSize)])
	r.offset += count
	return count, err
}
