package fault

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

// MixedSchedule draws from all actions, for the registry and the sites at once.
const MixedSchedule = "mixed"

// schedule is a workload and the distribution of its faults. Repeating an element of a list raises its weight.
type schedule struct {
	mix       workload.Mix
	siteCount int
	// satelliteCount of the sites have a round-trip time at which downloads use several connections.
	satelliteCount int
	// hasEdits sets workload.Config.HasEdits.
	hasEdits bool
	// hasRetention sets workload.Config.HasRetention.
	hasRetention bool
	// hasOverlap sets workload.Config.HasOverlap.
	hasOverlap bool
	// hasPauses sets workload.Config.HasPauses.
	hasPauses bool
	// hasDatagramCredits sets workload.Config.HasDatagramCredits.
	hasDatagramCredits bool
	// releaseMix sets workload.Config.ReleaseMix.
	releaseMix workload.ReleaseMix
	// constantFileCount sets workload.Config.ConstantFileCount. An update that changes much of an image writes a new
	// base layer, whose syncfs hides a missing fsync.
	constantFileCount int
	// hasUnsealedStores keeps agents from setting the immutable flag. ext4 writes a file back when it gets that flag,
	// which hides a missing fsync.
	hasUnsealedStores bool
	// nodeCount defaults to defaultNodeCount.
	nodeCount int
	// zoneCount sets testbed.Config.ZoneCount.
	zoneCount int
	// edgeCount sets testbed.Config.EdgeCount. edgeActions are keys of actions with one target, for runEdgeFaults.
	edgeCount   int
	edgeActions []string
	// These are keys of actions, for runRegistryFaults, runNodeFaults and runUpdates. Only one of the first two may be set.
	registryActions, nodeActions, siteActions []string
	// updatePhases defaults to all phases.
	updatePhases []updatePhase
	// rolloutSites replace siteCount. They follow one tag, and get siteActions from runRolloutFaults.
	rolloutSites []rolloutSite
	// hasPullers makes each robot also run workload.Robot.RunPuller.
	hasPullers bool
	// runOperator, unless nil, is a sequential client that brings its own robots and faults.
	runOperator func(r *run, ctx, load context.Context) error
	// corruptedSubdirectory, unless empty, makes runBackupOperator corrupt a file there in every case, and never repair it.
	corruptedSubdirectory string
	// minDuration is added to the random duration of each fault.
	minDuration time.Duration
	// maxFaultGap, unless zero, replaces the limit of the random time between two faults of the registry, of the edges, or of one of rolloutSites.
	maxFaultGap time.Duration
	// stallLimit, unless zero, makes each fault wait for a healthy registry, and bounds the stall that it causes.
	stallLimit time.Duration
	// slotCount is how much of Campaign.ParallelCount a run occupies, if its time limits need more than one run's cores.
	slotCount int
}

const allSlots = math.MaxInt

var (
	singleMachineActions = strings.Fields("kill restart pause power-loss power-loss power-loss disk-wipe disk-rollback disconnect")
	commonActions        = slices.Concat(singleMachineActions, strings.Fields("power-loss-two power-loss-all partition partition-pair block-inbound block-outbound"))
	allRegistryActions   = slices.Concat(commonActions, []string{"delay", "stale-majority"})
	allSiteActions       = slices.Concat(commonActions, []string{"uplink-outage", "drop-connections", "disk-full", "corrupt-segments"})
	zoneActions          = strings.Fields("zone-power-loss zone-partition zone-destruction")
	allEdgeActions       = strings.Fields("kill restart pause pause power-loss disk-wipe disconnect partition partition block-inbound block-outbound")
	damageActions        = strings.Fields("flip-bits truncate-file remove-file fail-reads fail-writes fail-syncs")
	// A robot that loses its disk enrolls with a new key, which ends its selection.
	rolloutSiteActions = strings.Fields("kill restart pause power-loss power-loss-all disconnect partition split-lan split-lan block-inbound block-outbound uplink-outage drop-connections")
	clockJumps         = slices.Repeat([]string{"clock-jump"}, 4)

	rolloutMix = workload.Mix{TagWriters: 1, Pushers: 1, Collectors: 1}
	tagMix     = workload.Mix{TagReadersPerNode: 3, TagWriters: 3, Pushers: 1, LeaseClients: 2}
)

