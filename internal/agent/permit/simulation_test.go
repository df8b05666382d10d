package permit_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/permit"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/restart"
	"github.com/wisp-registry/wisp/internal/registry/window"
)

var scheduleCount = flag.Int("schedules", 300, "number of seeded schedules to simulate")

var errInjected = errors.New("injected fault")

// simulation runs the Gates of a site against the registry's slot record. No robot or node reads its clock, now.
type simulation struct {
	t      *testing.T
	seed   int
	random *rand.Rand
	now    time.Duration
	// faultRate is the probability of each kind of fault at each opportunity.
	faultRate       float64
	restartDuration time.Duration
	robots          []*robot

	slots   restart.Slots
	cluster restart.Cluster
	// uptimeReadTime is when a node began the interval that it will add to the uptime.
	uptimeReadTime time.Duration
	// delayed are requests that reach the registry later, or again.
	delayed      []protocol.PermitRequest
	requestCount int
	windows      window.Set
	startTime    time.Time
}

type robot struct {
	*simulation
	name string
	gate *permit.Gate
	// The boot clock shows (now - bootTime) * clockRate.
	bootTime  time.Duration
	clockRate float64
	stored    store.RestartSlot
	published permit.SlotState
	// partition is the robot's part of the LAN. Partition 0 does not reach the registry.
	partition        int
	isDead, isInCall bool
	// needsRestart is set until a restart begins, which lasts until restartEndTime.
	needsRestart, isRollback bool
	restartEndTime           time.Duration
}

func newSimulation(t *testing.T, seed int) *simulation {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	s := &simulation{t: t, seed: seed, random: random, restartDuration: time.Duration(random.IntN([]int{30, 300, 1500}[seed%3])) * time.Second}
	s.cluster.Policy = protocol.ActivationPolicy{Revision: 1, MaxConcurrent: 1 + random.IntN(3)}
	for index := range 4 + random.IntN(5) {
		r := &robot{simulation: s, name: fmt.Sprint("robot-", index), clockRate: 0.99 + 0.02*random.Float64(), partition: 1}
		r.bootTime = -s.drawDuration(1000 * time.Hour)
		r.startAgent()
		s.robots = append(s.robots, r)
	}
	return s
}

func (s *simulation) hasFault() bool { return s.random.Float64() < s.faultRate }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) advanceTime(duration time.Duration) {
	s.now += duration
	for s.now-s.uptimeReadTime >= 2*metadata.UptimeStep || (s.now-s.uptimeReadTime >= metadata.UptimeStep && !s.hasFault()) {
		step := min(s.now-s.uptimeReadTime, 2*metadata.UptimeStep)
		s.cluster.Uptime, s.uptimeReadTime = s.cluster.Uptime+step, s.uptimeReadTime+step
	}
}

func (s *simulation) serveRequest(request protocol.PermitRequest) (answer protocol.Permit) {
	s.requestCount++
	s.slots, answer.IsSlotGranted = s.slots.ApplyRequest(request, s.cluster)
	if answer.PolicyRevision = s.cluster.Policy.Revision; request.NeedsSchedule {
		now := s.startTime.Add(s.now)
		answer.Schedule = &protocol.Schedule{UnixMilliseconds: now.UnixMilli(), Windows: s.windows.ListIntervals(now, 8*24*time.Hour)}
	}
	return answer
}

func (r *robot) startAgent() {
	r.published, r.gate = permit.SlotUnused, permit.NewGate(permit.Config{
		Robot: r.name, Site: r, Store: r, RestartDuration: r.restartDuration, Logger: slog.New(slog.DiscardHandler), GenerateID: r.random.Uint64,
		ReadClock: r.readClock,
	})
}

func (r *robot) readClock() time.Duration {
	return time.Duration(float64(r.now-r.bootTime) * r.clockRate)
}

func (r *robot) reboot() {
	r.bootTime, r.stored.EndTime = r.now, 0
	r.needsRestart, r.restartEndTime = r.needsRestart || r.isRestarting(), 0
	r.startAgent()
}

