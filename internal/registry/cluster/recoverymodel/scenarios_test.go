package recoverymodel

import (
	"flag"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	scenarioPattern = flag.String("scenarios", "^(small-|removal-final|pair-restarted)", "regular expression that selects the scenarios")
	tableBits       = flag.Int("table-bits", 22, "binary logarithm of the fingerprint table's length; the largest scenarios need 28")
)

type scenario struct {
	name string
	// bounds has the counts of nodes, membership entries, recoveries, elections, old disks and split recoveries.
	bounds              [6]int
	rules               model
	isViolationExpected bool
}

var pairRules = model{exclusion: byGeneration, requiresConfirmation: true, requiresPairMembers: true}

var markerRules = model{exclusion: byMarker, requiresConfirmation: true, requiresPairMembers: true}

var isolationRules = modifyRules(pairRules, func(m *model) { m.maxIsolationCount = 2 })

var unstartedRules = model{requiresConfirmation: true, isExact: true, usesPromises: true, initiallyRemovedCount: 2}

// The layouts of three faults with which one zone, or a minority, had a quorum of the voters.
var (
	partitionLayout = layout{zones: [maxNodeCount]uint8{1, 1, 2, 2, 3}, hasPartialPartition: true, hasNoRestarts: true}
	restartLayout   = layout{zones: partitionLayout.zones}
	growthLayout    = layout{zones: [maxNodeCount]uint8{1, 2, 3, 1, 1}, unstartedCount: 1, neverStartedCount: 2, hasNoRestarts: true}
)

// buildLossRules lacks the guards that keep the voters in several zones, so only rule protects the write.
func buildLossRules(machines layout, rule writeRule) model {
	return model{layout: machines, writeRule: rule, checksLoss: true, requiresConfirmation: true, isExact: true, rejoinsWithoutLeaderLink: true, countsUnstartedNodes: true}
}

func delayWrite(m *model) { m.writesLast = true }

func modifyRules(rules model, modify func(*model)) model { modify(&rules); return rules }

