package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	robotsPerSite = 3
	// holderTimeout exceeds every fault's duration, and is well below workload.RecoveryTimeout.
	holderTimeout     = 45 * time.Second
	phasePollInterval = 5 * time.Millisecond
	leaderTimeout     = 2 * time.Second
	// planPayloadBytes is more than a tag record, a plan and its descriptors.
	planPayloadBytes = 16 << 10
)

// updatePhase is the state of an update, as the uplink's counter and the target's store show it.
type updatePhase int

const (
	phasePlan updatePhase = iota
	phaseEarlyDownload
	phaseLateDownload
	phaseInstall
	phaseReady
)

var allUpdatePhases = []updatePhase{phasePlan, phaseEarlyDownload, phaseLateDownload, phaseLateDownload, phaseInstall, phaseInstall, phaseReady}

func (p updatePhase) String() string {
	return "update " + [...]string{"1: plan", "2: first half of download", "3: second half of download", "4: install", "5: ready"}[p]
}

// site runs the updates and faults of one site. It implements workload.SiteProbe.
type site struct {
	*testbed.Site
	run        *run
	robots     machines
	workload   *workload.Site
	random     *rand.Rand
	conditions link.Conditions
}

// siteFault is a drawn fault and its trigger.
type siteFault struct {
	*injection
	phase updatePhase
	// fraction is the position within phase.
	fraction float64
	// robotIndex is replaced by that of the leader if isLeaderTarget is set and the site has one.
	robotIndex     int
	isLeaderTarget bool
}

func (r *run) addSite(ctx context.Context, name string, conditions link.Conditions) (*site, error) {
	added, err := r.testbed.AddSite(ctx, name, link.UplinkConfig{Down: conditions, Up: conditions}, link.LANConfig{})
	if err != nil {
		return nil, err
	}
	s := &site{Site: added, run: r, conditions: conditions, random: workload.NewRandom(r.Seed, name+"-faults")}
	for index := range robotsPerSite {
		robot, err := added.AddRobot("--log-level", "debug", "--follow", workload.GetFollowedTag(name).String(), "--holder-timeout", holderTimeout.String())
		if err != nil {
			return nil, err
		}
		if r.schedule.hasUnsealedStores {
			robot.DroppedCapabilities = []uintptr{unix.CAP_LINUX_IMMUTABLE}
		}
		m, err := r.addMachine(robot.Process, index == 0 && needsFilesystem(r.schedule.siteActions))
		if err != nil {
			return nil, err
		}
		m.observer = &workload.Robot{Name: m.Name, Site: name, Runner: m, Recorder: r.recorder, Directory: r.registry.Directory, CanOnlyExport: m.filesystem != nil}
		s.robots = append(s.robots, m)
	}
	s.workload, err = r.registry.NewSite(name, s)
	return s, err
}

// startRobots rolls out the first image without faults.
func (s *site) startRobots(ctx context.Context) error {
	if err := s.robots.applyConcurrently(ctx, (*machine).restartDaemon); err != nil {
		return err
	}
	return s.workload.RunPlainUpdate(ctx)
}

func (s *site) CountPayload() int64 { return s.Uplink().Traffic().Down.PayloadBytes }

func (s *site) CheckReadiness(ctx context.Context, sequence uint64) error {
	return s.robots.checkReadiness(ctx, sequence)
}

func (s *site) PollReadiness(sequence uint64) (isAnyReady, areAllReady bool) {
	var readyCount int
	for _, robot := range s.robots {
		robot.commandLock.RLock() // An open file would fail an unmount.
		if robot.hasImage(sequence) {
			readyCount++
		}
		robot.commandLock.RUnlock()
	}
	return readyCount > 0, readyCount == len(s.robots)
}

func (group machines) checkReadiness(ctx context.Context, sequence uint64) error {
	return group.applyConcurrently(ctx, func(robot *machine, ctx context.Context) error {
		if !robot.hasImage(sequence) || robot.observer.RecordStatus(ctx).Sequence < sequence {
			return fmt.Errorf("%s does not have sequence %d", robot.Name, sequence)
		}
		return nil
	})
}

// hasImage reads the store's state file directly, because the product's readers sync it and repair the store.
func (m *machine) hasImage(sequence uint64) bool {
	var state struct {
		Pointers map[string]struct{ Current testbed.Tag }
	}
	content, err := os.ReadFile(filepath.Join(store.GetDirectory(m.diskDirectory), "state.json"))
	return err == nil && json.Unmarshal(content, &state) == nil &&
		state.Pointers[workload.GetFollowedTag(m.observer.Site).String()].Current.Sequence >= sequence
}