func (r *robot) isRestarting() bool { return r.now < r.restartEndTime }

func (r *robot) RequestPermit(_ context.Context, request protocol.PermitRequest) (protocol.Permit, error) {
	if r.hasFault() {
		r.delayed = append(r.delayed, request)
	}
	if r.partition == 0 || r.hasFault() {
		return protocol.Permit{}, errInjected
	}
	r.advanceTime(r.drawDuration(300 * time.Millisecond))
	answer := r.serveRequest(request)
	r.advanceTime(r.drawDuration(300 * time.Millisecond))
	if r.hasFault() { // The agent is paused before it reads the answer.
		r.isInCall = true
		r.advanceTime(r.drawDuration(r.restartDuration))
		for range r.random.IntN(20) {
			r.runStep()
		}
		r.isInCall = false
	}
	if r.hasFault() {
		return protocol.Permit{}, errInjected
	}
	return answer, nil
}

func (r *robot) PublishSlotState(state permit.SlotState) { r.published = state }

func (r *robot) ListSlotStates() map[string]permit.SlotState {
	states := map[string]permit.SlotState{}
	for _, peer := range r.robots {
		if peer != r && peer.partition == r.partition && !peer.isDead {
			states[peer.name] = peer.published
		}
	}
	return states
}

func (r *robot) GetRestartSlot() (store.RestartSlot, error) { return r.stored, nil }

func (r *robot) SetRestartSlot(slot store.RestartSlot) error {
	if r.hasFault() {
		return errInjected
	}
	if r.stored = slot; r.hasFault() {
		return errInjected
	}
	return nil
}

// runSupervisor is one round of activation.Supervisor.
func (r *robot) runSupervisor() {
	if r.isRestarting() && r.random.IntN(4) > 0 { // The supervisor waits for the hook or the health check.
		return
	}
	r.gate.MaintainSlot(r.t.Context(), r.isRestarting() || (r.needsRestart && r.isRollback))
	conditions := store.Conditions{Policy: r.cluster.Policy, IsLastRestart: r.isRollback}
	if !r.needsRestart || r.isRestarting() || r.gate.AcquireSlot(r.t.Context(), conditions) != nil {
		return
	}

	maxDuration := time.Duration(float64(permit.Lifetime+r.restartDuration) / r.clockRate)
	r.restartEndTime = r.now + min(maxDuration, r.drawDuration(2*maxDuration))
	r.needsRestart = !r.isRollback && r.random.IntN(3) == 0
	r.isRollback = r.needsRestart
	restarting := slices.DeleteFunc(slices.Clone(r.robots), func(other *robot) bool { return !other.isRestarting() })
	require.LessOrEqual(r.t, len(restarting), r.cluster.Policy.MaxConcurrent, "seed %d: concurrent restarts at %s", r.seed, r.now)
}

// checkSlots requires the invariant of restart.Slots.
func (s *simulation) checkSlots() {
	if hasLostSlots := s.slots.CounterFloor < s.cluster.CounterFloor || s.cluster.Uptime < s.slots.HoldEndUptime; hasLostSlots {
		return
	}
	holders := s.slots.ListHolders(s.cluster.Uptime)
	for _, r := range s.robots {
		isRecorded := slices.ContainsFunc(holders, func(holder restart.Holder) bool { return holder.SlotID == r.stored.ID })
		if r.readClock() < r.stored.EndTime && !isRecorded {
			require.Failf(s.t, "a slot has ended in the registry first", "seed %d: %s at %s", s.seed, r.name, s.now)
		}
	}
}

// runStep lets one random robot act, or injects a fault.
func (s *simulation) runStep() {
	s.advanceTime(s.drawDuration(2 * time.Second))
	s.checkSlots()
	r := s.robots[s.random.IntN(len(s.robots))]
	switch {
	case r.isDead || r.isInCall:
	case len(s.delayed) > 0 && s.random.IntN(10) == 0:
		index := s.random.IntN(len(s.delayed))
		s.serveRequest(s.delayed[index])
		s.delayed = slices.Delete(s.delayed, index, index+1)
	case s.hasFault():
		s.injectFault(r)
	default:
		r.runSupervisor()
	}
}