var scenarios = []scenario{
	{"small-pair-3", [6]int{3, 2, 2, 0, 1, 0}, pairRules, false},
	{"small-exact-4", [6]int{4, 2, 1, 0, 1, 0}, model{requiresConfirmation: true, isExact: true}, false},
	{"small-witness-by-applied-index-3", [6]int{3, 0, 1, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.witnessCheck = byAppliedIndex }), true},
	{"small-witness-by-first-index-3", [6]int{3, 0, 1, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.witnessCheck = byFirstIndex }), true},
	{"small-unstarted-5", [6]int{5, 1, 1, 0, 1, 0}, unstartedRules, false},
	{"small-isolation-3", [6]int{3, 2, 1, 0, 1, 0}, isolationRules, false},
	{"small-isolation-reachable-3", [6]int{3, 3, 1, 0, 1, 0}, modifyRules(isolationRules, func(m *model) { m.checksReachability = true }), true},
	{"small-isolation-with-messages-3", [6]int{3, 2, 1, 0, 1, 0}, modifyRules(isolationRules, func(m *model) { m.allowsIsolatedMessages = true }), true},
	{"small-partition-by-voters-5", [6]int{5, 2, 0, 0, 0, 0}, buildLossRules(partitionLayout, byVoters), true},
	{"small-partition-5", [6]int{5, 4, 0, 0, 0, 0}, buildLossRules(partitionLayout, byMajorityInTwoZones), false},
	{"small-partition-rejoining-voters-5", [6]int{5, 2, 0, 1, 0, 0}, model{layout: partitionLayout, checksZoneQuorum: true, rejoinsWithoutLeaderLink: true}, true},
	{"small-partition-voters-5", [6]int{5, 2, 0, 1, 0, 0}, model{layout: partitionLayout, checksZoneQuorum: true}, false},
	{"small-restarts-by-voters-5", [6]int{5, 3, 0, 0, 0, 0}, buildLossRules(layout{}, byVoters), true},
	{"small-restarts-5", [6]int{5, 3, 0, 0, 0, 0}, buildLossRules(layout{}, byMajority), false},
	{"small-growth-by-voters-5", [6]int{5, 2, 0, 0, 0, 0}, modifyRules(buildLossRules(growthLayout, byVoters), delayWrite), true},
	{"small-growth-by-majority-5", [6]int{5, 2, 0, 0, 0, 0}, modifyRules(buildLossRules(growthLayout, byMajority), delayWrite), true},
	{"small-growth-5", [6]int{5, 2, 0, 0, 0, 0}, modifyRules(buildLossRules(growthLayout, byMajorityInTwoZones), delayWrite), false},
	{"small-growth-unstarted-voters-5", [6]int{5, 2, 0, 0, 0, 0}, model{layout: growthLayout, checksZoneQuorum: true, countsUnstartedNodes: true}, true},
	{"small-growth-voters-5", [6]int{5, 2, 0, 0, 0, 0}, model{layout: growthLayout, checksZoneQuorum: true}, false},
	{"zones-restarts-5", [6]int{5, 4, 0, 0, 0, 0}, buildLossRules(restartLayout, byMajorityInTwoZones), false},
	{"zones-elections-5", [6]int{5, 2, 0, 1, 0, 0}, buildLossRules(restartLayout, byMajorityInTwoZones), false},
	{"zones-recovery-5", [6]int{5, 3, 1, 0, 0, 0}, buildLossRules(restartLayout, byMajorityInTwoZones), false},
	{"zones-partition-recovery-5", [6]int{5, 4, 1, 1, 0, 0}, buildLossRules(partitionLayout, byMajorityInTwoZones), false},
	{"zones-growth-recovery-5", [6]int{5, 2, 1, 0, 0, 0}, buildLossRules(growthLayout, byMajorityInTwoZones), false},
	{"isolation-by-one-node-3", [6]int{3, 2, 1, 1, 1, 0}, modifyRules(isolationRules, func(m *model) { m.allowsOneIsolation = true }), true},
	{"isolation-second-partner-3", [6]int{3, 3, 2, 0, 1, 0}, modifyRules(isolationRules, func(m *model) { m.ignoresIsolatingWitness = true }), true},
	{"isolation-pending-admission-3", [6]int{3, 4, 2, 0, 1, 0}, modifyRules(isolationRules, func(m *model) { m.ignoresPendingAdmission = true }), true},
	{"isolation-without-required-members-3", [6]int{3, 3, 2, 0, 1, 0}, modifyRules(isolationRules, func(m *model) { m.requiresPairMembers = false }), true},
	{"isolation-early-record-3", [6]int{3, 3, 2, 0, 1, 0}, modifyRules(isolationRules, func(m *model) { m.allowsEarlyRecord = true }), true},
	{"isolation-guarded-recoveries-3", [6]int{3, 4, 2, 0, 1, 0}, isolationRules, false},
	{"isolation-guarded-three-recoveries-3", [6]int{3, 3, 3, 0, 1, 0}, isolationRules, false},
	{"isolation-guarded-elections-3", [6]int{3, 3, 1, 1, 1, 0}, isolationRules, false},
	{"isolation-guarded-twice-3", [6]int{3, 4, 1, 0, 1, 0}, modifyRules(isolationRules, func(m *model) { m.maxIsolationCount = 4 }), false},
	{"isolation-guarded-split-fences-3", [6]int{3, 3, 2, 0, 1, 1}, isolationRules, false},
	{"isolation-guarded-successive-old-disks-3", [6]int{3, 3, 2, 0, 2, 0}, isolationRules, false},
	{"unstarted-without-promises-5", [6]int{5, 4, 2, 0, 1, 0}, modifyRules(unstartedRules, func(m *model) { m.ignoresLaterPromise = true }), true},
	{"unstarted-5", [6]int{5, 4, 2, 0, 1, 0}, modifyRules(unstartedRules, func(m *model) { m.omitsOldInitiators = true }), false},
	{"unstarted-old-initiator-5", [6]int{5, 2, 2, 0, 1, 0}, unstartedRules, false},
	{"unstarted-changes-5", [6]int{5, 4, 1, 0, 1, 0}, unstartedRules, false},
	{"unstarted-elections-5", [6]int{5, 2, 1, 1, 1, 0}, unstartedRules, false},
	{"removal-final-membership-3", [6]int{3, 1, 1, 0, 1, 0}, model{exclusion: byFinalMembership}, true},
	{"removal-applied-membership-3", [6]int{3, 1, 1, 0, 1, 0}, model{exclusion: byAppliedMembership}, true},
	{"removal-applied-membership-5", [6]int{5, 4, 2, 0, 1, 0}, model{exclusion: byAppliedMembership, requiresConfirmation: true, initiallyRemovedCount: 2}, true},
	{"removal-marker-3", [6]int{3, 4, 2, 0, 1, 0}, model{exclusion: byMarker}, true},
	{"removal-marker-delayed-3", [6]int{3, 2, 1, 0, 1, 0}, modifyRules(markerRules, func(m *model) { m.allowsDelayedRemoval = true }), true},
	{"pair-reachable-3", [6]int{3, 4, 2, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.checksReachability = true }), true},
	{"pair-restarted-witness-3", [6]int{3, 0, 1, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.trustsRestartedWitness = true }), true},
	{"pair-forming-witness-3", [6]int{3, 6, 3, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.trustsFormingWitness = true }), true},
	{"pair-valid-before-promotion-3", [6]int{3, 2, 3, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.allowsEarlyPair = true }), true},
	{"pair-without-required-members-3", [6]int{3, 4, 3, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.requiresPairMembers = false }), true},
	{"pair-without-confirmation-3", [6]int{3, 6, 3, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.requiresConfirmation, m.startsAsPair = false, true }), true},
	{"pair-with-outsider-3", [6]int{3, 4, 3, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.allowsOutsider = true }), true},
	{"pair-second-partner-3", [6]int{3, 2, 2, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.allowsSecondPartner = true }), true},
	{"current-split-fences-successive-old-disks-3", [6]int{3, 2, 2, 0, 2, 1}, model{}, true},
	{"current-5", [6]int{5, 4, 2, 0, 1, 0}, model{}, true},
	{"current-3", [6]int{3, 4, 2, 1, 1, 0}, model{}, false},
	{"removal-marker-guarded-3", [6]int{3, 6, 2, 0, 1, 0}, markerRules, false},
	{"pair-already-formed-3", [6]int{3, 6, 3, 0, 1, 0}, modifyRules(pairRules, func(m *model) { m.startsAsPair = true }), false},
	{"pair-elections-3", [6]int{3, 4, 2, 1, 1, 0}, pairRules, false},
	{"pair-successive-old-disks-3", [6]int{3, 4, 3, 0, 2, 0}, pairRules, false},
	{"pair-split-fences-3", [6]int{3, 4, 3, 0, 1, 1}, pairRules, false},
	{"exact-4", [6]int{4, 4, 2, 0, 1, 0}, model{requiresConfirmation: true, isExact: true}, false},
	{"exact-elections-4", [6]int{4, 4, 1, 1, 1, 0}, model{requiresConfirmation: true, isExact: true}, false},
	{"exact-5", [6]int{5, 4, 1, 0, 1, 0}, model{requiresConfirmation: true, isExact: true}, false},
	{"exact-elections-5", [6]int{5, 2, 1, 1, 1, 0}, model{requiresConfirmation: true, isExact: true}, false},
	{"confirmed-5", [6]int{5, 4, 2, 0, 1, 0}, model{requiresConfirmation: true}, false},
}

