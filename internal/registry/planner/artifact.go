package planner

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	maxArtifactSize = recipe.MaxEncodedSize
	// jobTimeout includes the time in the queue. A node that stops answering pings is given up much earlier.
	jobTimeout = 30 * time.Minute
)

var computeRoute = protocol.NewRoute[job, artifact]("node/compute", protocol.ScopeNode)

// IsJobRequest reports whether another node asks for a computation. If that fails, it asks the next node.
func IsJobRequest(request *http.Request) bool { return request.URL.Path == computeRoute.Path }

// job names a computation: the plan for Request, the bundle of Spec or, if both are nil, the bundle at part Index of Plan.
type job struct {
	// Key is the digest of everything that determines the result.
	Key     object.Digest         `cbor:"1,keyasint"`
	Request *protocol.PlanRequest `cbor:"2,keyasint,omitempty"`
	Plan    object.Digest         `cbor:"3,keyasint,omitzero"`
	Index   int                   `cbor:"4,keyasint,omitempty"`
	// IsPrecomputed means that no client waits for the result.
	IsPrecomputed bool `cbor:"5,keyasint,omitempty"`
	// A positive LoadLimit makes the job an offer. It fails with protocol.CodeOverloaded unless it can start at
	// once and scheduler.measureLoad is below the limit.
	LoadLimit int64 `cbor:"6,keyasint,omitempty"`
	// IsQuick selects the quick encoding of a deferred bundle, and IsDeferred marks its best one as background work.
	IsQuick    bool `cbor:"7,keyasint,omitempty"`
	IsDeferred bool `cbor:"8,keyasint,omitempty"`
	// IsRare marks a precomputed job for few sites. It preempts nothing, and its result shares a pack with others.
	IsRare bool `cbor:"9,keyasint,omitempty"`
	// Spec and Codecs describe a bundle whose plan does not exist yet. A node of release 4 answers that the plan has expired.
	Spec   *bundle.Spec `cbor:"10,keyasint,omitempty"`
	Codecs []uint8      `cbor:"11,keyasint,omitempty"`
	// Inputs are the files of other plans that the plan for Request may use.
	Inputs []claimedFile `cbor:"40,keyasint,omitempty"`
	// isChoice marks a bundle with choiceFirstReady. Any node decides that itself.
	isChoice bool
	// isDelta marks a bundle whose items all have a base.
	isDelta bool
	// isLastResort means that no node could compute the job as specified.
	isLastResort bool
	// isEarly marks a bundle of listEarlyParts.
	isEarly bool
	// isMovable makes the wait for a worker fail with errNoFreeWorker after offerInterval as the next job of its queue.
	isMovable bool
	// queueTime, unless zero, is when the job began to wait.
	queueTime time.Time
	// planSize is the protocol.Plan.OutputSize of Plan.
	planSize int64
}

// jobOutput is a recipe with its encoded storedPlan, or a bundle with its encoded bundle.Report.Costs.
type jobOutput struct {
	part, plan, costs []byte
	// bases lists the objects that the bundles of a plan will read besides their targets.
	bases   []object.Digest
	bundles []bundle.Spec
	// content, decodeTime, patchSize and temporarySize are those of a bundle's protocol.Descriptor.
	content                  object.Info
	decodeTime               time.Duration
	patchSize, temporarySize int64
	// isProvisional is artifact.IsProvisional.
	isProvisional bool
}

// storedDescriptor is the descriptor of a part, without plan and index.
type storedDescriptor struct {
	protocol.Descriptor
	Costs []byte `cbor:"101,keyasint,omitempty"`
}

