package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	// receiveDelay widens the races inside a node, and is below every failure detector's timeout.
	receiveDelay = 120 * time.Millisecond
	// slowLinkDelay and narrowLinkRate, in bits per second, describe a degraded network between nodes.
	slowLinkDelay, narrowLinkRate = 500 * time.Millisecond, 20e6
	// slowSyncDelay is what a sync takes on a disk with 20 operations per second.
	slowSyncDelay = 450 * time.Millisecond
)

// action is one type of fault.
type action struct {
	history.Effects
	// targetCount is the number of peers that the action affects, if that is not one.
	targetCount int
	// affectsZone selects all nodes of one zone instead.
	affectsZone bool
	isSlowDisk  bool
	// inject starts the fault, calls injection.holdFault, and ends the fault.
	inject func(*injection, context.Context) error
}

// needsFilesystem reports that the target must have a damage.Filesystem.
func (a action) needsFilesystem() bool { return a.IsDamage || a.isSlowDisk }

const allPeers = 1 << 10

var (
	powerLoss  = history.Effects{IsPowerLoss: true}
	diskLoss   = history.Effects{IsDiskLoss: true}
	diskDamage = history.Effects{IsDamage: true}
	partition  = history.Effects{IsPartition: true}
	isolation  = history.Effects{IsPartition: true, IsIsolation: true}
)

var actions = map[string]action{
	"kill":             {inject: restartAfter((*machine).Kill)},
	"restart":          {inject: restartAfter((*machine).Stop)},
	"pause":            {inject: (*injection).pauseDaemon},
	"power-loss":       {Effects: powerLoss, inject: restartWithDisk((*disk.Disk).DropUnsyncedWrites)},
	"power-loss-two":   {Effects: powerLoss, inject: restartWithDisk((*disk.Disk).DropUnsyncedWrites), targetCount: 2},
	"power-loss-all":   {Effects: powerLoss, inject: restartWithDisk((*disk.Disk).DropUnsyncedWrites), targetCount: allPeers},
	"disk-wipe":        {Effects: diskLoss, inject: restartWithDisk((*disk.Disk).WipeFilesystem)},
	"disk-rollback":    {Effects: diskLoss, inject: restartWithDisk((*disk.Disk).RestoreSnapshot)},
	"disk-full":        {Effects: history.Effects{IsDiskFull: true}, inject: (*injection).fillDisk},
	"stale-majority":   {Effects: diskLoss, inject: (*injection).formStaleMajority},
	"corrupt-segments": {inject: restartAfter((*machine).corruptSegments), targetCount: allPeers},
	"partition":        {Effects: isolation, inject: blockPeers(true, true)},
	"block-inbound":    {Effects: isolation, inject: blockPeers(true, false)},
	"block-outbound":   {Effects: isolation, inject: blockPeers(false, true)},
	"disconnect":       {Effects: isolation, inject: (*injection).disconnectHost},
	"partition-pair":   {Effects: partition, inject: (*injection).partitionPair, targetCount: 2},
	"split-lan":        {Effects: partition, inject: blockPeers(true, true), targetCount: 2},
	"zone-power-loss":  {Effects: powerLoss, inject: restartWithDisk((*disk.Disk).DropUnsyncedWrites), affectsZone: true},
	"zone-partition":   {Effects: isolation, inject: blockPeers(true, true), affectsZone: true},
	"zone-destruction": {Effects: diskLoss, inject: (*injection).destroyZone, affectsZone: true},
	"delay":            {Effects: history.Effects{IsDelay: true}, inject: delayPackets(receiveDelay)},
	"slow-link":        {inject: delayPackets(slowLinkDelay)},
	"narrow-link":      {inject: (*injection).limitRate},
	"slow-disk":        {inject: (*injection).delaySyncs, isSlowDisk: true},
	"uplink-outage":    {Effects: partition, inject: (*injection).interruptUplink, targetCount: allPeers},
	"drop-connections": {Effects: partition, inject: (*injection).dropConnections, targetCount: allPeers},
	"block-udp":        {Effects: partition, inject: (*injection).blockUDP, targetCount: allPeers},
	"clock-jump":       {inject: (*injection).shiftClock},
	"flip-bits":        {Effects: diskDamage, inject: (*injection).corruptFile},
	"truncate-file":    {Effects: diskDamage, inject: (*injection).corruptFile},
	"remove-file":      {Effects: diskDamage, inject: (*injection).corruptFile},
	"fail-reads":       {Effects: diskDamage, inject: (*injection).failAccess},
	"fail-writes":      {Effects: diskDamage, inject: (*injection).failAccess},
	"fail-syncs":       {Effects: diskDamage, inject: (*injection).failAccess},
}

// injection is one occurrence of an action.
type injection struct {
	network *link.Network
	// uplink is nil for a fault of the registry.
	uplink          *link.Uplink
	targets, others machines
	duration        time.Duration
	operation       history.Operation
	random          *rand.Rand
	// waitForPeers, unless nil, returns when the machines without damage have finished their work.
	waitForPeers func(context.Context) error
	// waitForRepair returns when a damaged target works again.
	waitForRepair func(context.Context) error
	// auditStorage returns when every version has been read. It is nil for a fault of a site.
	auditStorage func(context.Context) error
}