func TestOnlyRulesWithoutAGuardLoseAWrite(t *testing.T) {
	for _, s := range scenarios {
		if !regexp.MustCompile(*scenarioPattern).MatchString(s.name) {
			continue
		}
		t.Run(s.name, func(t *testing.T) {
			m := s.rules
			m.nodeCount, m.majority, m.allNodes, m.maxOldDiskCount = s.bounds[0], s.bounds[0]/2+1, 1<<s.bounds[0]-1, 1
			m.maxChangeCount, m.maxRecoveryCount, m.maxElectionCount, m.maxRollbackCount = uint8(s.bounds[1]), uint8(s.bounds[2]), uint8(s.bounds[3]), uint8(s.bounds[4])
			m.maxSplitCount, m.omitsOldInitiators = uint8(s.bounds[5]), m.omitsOldInitiators || (s.isViolationExpected && !m.allowsEarlyPair && !m.allowsEarlyRecord)
			result := Check(&m, m.buildInitialState(), *tableBits)
			t.Logf("%d states in %s", result.StateCount, result.Duration)
			for _, step := range result.Trace {
				t.Log(step)
			}
			require.Equal(t, s.isViolationExpected, result.Violation != "", result.Violation)
			require.True(t, s.isViolationExpected || result.IsComplete, "the search needs more -table-bits")
		})
	}
}