// artifact is the metadata record of a job's result. Its objects are replicated before the record is written,
// and the first record for a key wins, so every node serves the same bytes.
type artifact struct {
	Part object.Info `cbor:"1,keyasint"`
	// Descriptor names the encoded storedDescriptor of Part.
	Descriptor object.Digest `cbor:"2,keyasint"`
	// Plan names the encoded storedPlan if Part is a recipe.
	Plan object.Digest `cbor:"3,keyasint,omitzero"`
	// Uptime is that of the commit. Key 4 held a wall-clock time in release 1.
	Uptime time.Duration `cbor:"5,keyasint"`
	// Readers has sets of repositories. Each set has had everything that Plan uses of its bases, so its tokens may
	// read Plan even if no stored version has a base.
	Readers []protocol.RepositoryPatterns `cbor:"6,keyasint,omitempty"`
	// IsProvisional means that Part is larger because no node had space for temporary files. The record expires once no lease needs it.
	IsProvisional bool `cbor:"20,keyasint,omitempty"`
}

func (s *Service) getArtifact(ctx context.Context, job job) (artifact, error) {
	return s.getRecordedArtifact(ctx, job.Key, job.Key, func(ctx context.Context) (artifact, error) { return s.findOrAssign(ctx, job) })
}

// findOrAssign returns the recorded result of job, or has the first working node in the job's rendezvous order
// compute it. That spreads a plan's bundles over the cluster and computes each once.
func (s *Service) findOrAssign(ctx context.Context, job job) (artifact, error) {
	if record, err := s.artifactTable.Get(ctx, job.Key.Hex()); err != nil || record.Exists() {
		return record.Value, err
	}
	if job.isChoice {
		return s.chooseFirstReady(ctx, job)
	}
	nodes, err := s.rankNodes(ctx, job)
	if err != nil {
		return artifact{}, err
	}

	lacksSpace := false
	for _, node := range nodes {
		if node.Name == s.config.NodeName {
			result, err := s.computeForPeer(ctx, job)
			if lacksSpace = errors.Is(err, errNoSpoolSpace); !lacksSpace && !errors.Is(err, errUnsupportedCodec) {
				return result, err
			}
			continue
		}
		result, err := s.computeOnNode(ctx, node, job, jobTimeout)
		if err == nil || ctx.Err() != nil || isRefusal(err) {
			return result, err
		}
		s.config.Logger.Debug("node failed to compute a part", "node", node.Name, "error", err)
	}

	if job.isLastResort = lacksSpace; lacksSpace {
		return s.computeForPeer(ctx, job)
	}
	return artifact{}, protocol.Errorf(protocol.CodeNotFound, "plan has expired: no reachable node has all its codecs")
}

func (s *Service) rankNodes(ctx context.Context, job job) ([]metadata.Node, error) {
	nodes, err := s.config.Metadata.Nodes.ListNodes(ctx)
	nodes = nodes.ListCoreNodes()
	computeRank := func(node metadata.Node) object.Digest { return object.ComputeDigest(append(job.Key[:], node.Name...)) }
	slices.SortFunc(nodes, func(left, right metadata.Node) int { return computeRank(left).Compare(computeRank(right)) })

	// Nodes that disagree about the slow ones compute a job twice. A plan or a delta is small, and a node with all packs reads it locally.
	if isSmall := job.isDelta || job.Request != nil; isSmall && len(nodes) <= packstore.ReplicationFactor {
		return nodes, err
	}

	// A slow node comes last, because it would delay every plan by the transfer of its share of the bundles.
	var fastNodes, slowNodes []metadata.Node
	for _, node := range nodes {
		if s.config.Packs.HasSlowLink(node.Name) {
			slowNodes = append(slowNodes, node)
		} else {
			fastNodes = append(fastNodes, node)
		}
	}
	return append(fastNodes, slowNodes...), err
}

// computeOnNode rejoins a long job after an interruption. A busy node can miss a ping, and computing all its jobs again
// elsewhere would overload the other nodes too.
func (s *Service) computeOnNode(ctx context.Context, node metadata.Node, job job, timeout time.Duration) (artifact, error) {
	const maxRejoinTime, rejoinInterval = 3 * time.Second, 250 * time.Millisecond
	startTime := time.Now()
	var deadline time.Time
	for {
		callTime := time.Now()
		result, err := s.sendJob(ctx, node, job, timeout-time.Since(startTime))
		if time.Since(callTime) > maxRejoinTime {
			deadline = time.Now().Add(maxRejoinTime)
		}
		if !errors.Is(err, replica.ErrUnresponsive) || time.Now().After(deadline) || notify.Sleep(ctx, rejoinInterval) != nil {
			return result, err
		}
	}
}