// injectFault runs the action that i.operation names on peers[firstIndex] and its successors, and records it.
func (r *run) injectFault(ctx context.Context, i *injection, peers machines, firstIndex int) error {
	selected := actions[i.operation.Fault.Action]
	peers = slices.Concat(peers[firstIndex:], peers[:firstIndex])
	targetCount := min(max(selected.targetCount, 1), len(peers))
	i.network, i.targets, i.others = r.testbed.Network, peers[:targetCount], peers[targetCount:]
	if selected.affectsZone {
		i.targets, i.others = peers.splitByZone()
	}
	i.operation.Kind, i.operation.Outcome, i.operation.Start = history.KindFault, history.OutcomeOK, time.Now()
	i.operation.Fault.Effects, i.operation.Fault.Targets = selected.Effects, i.targets.listNames()
	defer func() { r.recorder.RecordOperation(i.operation) }()
	return selected.inject(i, ctx)
}

func (i *injection) holdFault(ctx context.Context) error {
	i.operation.Fault.ActiveStart = time.Now()
	defer func() { i.operation.Fault.ActiveEnd = time.Now() }()
	return notify.Sleep(ctx, i.duration)
}

// holdCondition calls set with true before the fault, and with false after it.
func (i *injection) holdCondition(ctx context.Context, set func(isActive bool)) error {
	set(true)
	defer set(false)
	return i.holdFault(ctx)
}

func restartAfter(stop func(*machine, context.Context) error) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		return runSteps(ctx, i.targets.bindStep(stop), i.holdFault, i.targets.bindStep((*machine).restartDaemon))
	}
}

func restartWithDisk(changeDisk func(*disk.Disk) error) func(*injection, context.Context) error {
	return restartAfter(func(m *machine, ctx context.Context) error { return m.powerOff(ctx, changeDisk) })
}

func (group machines) bindStep(function func(*machine, context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error { return group.applyConcurrently(ctx, function) }
}

func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// formStaleMajority lets the target and a second node commit writes while the third node is down. It then stops
// the second node, and runs the third node and the rolled-back target: a majority that lacks those writes.
func (i *injection) formStaleMajority(ctx context.Context) error {
	target, upToDate, lagging := i.targets[0], i.others[0], i.others[1]
	return runSteps(ctx, lagging.Kill, i.holdFault, i.holdFault, upToDate.Kill,
		func(ctx context.Context) error { return target.powerOff(ctx, (*disk.Disk).RestoreSnapshot) },
		target.restartDaemon, lagging.restartDaemon, i.holdFault, i.holdFault, upToDate.restartDaemon)
}

func (i *injection) holdBetween(ctx context.Context, start, end func() error) error {
	if err := start(); err != nil {
		return err
	}
	return errors.Join(i.holdFault(ctx), end())
}

func (i *injection) pauseDaemon(ctx context.Context) error {
	return i.holdBetween(ctx, i.targets[0].Pause, i.targets[0].Resume)
}

func (i *injection) fillDisk(ctx context.Context) error {
	return i.holdBetween(ctx, i.targets[0].disk.ConsumeFreeSpace, i.targets[0].disk.ReleaseSpace)
}

func blockPeers(isInbound, isOutbound bool) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		return i.holdCondition(ctx, func(isActive bool) {
			i.network.SetBlocked(i.others.listHosts(), i.targets.listHosts(), isActive && isInbound)
			i.network.SetBlocked(i.targets.listHosts(), i.others.listHosts(), isActive && isOutbound)
		})
	}
}

func (i *injection) disconnectHost(ctx context.Context) error {
	return i.holdCondition(ctx, func(isActive bool) { i.targets[0].Host.SetConnected(!isActive) })
}

func (i *injection) partitionPair(ctx context.Context) error {
	hosts := i.targets.listHosts()
	return i.holdCondition(ctx, func(isActive bool) { i.network.SetPartitioned(hosts[:1], hosts[1:], isActive) })
}

func delayPackets(delay time.Duration) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		i.targets[0].Host.SetReceiveDelay(delay)
		defer i.targets[0].Host.SetReceiveDelay(0)
		return i.holdFault(ctx)
	}
}

func (i *injection) limitRate(ctx context.Context) error {
	i.targets[0].Host.SetRate(narrowLinkRate)
	defer i.targets[0].Host.SetRate(0)
	return i.holdFault(ctx)
}

func (i *injection) delaySyncs(ctx context.Context) error {
	i.targets[0].filesystem.SetSyncDelay(slowSyncDelay)
	defer i.targets[0].filesystem.SetSyncDelay(0)
	return i.holdFault(ctx)
}

func (i *injection) interruptUplink(ctx context.Context) error {
	return i.holdCondition(ctx, i.uplink.SetOutage)
}

func (i *injection) dropConnections(context.Context) error {
	i.uplink.DropConnections()
	return nil
}

func (i *injection) blockUDP(ctx context.Context) error {
	return i.holdCondition(ctx, i.uplink.SetUDPBlocked)
}

func drawClockOffset(random *rand.Rand) time.Duration {
	const day = 24 * time.Hour
	return drawElement(random, []time.Duration{time.Minute, 7 * time.Hour, 2 * day, 40 * day, 365 * day}) * time.Duration(1-2*random.IntN(2))
}

// shiftClock moves the target's clock by up to a year in either direction. Half of the targets also restart with it.
func (i *injection) shiftClock(ctx context.Context) error {
	target := i.targets[0]
	if err := target.clock.SetOffset(drawClockOffset(i.random)); err != nil {
		return err
	}

	var err error
	if i.random.IntN(2) == 0 {
		err = runSteps(ctx, target.Stop, target.restartDaemon)
	}
	return errors.Join(err, i.holdFault(ctx), target.clock.SetOffset(0))
}

// corruptSegments kills the agent and inverts the middle byte of each part that it has stored.
func (m *machine) corruptSegments(ctx context.Context) error {
	if err := m.Kill(ctx); err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(m.diskDirectory, "agent", "*", "*", "parts", "*"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if len(content) > 0 {
			content[len(content)/2] ^= 0xff
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