func (s *simulation) injectFault(r *robot) {
	switch choice := s.random.IntN(200); {
	case choice < 40:
		r.startAgent() // The hook's watchdog may take until restartEndTime.
	case choice < 55:
		r.reboot()
	case choice < 100:
		r.partition = s.random.IntN(3)
	case choice < 115:
		s.advanceTime(s.drawDuration(3 * s.restartDuration))
	case choice < 116:
		r.isDead = true
	case choice < 118: // A restore or a forced quorum.
		s.slots, s.cluster.CounterFloor = restart.Slots{}, s.cluster.CounterFloor+1000
	case choice < 140 && !r.isRollback: // The window closes, or the robot leaves its dock.
		r.needsRestart = false
	default:
		r.needsRestart = true
	}
}

// finishUpdate restarts every robot that is not dead, without further faults.
func (s *simulation) finishUpdate() {
	s.faultRate = 0
	for _, r := range s.robots {
		r.needsRestart, r.partition = true, 1
	}
	isUnfinished := func(r *robot) bool { return !r.isDead && (r.needsRestart || r.stored != store.RestartSlot{}) }
	for deadline := s.now + 24*time.Hour; slices.ContainsFunc(s.robots, isUnfinished); s.runStep() {
		if s.now > deadline {
			require.Failf(s.t, "the update does not finish", "seed %d: slots %+v", s.seed, s.slots)
		}
	}
}

func TestRestartsNeverExceedTheLimitAndAllFinish(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		s := newSimulation(t, seed)
		s.faultRate = 0.02 + 0.2*s.random.Float64()
		for range 5000 {
			s.runStep()
		}
		s.finishUpdate()
	}
}

func TestUpdateWithoutFaultsCostsFewRequestsAndIdleRobotsNone(t *testing.T) {
	t.Parallel()
	for seed := range 50 {
		s := newSimulation(t, seed)
		s.restartDuration = 20 * time.Second
		for _, r := range s.robots {
			r.startAgent()
		}
		s.finishUpdate()
		require.Empty(t, s.slots.Holders, "seed %d", seed)
		requestCount := s.requestCount
		require.LessOrEqual(t, requestCount, 4*len(s.robots), "seed %d", seed)
		for range 1000 {
			s.runStep()
		}
		require.Equal(t, requestCount, s.requestCount, "seed %d", seed)
	}
}

func TestRobotRestartsOnlyInsideAWindowAcrossDaylightSavingChanges(t *testing.T) {
	t.Parallel()
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	for seed := range 20 {
		s := newSimulation(t, seed)
		s.startTime = []time.Time{time.Date(2027, 3, 26, 12, 0, 0, 0, berlin), time.Date(2027, 10, 29, 12, 0, 0, 0, berlin)}[seed%2]
		s.cluster.Policy.Windows = []string{"02:00-04:00"}
		s.windows, err = window.ParseSet(s.cluster.Policy.Windows, berlin.String())
		require.NoError(t, err)
		r, openDays := s.robots[0], map[int]bool{}
		r.clockRate = 1 + (s.random.Float64()-0.5)/1001

		for ; s.now < 4*24*time.Hour; s.advanceTime(s.drawDuration(20 * time.Second)) {
			if hasOutage := seed >= 10 && s.now > time.Hour; hasOutage {
				r.partition = 0
			} else if seed < 10 && s.random.IntN(500) == 0 {
				r.reboot()
			}
			err := r.gate.CheckWindow(t.Context(), s.cluster.Policy)
			if local := s.startTime.Add(s.now).In(berlin); err == nil {
				require.Contains(t, []int{2, 3}, local.Hour(), "seed %d at %s", seed, local)
				openDays[local.Day()] = true
			}
		}
		require.Len(t, openDays, 4, "seed %d", seed)

		r.partition = 0
		r.reboot()
		require.ErrorContains(t, r.gate.CheckWindow(t.Context(), s.cluster.Policy), "no trusted time")
	}
}