func (s *Service) sendJob(ctx context.Context, node metadata.Node, job job, timeout time.Duration) (result artifact, err error) {
	err = s.config.Packs.CallNode(ctx, node.Name, timeout, func(ctx context.Context) (err error) {
		result, err = computeRoute.Invoke(ctx, transport.RequirePeer(s.config.Transport, node.Name), node.Endpoint, job)
		return err
	})
	return result, err
}

// isRefusal reports whether err is the answer of a working node, after which no other node should compute the job.
func isRefusal(err error) bool {
	return protocol.HasCode(err, protocol.CodeInvalid) || protocol.HasCode(err, protocol.CodeNotFound) || protocol.HasCode(err, protocol.CodeOverloaded)
}

// computeForPeer computes a job that this node is responsible for, or is offered. Each of the two has its own cache
// key, which differs from that of getArtifact, because the other loads may be waiting for the calling node.
func (s *Service) computeForPeer(ctx context.Context, job job) (artifact, error) {
	queue, compute, cacheKey := s.workers, s.computeOrOffer, object.ComputeDigest(job.Key[:])
	switch {
	case job.Request != nil:
		queue, compute = s.planners, s.computeLocally
	case job.IsDeferred:
		compute = s.computeLocally
	case job.LoadLimit > 0:
		compute, cacheKey = s.computeLocally, object.ComputeDigest(cacheKey[:])
	}
	if !job.IsPrecomputed {
		defer queue.addDemand(job.Key)()
	}
	return s.getRecordedArtifact(ctx, job.Key, cacheKey, func(ctx context.Context) (artifact, error) { return compute(ctx, job) })
}

// computeLocally joins a running computation of job, which a node can get both as its own and as an offer. The failure of
// that one, such as the refusal of an offer, does not count.
func (s *Service) computeLocally(ctx context.Context, job job) (artifact, error) {
	for {
		isOwn := false
		result, err, _ := s.computations.Do(string(job.Key[:]), func() (_ any, err error) {
			defer bundle.RecoverPanic(&err)
			isOwn = true
			return s.encodeAndSave(ctx, job)
		})
		if isOwn || err == nil {
			recorded, _ := result.(artifact)
			return recorded, err
		}
	}
}

// encodeAndSave plans again if bases are collected before the plan is recorded, because other files may replace them.
func (s *Service) encodeAndSave(ctx context.Context, job job) (artifact, error) {
	if job.LoadLimit > 0 && !s.workers.mayAcceptOffer(job.LoadLimit) { // The next node gets the offer without a metadata read.
		return artifact{}, errOfferRefused
	}
	ctx, endBarrier := s.config.Metadata.KV.WithBarrier(ctx)
	defer endBarrier()
	// A caller that found no record may arrive after another has written it.
	if record, err := s.artifactTable.Get(ctx, job.Key.Hex()); err != nil || record.Exists() {
		return record.Value, err
	}

	isLost := map[object.Digest]bool{}
	encode := func() (jobOutput, error) {
		if job.Request != nil {
			return s.encodePlan(ctx, job, isLost)
		}
		return s.encodeBundle(ctx, job)
	}

	for attemptCount := 1; ; attemptCount++ {
		output, err := encode()
		endBarrier()
		if err == nil && job.IsPrecomputed {
			err = s.requireTargets(ctx, output.bundles)
		}
		if packstore.IsDataLoss(err) {
			err = protocol.Errorf(protocol.CodeNotFound, "the registry has lost or deleted content of the target version: %w", err)
		}
		if err != nil {
			return artifact{}, err
		}
		if attemptCount == maxPlanAttempts {
			output.bases = nil // A missing base costs bytes, never availability.
		}

		if job.Request != nil && !job.IsRare {
			s.config.Logger.Info("computed plan", "manifest", job.Request.Manifest, "base_count", len(job.Request.Bases), "is_precomputed", job.IsPrecomputed)
		}
		result, err := s.saveArtifact(ctx, job, output)
		if !errors.Is(err, errBaseLost) {
			return result, err
		}
		if err := s.findLostObjects(ctx, job.Request.Bases, isLost); err != nil {
			return artifact{}, err
		}
	}
}

