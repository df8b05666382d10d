package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const triggerPollInterval = 10 * time.Millisecond

// faultAction defines one value of a fault's action key.
type faultAction struct {
	// selectProcesses is nil for a fault of the network.
	selectProcesses func(*runner, context.Context, *site, Fault) ([]*testbed.Process, error)
	// set injects the fault if isInjected is true, and undoes it otherwise.
	set func(target faultTarget, ctx context.Context, isInjected bool) error
	// requiresDuration is set if an update cannot finish during the fault.
	requiresDuration bool
}

var faultActions = map[string]faultAction{
	"kill-leader":          {selectProcesses: (*runner).selectLeader, set: faultTarget.setKilled},
	"kill-leader-silently": {selectProcesses: (*runner).selectLeader, set: faultTarget.setKilledSilently},
	"pause-leader":         {selectProcesses: (*runner).selectLeader, set: faultTarget.setPaused},
	"kill-node":            {selectProcesses: (*runner).selectNodes, set: faultTarget.setKilled},
	"kill-node-silently":   {selectProcesses: (*runner).selectNodes, set: faultTarget.setKilledSilently},
	"pause-node":           {selectProcesses: (*runner).selectNodes, set: faultTarget.setPaused},
	"stop-node":            {selectProcesses: (*runner).selectNodes, set: faultTarget.setStopped},
	"block-udp":            {set: faultTarget.setUDPBlocked},
	"drop-connections":     {set: faultTarget.dropConnections},
	"outage":               {set: faultTarget.setOutage, requiresDuration: true},
	"split-lan":            {set: faultTarget.setLANSplit, requiresDuration: true},
}

// runWithFaults injects the step's faults while function runs, and undoes the
// remaining ones when it returns. A fault that was never triggered is an error.
func (r *runner) runWithFaults(ctx context.Context, step Step, function func(context.Context) error) ([]FaultResult, error) {
	group, ctx := errgroup.WithContext(ctx)
	functionContext, finish := context.WithCancel(ctx)
	defer finish()
	results := make([]FaultResult, len(step.Faults))
	for index, fault := range step.Faults {
		s := r.sites[max(fault.Site, 1)-1]
		injector := &faultInjector{
			runner: r, fault: fault, site: s, result: &results[index], start: time.Now(),
			initialPayload: s.Uplink().Traffic().Down.PayloadBytes,
		}
		group.Go(func() error {
			if err := injector.waitForTrigger(functionContext, step.ChangeBytes); err != nil {
				return cmp.Or(context.Cause(ctx), fmt.Errorf("the step ended before fault %q was triggered", fault.Action))
			}
			return injector.injectAndUndo(ctx, functionContext.Done())
		})
	}
	group.Go(func() error {
		if err := function(ctx); err != nil {
			return err
		}
		finish()
		return nil
	})
	return results, group.Wait()
}

// faultInjector runs one fault.
type faultInjector struct {
	runner         *runner
	fault          Fault
	site           *site
	result         *FaultResult
	start          time.Time
	initialPayload int64
}

func (i *faultInjector) countReceivedPayload() int64 {
	return i.site.Uplink().Traffic().Down.PayloadBytes - i.initialPayload
}

func (i *faultInjector) waitForTrigger(ctx context.Context, changeBytes int64) error {
	for float64(i.countReceivedPayload()) < i.fault.AtFraction*float64(changeBytes) {
		if err := notify.Sleep(ctx, triggerPollInterval); err != nil {
			return err
		}
	}
	return notify.Sleep(ctx, convertSeconds(i.fault.AfterSeconds))
}

