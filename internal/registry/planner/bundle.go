package planner

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// encodeAheadCount is the number of bundles that are encoded ahead of a site's position in its plan.
const encodeAheadCount = 12

// bundleTimePerMiB is several times what the slowest model takes on one core.
const bundleTimePerMiB = 4 * time.Second

func (s *Service) getDescriptor(ctx context.Context, request protocol.DescriptorRequest) (signed protocol.Signed[protocol.Descriptor], err error) {
	if err := s.config.CheckEpoch(ctx, request.Epoch); err != nil {
		return signed, err
	}
	stored, err := s.loadVisiblePlan(ctx, request.Plan)
	if err != nil {
		return signed, err
	}
	if request.Index == 0 {
		return s.signRecipe(ctx, stored)
	}
	if request.Index < 0 || request.Index > len(stored.Bundles) {
		return signed, protocol.Errorf(protocol.CodeInvalid, "plan %s has no part %d", request.Plan, request.Index)
	}
	s.startBundles(stored, request.Index)
	result, err := s.getArtifact(ctx, stored.newBundleJob(request.Index))
	if err != nil || (request.MaxPartSize > 0 && result.Part.Size > request.MaxPartSize) {
		return signed, err
	}
	return s.signDescriptor(ctx, result, stored.Plan.ID, request.Index)
}

// listEncodedBundles returns the descriptors of the first bundles of stored, as far as they are known to be encoded.
// Its limits keep it from delaying the plan, which should fit the initial congestion window.
func (s *Service) listEncodedBundles(ctx context.Context, stored *storedPlan) (descriptors []protocol.Signed[protocol.Descriptor]) {
	const maxBundleCount, maxTotalSize, timeout = 32, 8 << 20, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A record that has just expired costs the client only another request for the plan.
	keys := stored.bundleKeys[:min(maxBundleCount, len(stored.Bundles))]
	_, _ = s.recordedPlans.checkCurrent(ctx, func() bool { return s.recordedPlans.hasRecords(keys) })
	var totalSize int64
	for index := 1; index <= len(keys); index++ {
		record := s.recordedPlans.artifacts.Get(keys[index-1].Hex())
		if totalSize += record.Value.Part.Size; !record.Exists() || totalSize > maxTotalSize {
			break
		}
		signed, err := s.signDescriptor(ctx, record.Value, stored.Plan.ID, index)
		if err != nil {
			break // The client requests the remaining descriptors.
		}
		descriptors = append(descriptors, signed)
	}
	return descriptors
}

// signDescriptor returns a result that the sites of plan share.
func (s *Service) signDescriptor(ctx context.Context, result artifact, plan object.Digest, index int) (protocol.Signed[protocol.Descriptor], error) {
	key := object.ComputeDigest(binary.AppendUvarint(slices.Concat(plan[:], result.Descriptor[:]), uint64(index)))
	return s.signedDescriptors.getValue(ctx, key, func(ctx context.Context) (signed protocol.Signed[protocol.Descriptor], err error) {
		stored, err := s.loadDescriptor(ctx, result)
		if err != nil {
			return signed, err
		}
		stored.Plan, stored.Index = plan, index
		return protocol.Sign(s.config.Signer, stored.Descriptor), nil
	})
}

func (s *Service) loadDescriptor(ctx context.Context, result artifact) (stored storedDescriptor, err error) {
	content, err := s.loadObject(ctx, result.Descriptor)
	if err == nil {
		err = protocol.Unmarshal(content, &stored)
	}
	return stored, err
}

func (p *storedPlan) newBundleJob(partIndex int) job {
	choice := p.getChoice(partIndex)
	return job{
		Key: p.bundleKeys[partIndex-1], Plan: cmp.Or(p.parent, p).Plan.ID, Index: partIndex, IsQuick: choice == choiceQuick, isChoice: choice == choiceFirstReady,
		isDelta: !slices.ContainsFunc(p.Bundles[partIndex-1].Items, func(item bundle.Item) bool { return !item.HasBase() }),
	}
}

// startBundles starts encoding the bundles from part firstIndex on, and the early ones, without waiting for them.
func (s *Service) startBundles(stored *storedPlan, firstIndex int) {
	for _, index := range stored.earlyParts {
		s.startBundle(stored, index)
	}
	for index := firstIndex; index <= min(firstIndex+encodeAheadCount, len(stored.Bundles)); index++ {
		s.startBundle(stored, index)
	}
}