// saveArtifact commits a result as a push commits a version: only at the generation at which its objects were confirmed.
func (s *Service) saveArtifact(ctx context.Context, job job, output jobOutput) (artifact, error) {
	descriptor := storedDescriptor{protocol.NewDescriptor(object.Digest{}, 0, output.part), output.costs}
	if descriptor.TemporarySize = output.temporarySize; output.decodeTime >= protocol.MinSharedDecodeTime {
		descriptor.Content, descriptor.DecodeTime, descriptor.PatchSize = output.content, output.decodeTime, output.patchSize
	}
	contents := [][]byte{output.part, protocol.Marshal(descriptor)}
	result := artifact{Part: descriptor.Part, Descriptor: object.ComputeDigest(contents[1]), IsProvisional: output.isProvisional}
	if output.plan != nil {
		contents, result.Plan = append(contents, output.plan), object.ComputeDigest(output.plan)
	}
	return s.saveRecord(ctx, job, result, contents, output.bases)
}

// saveRecord stores contents, and then result unless job has a record, which it returns instead. It fails with
// errBaseLost if one of the other objects that result depends on is gone.
func (s *Service) saveRecord(ctx context.Context, job job, result artifact, contents [][]byte, others []object.Digest) (_ artifact, err error) {
	// Its reads share one round trip. The commit fails if the record or the generation was stale, and reports a newer revision.
	ctx, endBarrier := s.config.Metadata.KV.WithBarrier(ctx)
	defer endBarrier()
	if result.Uptime, err = s.config.Metadata.Clock.GetUptime(ctx); err != nil {
		return artifact{}, err
	}
	return kv.RetryOnConflict(func() (artifact, error) {
		record, err := s.artifactTable.Get(ctx, job.Key.Hex())
		if err != nil || record.Exists() {
			return record.Value, err
		}
		generation, err := s.storeObjects(ctx, job, contents, others)
		if err != nil {
			return artifact{}, err
		}
		_, err = s.config.Metadata.KV.Commit(ctx, kv.Transaction{
			If:   []kv.Condition{s.artifactTable.IfUnchanged(record), s.config.Metadata.Versions.IfGeneration(generation)},
			Then: s.newArtifactWrites(record.Key, result),
		})
		return result, err
	})
}

// storeObjects returns a generation at which contents and bases are in live packs.
func (s *Service) storeObjects(ctx context.Context, job job, contents [][]byte, bases []object.Digest) (metadata.Generation, error) {
	writer := s.config.Packs.NewWriter()
	writer.IsUpdate = !job.IsDeferred // No site waits for a deferred encoding.
	defer writer.Close()
	if err := s.writeResult(ctx, writer, job, contents); err != nil {
		return metadata.Generation{}, err
	}

	digests := make([]object.Digest, len(contents))
	for index, content := range contents {
		digests[index] = object.ComputeDigest(content)
	}
	confirmation, err := s.config.Packs.ConfirmCached(ctx, append(digests, bases...))
	if err == nil && len(confirmation.Missing) > 0 {
		missingBases := slices.DeleteFunc(confirmation.Missing, func(digest object.Digest) bool { return slices.Contains(digests, digest) })
		err = cmp.Or(s.rescueBases(ctx, missingBases), kv.ErrConflict)
	}
	return confirmation.Generation, err
}