var schedules = map[string]schedule{
	MixedSchedule:        {mix: workload.DefaultMix, siteCount: 3, registryActions: allRegistryActions, siteActions: allSiteActions},
	"registry":           {mix: workload.DefaultMix, registryActions: allRegistryActions},
	"overlapping-faults": {mix: workload.DefaultMix, nodeActions: singleMachineActions},
	"five-nodes":         {mix: workload.DefaultMix, nodeCount: 5, registryActions: allRegistryActions},
	"zones": {
		mix: workload.DefaultMix, nodeCount: 5, zoneCount: 3, siteCount: 2,
		registryActions: slices.Concat(commonActions, slices.Repeat(zoneActions, 4)),
	},
	"edges": {
		mix: workload.Mix{TagWriters: 1, LeaseClients: 2}, siteCount: 3, satelliteCount: 1, edgeCount: 3,
		edgeActions: allEdgeActions, siteActions: allSiteActions,
	},
	"edges-and-cores": {
		mix: workload.Mix{TagWriters: 1, Pushers: 1, Collectors: 1, LeaseClients: 2}, siteCount: 2, satelliteCount: 1, edgeCount: 2,
		edgeActions: allEdgeActions, registryActions: commonActions,
	},
	"isolated-edges": {mix: workload.Mix{LeaseClients: 3}, edgeCount: 2, edgeActions: []string{"partition", "pause", "kill"}},
	"datagram-fencing": {
		mix: workload.Mix{LeaseClients: 3}, hasDatagramCredits: true, siteCount: 1, satelliteCount: 1, edgeCount: 1, minDuration: time.Second,
		registryActions: []string{"partition", "block-inbound", "block-outbound", "pause", "kill"},
		edgeActions:     []string{"partition", "pause"}, siteActions: []string{"pause", "partition"},
	},
	"blocked-udp": {
		siteCount: 3, satelliteCount: 3, minDuration: 3 * time.Second,
		siteActions: []string{"block-udp", "block-udp", "block-udp", "drop-connections", "pause", "power-loss"},
	},
	// With three nodes in a zone, a placement that ignores zones loses packs.
	"zone-loss":  {mix: workload.Mix{TagWriters: 1, Pushers: 6, Collectors: 1}, nodeCount: 9, zoneCount: 3, registryActions: []string{"zone-destruction"}},
	"full-disks": {mix: workload.DefaultMix, siteCount: 2, registryActions: []string{"disk-full"}, siteActions: []string{"disk-full"}},
	"sites":      {siteCount: 3, siteActions: allSiteActions},
	"deltas": {
		mix: workload.DefaultMix, siteCount: 3, satelliteCount: 1, hasEdits: true,
		registryActions: allRegistryActions, siteActions: allSiteActions,
	},
	// Without faults of the registry, which each add a window, the limit of an update's payload is lower.
	"delta-sites": {siteCount: 4, satelliteCount: 2, hasEdits: true, siteActions: allSiteActions},
	"node-damage": {
		mix: workload.Mix{TagReadersPerNode: 1, TagWriters: 1, Pushers: 2, OCIPushers: 1, Collectors: 1}, siteCount: 1,
		registryActions: slices.Concat(damageActions, damageActions, []string{"kill", "power-loss-all"}),
	},
	"robot-damage": {siteCount: 3, hasEdits: true, siteActions: damageActions},
	"clock-jumps": {
		mix: workload.DefaultMix, siteCount: 1, hasRetention: true, minDuration: 2 * time.Second,
		registryActions: []string{"clock-jump", "clock-jump", "clock-jump", "kill"},
	},
	"retention": {
		siteCount: 3, satelliteCount: 3, hasEdits: true, hasRetention: true,
		siteActions: []string{"uplink-outage", "power-loss-all"}, updatePhases: []updatePhase{phaseLateDownload},
	},
	"overlapping-releases": {siteCount: 4, satelliteCount: 2, hasEdits: true, hasOverlap: true, siteActions: allSiteActions},
	"overlapping-damage":   {siteCount: 3, hasEdits: true, hasOverlap: true, siteActions: damageActions, slotCount: 2},
	"paused-rollouts":      {siteCount: 3, satelliteCount: 2, hasEdits: true, hasPauses: true, siteActions: allSiteActions},
	"restarts": {
		mix: rolloutMix, rolloutSites: []rolloutSite{signingSite, largeSite}, releaseMix: workload.OnlyTagMoves, minDuration: 2 * time.Second,
		registryActions: singleMachineActions, siteActions: rolloutSiteActions,
	},
	"mixed-restarts": {
		mix: rolloutMix, rolloutSites: []rolloutSite{largeSite, joinedSite}, releaseMix: workload.OnlyTagMoves, minDuration: 2 * time.Second,
		registryActions: slices.Concat(singleMachineActions, clockJumps), siteActions: slices.Concat(rolloutSiteActions, clockJumps),
	},
	// The registry's timer does not notice a short restart of an agent.
	"stages": {
		mix: rolloutMix, rolloutSites: []rolloutSite{signingSite, largeSite}, releaseMix: workload.OnlyStages, maxFaultGap: stagedFaultGap / 2,
		siteActions: []string{"kill", "restart", "power-loss-all"},
	},
	"edge-rollouts": {
		mix: rolloutMix, rolloutSites: []rolloutSite{signingSite, largeSite}, satelliteCount: 1, edgeCount: 2, maxFaultGap: stagedFaultGap,
		edgeActions: allEdgeActions, siteActions: slices.Concat(rolloutSiteActions, slices.Repeat([]string{"disk-full"}, 4)),
	},
	"rollouts": {
		mix: rolloutMix, rolloutSites: []rolloutSite{signingSite, largeSite}, maxFaultGap: stagedFaultGap,
		registryActions: commonActions, siteActions: rolloutSiteActions,
	},
	"mixed-rollouts": {
		mix: rolloutMix, rolloutSites: []rolloutSite{signingSite, largeSite, release3Site}, maxFaultGap: stagedFaultGap,
		registryActions: slices.Concat(commonActions, clockJumps), siteActions: slices.Concat(rolloutSiteActions, clockJumps),
	},
	"membership":           {mix: workload.DefaultMix, runOperator: (*run).runMembershipOperator},
	"fleet":                {runOperator: (*run).runFleetOperator},
	"backup-damage":        {nodeCount: 1, runOperator: (*run).runBackupOperator},
	"backup-object-damage": {nodeCount: 1, runOperator: (*run).runBackupOperator, corruptedSubdirectory: "wisp/packs"},
	"failover": {
		mix: workload.Mix{Pushers: 4}, registryActions: []string{"kill", "pause", "power-loss"},
		minDuration: 6 * time.Second, stallLimit: 5 * time.Second, slotCount: allSlots,
	},
	"slow-failover": {
		mix: workload.Mix{Pushers: 4}, registryActions: []string{"slow-disk", "slow-link", "partition"},
		minDuration: 12 * time.Second, stallLimit: 5 * time.Second, slotCount: allSlots,
	},
	"slow-nodes": {
		mix: workload.DefaultMix, siteCount: 1, minDuration: 4 * time.Second,
		registryActions: []string{"slow-disk", "slow-disk", "slow-link", "narrow-link", "kill"},
	},
	"concurrent-pulls": {
		mix: workload.Mix{TagWriters: 2}, siteCount: 1, hasPullers: true,
		siteActions: []string{"delay", "delay", "delay", "pause", "power-loss", "partition", "uplink-outage"},
	},
	"stale-majority":      {mix: tagMix, registryActions: []string{"stale-majority"}, minDuration: 2 * time.Second},
	"slow-commits":        {mix: workload.Mix{TagWriters: 1}, runOperator: (*run).runCommitRaces},
	"slow-collections":    {mix: workload.Mix{TagWriters: 1, Pushers: 8, Collectors: 3}, registryActions: []string{"delay"}, minDuration: 8 * time.Second},
	"registry-power-loss": {mix: workload.Mix{TagWriters: 1, Pushers: 3}, registryActions: []string{"power-loss-all"}},
	"robot-power-loss":    {siteCount: 3, siteActions: []string{"power-loss", "power-loss-all"}},
	"unsealed-power-loss": {
		siteCount: 3, hasUnsealedStores: true, constantFileCount: 200,
		siteActions: []string{"power-loss", "power-loss-all"}, updatePhases: []updatePhase{phaseInstall, phaseReady},
	},
	"site-power-loss":  {siteCount: 2, siteActions: []string{"power-loss-all"}, updatePhases: []updatePhase{phaseLateDownload}},
	"isolated-nodes":   {mix: tagMix, registryActions: []string{"partition", "block-inbound", "block-outbound"}, minDuration: time.Second},
	"corrupt-segments": {siteCount: 2, siteActions: []string{"corrupt-segments"}, updatePhases: []updatePhase{phaseLateDownload}},
}