func (i *faultInjector) injectAndUndo(ctx context.Context, stepFinished <-chan struct{}) error {
	action := faultActions[i.fault.Action]
	targets, targetName, err := i.selectTargets(ctx, action)
	if err != nil {
		return err
	}
	setInjected := func(isInjected bool) error {
		return testbed.RunForEach(ctx, -1, targets, func(ctx context.Context, target faultTarget) error { return action.set(target, ctx, isInjected) })
	}
	*i.result = FaultResult{i.fault.Action, targetName, time.Since(i.start).Seconds(), i.countReceivedPayload()}
	i.runner.Logger.Info("injecting a fault", "action", i.fault.Action, "target", targetName)
	if err := setInjected(true); err != nil {
		return err
	}

	var expired <-chan time.Time
	if i.fault.DurationSeconds > 0 {
		expired = time.After(convertSeconds(i.fault.DurationSeconds))
	}
	select {
	case <-expired:
	case <-stepFinished:
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return setInjected(false)
}

// selectTargets returns one target for each process of the fault, or the site, and their names.
func (i *faultInjector) selectTargets(ctx context.Context, action faultAction) (targets []faultTarget, description string, err error) {
	target := faultTarget{network: i.runner.testbed.Network, site: i.site}
	if action.selectProcesses == nil {
		return []faultTarget{target}, i.site.Name, nil
	}
	processes, err := action.selectProcesses(i.runner, ctx, i.site, i.fault)
	var names []string
	for _, target.process = range processes {
		targets, names = append(targets, target), append(names, target.process.Name)
	}
	return targets, strings.Join(names, ","), err
}

func (*runner) selectLeader(ctx context.Context, s *site, _ Fault) ([]*testbed.Process, error) {
	leader, err := s.WaitForLeader(ctx, 0)
	if err != nil {
		return nil, err
	}
	return []*testbed.Process{leader.Process}, nil
}

func (r *runner) selectNodes(_ context.Context, s *site, fault Fault) ([]*testbed.Process, error) {
	nodes := slices.Concat(r.testbed.Nodes, r.testbed.Edges)
	switch {
	case fault.Node != 0:
		return r.testbed.Nodes[fault.Node-1 : fault.Node], nil
	case fault.Edge != 0:
		return r.testbed.Edges[fault.Edge-1 : fault.Edge], nil
	case fault.Zone != 0:
		return slices.DeleteFunc(nodes, func(node *testbed.Process) bool { return node.Zone != testbed.FormatZone(fault.Zone) }), nil
	}
	sender := s.Uplink().LastSender()
	if nodes = slices.DeleteFunc(nodes, func(node *testbed.Process) bool { return node.Host != sender }); len(nodes) == 0 {
		return nil, fmt.Errorf("no registry node has sent data to %s", s.Name)
	}
	return nodes, nil
}

type faultTarget struct {
	network *link.Network
	site    *site
	process *testbed.Process
}

func (t faultTarget) setKilled(ctx context.Context, isKilled bool) error {
	if isKilled {
		return t.process.Kill(ctx)
	}
	return t.process.Start()
}

// setKilledSilently disconnects the host first, so that peers receive no FIN or RST.
func (t faultTarget) setKilledSilently(ctx context.Context, isKilled bool) error {
	t.process.Host.SetConnected(!isKilled)
	return t.setKilled(ctx, isKilled)
}

func (t faultTarget) setStopped(ctx context.Context, isStopped bool) error {
	if isStopped {
		return t.process.Stop(ctx)
	}
	return t.process.Start()
}

func (t faultTarget) setPaused(_ context.Context, isPaused bool) error {
	if isPaused {
		return t.process.Pause()
	}
	return t.process.Resume()
}

func (t faultTarget) dropConnections(_ context.Context, isInjected bool) error {
	if isInjected {
		t.site.Uplink().DropConnections()
	}
	return nil
}

func (t faultTarget) setUDPBlocked(_ context.Context, isBlocked bool) error {
	t.site.Uplink().SetUDPBlocked(isBlocked)
	return nil
}

func (t faultTarget) setOutage(_ context.Context, hasOutage bool) error {
	t.site.Uplink().SetOutage(hasOutage)
	return nil
}

func (t faultTarget) setLANSplit(_ context.Context, isSplit bool) error {
	hosts := t.site.Hosts()
	t.network.SetPartitioned(hosts[:len(hosts)/2], hosts[len(hosts)/2:], isSplit)
	return nil
}