func (s *site) runUpdates(ctx, load context.Context) error {
	return workload.RepeatUntilDone(load, s.random, 200*time.Millisecond, func() error {
		if len(s.run.schedule.siteActions) == 0 {
			return s.workload.RunPlainUpdate(ctx)
		}
		faults := s.drawFaults()
		if needsFilesystem(s.run.schedule.siteActions) {
			return s.runUpdateWithDamage(ctx, faults[0])
		}
		s.resolveLeader(ctx, &faults[0])
		return s.workload.RunUpdate(ctx, func(ctx context.Context, update *workload.Update) error {
			update.HasDiskFault = actions[faults[0].operation.Fault.Action].IsDiskLoss
			for index, drawn := range faults {
				if index > 0 {
					s.resolveLeader(ctx, &drawn)
				}
				drawn.operation.Fault.Phase = s.waitForTrigger(ctx, drawn, update).String()
				if err := s.run.injectFault(ctx, drawn.injection, s.robots, drawn.robotIndex); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// drawFaults returns the one to three consecutive faults of an update. A disk loss is the only fault of its
// update, because it could otherwise destroy the site's only copy of bytes that have crossed the uplink.
func (s *site) drawFaults() (faults []siteFault) {
	phases := s.run.schedule.updatePhases
	if phases == nil {
		phases = allUpdatePhases
	}
	for range 1 + s.random.IntN(3) {
		drawn := siteFault{
			injection: s.run.schedule.drawInjection(s.random, s.run.schedule.siteActions),
			phase:     drawElement(s.random, phases), fraction: s.random.Float64(),
			robotIndex: s.random.IntN(len(s.robots)), isLeaderTarget: s.random.IntN(2) == 0,
		}
		drawn.uplink, drawn.operation.Site = s.Uplink(), s.Name
		if actions[drawn.operation.Fault.Action].IsDiskLoss {
			return []siteFault{drawn}
		}
		faults = append(faults, drawn)
	}
	slices.SortStableFunc(faults, func(left, right siteFault) int { return int(left.phase - right.phase) })
	return faults
}

func (s *site) resolveLeader(ctx context.Context, drawn *siteFault) {
	if !drawn.isLeaderTarget {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	if leader, err := s.WaitForLeader(ctx, 0); err == nil {
		drawn.robotIndex = slices.Index(s.robots.listNames(), leader.Name)
	}
}

// waitForTrigger returns the actual phase once the drawn position has been reached or passed.
func (s *site) waitForTrigger(ctx context.Context, drawn siteFault, update *workload.Update) updatePhase {
	waitContext, cancel := context.WithTimeout(ctx, maxTriggerDelay)
	defer cancel()
	var delay time.Duration
	var minProgress float64
	switch drawn.phase {
	case phaseEarlyDownload, phaseLateDownload:
		minProgress = (float64(drawn.phase-phaseEarlyDownload) + drawn.fraction) / 2
	case phasePlan, phaseInstall:
		delay = time.Duration(drawn.fraction * float64(60*time.Millisecond))
	}
	for {
		phase, progress := s.measurePhase(s.robots[drawn.robotIndex], update)
		hasReachedProgress := phase >= drawn.phase && progress >= minProgress
		if phase == phaseReady || hasReachedProgress || notify.Sleep(waitContext, phasePollInterval) != nil {
			break
		}
	}
	_ = notify.Sleep(waitContext, delay) // The injection checks ctx.
	phase, _ := s.measurePhase(s.robots[drawn.robotIndex], update)
	if phase == phaseReady {
		s.robots[drawn.robotIndex].observer.RecordStatus(ctx) // The fault must not revert what this shows.
	}
	return phase
}

// measurePhase also returns the payload of the update so far, as a fraction of its changed bytes.
func (s *site) measurePhase(robot *machine, update *workload.Update) (phase updatePhase, progress float64) {
	payload := s.CountPayload() - update.InitialPayload
	switch progress = float64(payload) / float64(update.ChangedBytes); {
	case robot.hasImage(update.Sequence.Load()):
		return phaseReady, progress
	case payload < planPayloadBytes:
		return phasePlan, progress
	case progress < 0.5:
		return phaseEarlyDownload, progress
	case progress < 1:
		return phaseLateDownload, progress
	default:
		return phaseInstall, progress
	}
}