// ListSchedules returns the names of all schedules.
func ListSchedules() []string { return slices.Sorted(maps.Keys(schedules)) }

func getSchedule(name string) (schedule, error) {
	selected, found := schedules[name]
	if !found {
		return schedule{}, fmt.Errorf("unknown schedule %q: expected one of %s", name, strings.Join(ListSchedules(), ", "))
	}
	return selected, nil
}

func (s schedule) getUplinkConditions(siteIndex int) link.Conditions {
	if siteIndex < s.satelliteCount {
		return link.Conditions{BitsPerSecond: 8e6, Delay: 250 * time.Millisecond, Queue: time.Second, Loss: 0.01}
	}
	return link.Conditions{BitsPerSecond: 24e6, Delay: 20 * time.Millisecond, Queue: 200 * time.Millisecond, Loss: 0.002}
}

func (s schedule) getMaxFaultGap() time.Duration { return cmp.Or(s.maxFaultGap, 2*time.Second) }

// drawInjection draws an action and a duration, which is on either side of the failure detectors' timeouts.
func (s schedule) drawInjection(random *rand.Rand, actionNames []string) *injection {
	drawn := &injection{duration: s.minDuration + workload.DrawDuration(random, drawElement(random, []time.Duration{time.Second, 3 * time.Second, 8 * time.Second}))}
	drawn.random = rand.New(rand.NewPCG(random.Uint64(), 0))
	drawn.operation.Fault.Action, drawn.operation.Fault.StallLimit = drawElement(random, actionNames), s.stallLimit
	return drawn
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
