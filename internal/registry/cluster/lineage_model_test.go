package cluster

import (
	"cmp"
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/cluster/recoverymodel"
)

var (
	extraRecoveryCount   = flag.Int("extra-recoveries", 0, "how many recoveries to add to the bound of each scenario of the lineage model")
	usesAllForcedQuorums = flag.Bool("all-overrides", false, "let the overrides of the lineage model have any nodes")
	modelNodeCount       = flag.Int("nodes", 3, "number of nodes in the lineage model, at most 5")
	tableBits            = flag.Int("table-bits", 20, "binary logarithm of the length of the lineage model's fingerprint table")
)

// lineageMutation removes one guard from the model.
type lineageMutation string

const (
	withoutHistories             lineageMutation = "without histories"
	withoutEpochs                lineageMutation = "without epochs"
	withoutEpochCheck            lineageMutation = "without the epoch check of a recovery"
	withoutOwnEpoch              lineageMutation = "without the epoch of the own log"
	withoutClock                 lineageMutation = "without the clock"
	withoutProvisionalLogs       lineageMutation = "without provisional logs"
	withoutHandedOverPosition    lineageMutation = "without the position of a withheld log"
	withoutPairEnd               lineageMutation = "without the end of a withheld pair"
	withoutPendingRecords        lineageMutation = "without pending records"
	withoutSharedRemoval         lineageMutation = "without the removal on both disks"
	withoutWithheldForcedQuorums lineageMutation = "without withholding the log of a failed override"
	withoutWithheldRevision      lineageMutation = "without the revision of a failed override"
)

// buildStoppedCluster returns nodes with equal logs, of which those of pair have since formed a pair.
func buildStoppedCluster(allNodes, pair nodeMask, modify func(*modelNode)) (s lineageState) {
	for index := range allNodes.iterateIndexes {
		n := &s.nodes[index]
		n.log = modelLog{history: currentHistory, generation: modelGenerationStep, voters: allNodes}
		if pair&(1<<index) != 0 {
			n.log = modelLog{history: currentHistory, generation: 2 * modelGenerationStep, voters: pair, pair: pair}
		}
		if n.promise = n.log.generation; modify != nil {
			modify(n)
		}
		s.isAcknowledged = s.isAcknowledged || n.log.hasWrite || n.spareDisk.log.hasWrite
	}
	return s
}

func addWriteToPair(n *modelNode) { n.log.hasWrite = n.log.pair != 0 }

func runPair(n *modelNode) { n.isRunning, n.isEstablished = n.log.pair != 0, n.log.pair != 0 }

func runAll(n *modelNode) { n.isRunning, n.isEstablished = true, true }

func addOldCopy(n *modelNode) { n.spareDisk = n.modelDisk }

func runWithOldCopy(n *modelNode) {
	n.spareDisk, n.isRunning, n.isEstablished = n.modelDisk, true, true
}

func addForeignDisk(n *modelNode) {
	n.spareDisk.log = modelLog{history: otherHistory, epoch: 1, generation: 100 * modelGenerationStep, voters: n.log.voters}
}

func unmountDisk(n *modelNode) {
	n.log.hasWrite = true
	*n = modelNode{spareDisk: n.modelDisk}
}

func TestLineageModelLosesAWriteOnlyWithoutAGuard(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		model     lineageModel
		pair      nodeMask
		modify    func(*modelNode)
		mutations []lineageMutation
	}{
		"unmounted disks":       {lineageModel{maxRecoveryCount: 2, maxFaultCount: 3}, 0, unmountDisk, []lineageMutation{withoutHistories}},
		"disk before a restore": {lineageModel{maxRecoveryCount: 2, maxFaultCount: 1}, 0, addForeignDisk, []lineageMutation{withoutHistories}},
		"override beside a pair": {
			lineageModel{maxRecoveryCount: 2, forcedQuorums: []nodeMask{0b100}}, 0b011, nil, []lineageMutation{withoutEpochs, withoutEpochCheck},
		},
		"override and a lost state": {
			lineageModel{maxRecoveryCount: 1, forcedQuorums: []nodeMask{0b100}, maxFaultCount: 1}, 0b011, runPair, []lineageMutation{withoutOwnEpoch},
		},
		"failed override of release 2": {
			lineageModel{maxRecoveryCount: 2, maxFaultCount: 1, hasRelease2ForcedQuorum: true}, 0, runWithOldCopy,
			[]lineageMutation{withoutWithheldForcedQuorums, withoutWithheldRevision},
		},
		"recorded pair": {
			lineageModel{maxRecoveryCount: 1, maxFaultCount: 1, allowsIsolation: true}, 0, runWithOldCopy, []lineageMutation{withoutSharedRemoval},
		},
		"withheld recorded pair": {
			lineageModel{maxRecoveryCount: 2, maxFaultCount: 1, maxHandoverCount: 1, allowsIsolation: true}, 0, runWithOldCopy, []lineageMutation{withoutPairEnd, withoutPendingRecords},
		},
		"override beside a recorded pair": {
			lineageModel{maxRecoveryCount: 2, forcedQuorums: []nodeMask{0b100}, allowsIsolation: true}, 0, runAll, []lineageMutation{withoutEpochs, withoutEpochCheck},
		},
		"two overrides":        {lineageModel{maxRecoveryCount: 2, forcedQuorums: []nodeMask{0b100, 0b001}}, 0, nil, []lineageMutation{withoutClock}},
		"interrupted override": {lineageModel{maxRecoveryCount: 2, forcedQuorums: []nodeMask{0b100}}, 0b011, addWriteToPair, []lineageMutation{withoutProvisionalLogs}},
		"override of two":      {lineageModel{maxRecoveryCount: 1, forcedQuorums: []nodeMask{0b00011}}, 0, nil, nil},
		"withheld log":         {lineageModel{maxRecoveryCount: 2, maxFaultCount: 1, maxHandoverCount: 1}, 0, addOldCopy, []lineageMutation{withoutHandedOverPosition}},
		"withheld pair":        {lineageModel{maxRecoveryCount: 2, maxFaultCount: 1, maxHandoverCount: 1}, 0b011, addOldCopy, []lineageMutation{withoutPairEnd}},
	} {
		for _, mutation := range append(scenario.mutations, "") {
			t.Run(name+"/"+string(cmp.Or(mutation, "all guards")), func(t *testing.T) {
				t.Parallel()
				model := scenario.model
				model.allNodes, model.mutation = 1<<*modelNodeCount-1, mutation
				model.maxRecoveryCount += uint8(*extraRecoveryCount)
				if *usesAllForcedQuorums {
					model.forcedQuorums = make([]nodeMask, len(model.forcedQuorums))
				}
				initial := buildStoppedCluster(model.allNodes, scenario.pair, scenario.modify)
				result := recoverymodel.Check(&model, initial, *tableBits)
				t.Logf("%d states in %s: %s %q", result.StateCount, result.Duration, result.Violation, result.Trace)
				require.Equal(t, mutation != "", result.Violation != "")
				require.Equal(t, mutation == "", result.IsComplete)
			})
		}
	}
}