func (s *Service) startBundle(stored *storedPlan, index int) {
	if stored.getChoice(index) == choiceFirstReady { // The choice is made as late as possible.
		s.prepareChoice(stored.parent, index)
	} else if _, found := s.artifacts.findValue(stored.bundleKeys[index-1]); !found {
		job := stored.newBundleJob(index)
		s.artifacts.startLoad(job.Key, func(ctx context.Context) (artifact, error) { return s.findOrAssign(ctx, job) })
	}
}

func (s *Service) encodeBundle(ctx context.Context, job job) (jobOutput, error) {
	stored, err := s.loadJobPlan(ctx, &job)
	if err != nil {
		return jobOutput{}, err
	}
	codecs, err := requireCodecs(stored.Plan.Codecs)
	if err != nil {
		return jobOutput{}, err
	}

	job.planSize, job.isEarly = stored.Plan.OutputSize, slices.Contains(stored.earlyParts, job.Index)
	spec := stored.Bundles[job.Index-1]
	if job.IsQuick {
		spec = spec.SelectQuick()
	}
	return s.runBounded(ctx, boundedTask{
		job: job, queue: s.workers, memory: spec.EstimateEncoderMemory(), plainMemory: spec.RemoveBases().EstimateEncoderMemory(),
		unexpandedMemory: spec.SelectPlainDeltas().EstimateEncoderMemory(),
		timeLimit:        computeTimeLimit(max(spec.MeasureInput(), spec.WorkSize), bundleTimePerMiB),
		encode: func(ctx context.Context, tier encodingTier, reserveMemory func(int64) error) (jobOutput, error) {
			return s.encodeSpec(ctx, job, s.openBases(stored), reduceSpec(spec, tier), reduceCodecs(codecs, tier), reserveMemory)
		},
	})
}

// loadJobPlan returns the plan that has the bundle of job. For a job with a Spec, that is a plan of only this bundle, whose Index it sets.
func (s *Service) loadJobPlan(ctx context.Context, job *job) (*storedPlan, error) {
	if job.Spec == nil {
		return s.loadPlan(ctx, job.Plan)
	}
	job.Index = 1
	return &storedPlan{Plan: protocol.Plan{Codecs: job.Codecs, OutputSize: job.Spec.DecodedSize()}, Bundles: []bundle.Spec{*job.Spec}}, nil
}

func reduceSpec(spec bundle.Spec, tier encodingTier) bundle.Spec {
	if tier >= tierReduced {
		spec.Effort = max(spec.Effort, bundle.EffortHigh)
	}
	switch tier {
	case tierUnexpanded:
		return spec.SelectPlainDeltas()
	case tierPlain:
		return spec.RemoveBases()
	default:
		return spec
	}
}

func (s *Service) encodeSpec(ctx context.Context, job job, source object.Source, spec bundle.Spec, codecs []bundle.Codec, reserveMemory func(int64) error) (jobOutput, error) {
	var encoded bytes.Buffer
	report, err := encodeFromSource(ctx, source, func(ctx context.Context, source object.Source) (bundle.Report, error) {
		return bundle.EncodeWithin(ctx, &encoded, spec, source, codecs, bundle.Resources{ReserveMemory: reserveMemory, SpoolDirectory: s.config.SpoolDirectory})
	})
	if len(report.Fallbacks) > 0 {
		fallbackCounter.WithLabelValues(fallbackStageBundle).Add(float64(len(report.Fallbacks)))
		s.config.Logger.Warn("bundle uses a fallback encoding", "plan", job.Plan, "part", job.Index, "count", len(report.Fallbacks), "first_cause", report.Fallbacks[0])
	}
	return jobOutput{
		part: encoded.Bytes(), costs: protocol.Marshal(report.Costs),
		content: report.Content, decodeTime: report.DecodeTime, patchSize: estimatePatchSize(spec, report.Costs), temporarySize: report.TemporarySize,
	}, err
}

// estimatePatchSize returns protocol.Descriptor.PatchSize. A patch between robots has no model of the data, predicts no
// addresses and sends recompressed streams whole. See journal/shared-decoding.md.
func estimatePatchSize(spec bundle.Spec, costs []bundle.ItemCost) (size int64) {
	const growthFactor, addressDivisor, streamDivisor = 3, 12, 4
	items := spec.RemoveCopies().Items
	for index, cost := range costs {
		divisor, length := int64(addressDivisor), items[index].Target.Length
		if cost.Codec == bundle.CodecContainer || cost.Codec == bundle.CodecArchive || cost.Codec == bundle.CodecGPU {
			divisor = streamDivisor
		}
		size += min(length, growthFactor*cost.Size+length/divisor)
	}
	return size
}
