package peer

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const largeSiteMemberCount = 249

// offlineMesh is a Mesh whose members and subscribers have no connections. It must be used within a synctest bubble.
type offlineMesh struct {
	*Mesh
	targets map[string]*subscriber
}

func formatMemberName(index int) string { return fmt.Sprintf("robot-%03d", index) }

// newOfflineMesh returns an idle follower that is no successor and no watcher. Member 0 leads, and the next ones are the successors.
func newOfflineMesh(t *testing.T) offlineMesh {
	m := offlineMesh{&Mesh{
		logger: slog.New(slog.DiscardHandler), members: map[string]*liveMember{}, signals: map[string]*topicSignal{},
		states: map[string][]byte{}, subscribers: map[*subscriber]bool{}, watchers: map[string]bool{},
	}, map[string]*subscriber{}}
	for index := range largeSiteMemberCount {
		member := &liveMember{Member: Member{Name: formatMemberName(index)}}
		member.detector = failureDetector{lock: &m.mutex, setSuspect: func(bool) {}, reportFailure: func() { go m.removeMember(member, errHeartbeatTimeout) }}
		m.addMember(member)
		m.applyUpdate(member, update{Timeout: maxTimeout, IsLeader: index == 0, IsUnwatched: index == 0, IsNoSuccessor: index > SuccessorCount})
		t.Cleanup(func() { member.detector.timer.Stop() })

		target := &subscriber{name: member.Name, wake: make(chan struct{}, 1), sentStates: map[string][]byte{}, canProbeLeader: true}
		m.subscribers[target], m.targets[member.Name] = true, target
	}
	time.Sleep(activePeriod)
	return m
}

// takeWakeups returns the sorted names of the subscribers that are due an update at once.
func (m offlineMesh) takeWakeups() (names []string) {
	synctest.Wait()
	for name, target := range m.targets {
		select {
		case <-target.wake:
			names = append(names, name)
		default:
		}
	}
	slices.Sort(names)
	return names
}

func (m offlineMesh) removeLeader() {
	leader := m.findMember(formatMemberName(0))
	leader.detector.timer.Stop()
	delete(m.subscribers, m.targets[leader.Name])
	m.removeMember(leader, errHeartbeatTimeout)
}

func TestIdleFollowerOfALargeSiteTellsOnlyTheLeaderOfAChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newOfflineMesh(t)
		m.SetState("topic", []byte{1})
		require.Equal(t, []string{formatMemberName(0)}, m.takeWakeups())
	})
}

func TestFollowerOfALargeSiteProbesAllMembersOnlyIfNoSuccessorTakesOver(t *testing.T) {
	t.Parallel()
	for _, hasNewLeader := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := newOfflineMesh(t)
			m.removeLeader()
			m.SetState("topic", []byte{1})
			require.Len(t, m.takeWakeups(), SuccessorCount)

			if hasNewLeader {
				m.applyUpdate(m.findMember(formatMemberName(1)), update{Timeout: maxTimeout, IsLeader: true})
			}
			time.Sleep(successionTimeout + 3*probeTimeout)
			synctest.Wait()
			if hasNewLeader {
				require.Len(t, m.Members(), largeSiteMemberCount-SuccessorCount, "only the silent successors have left")
			} else {
				require.Empty(t, m.Members())
			}
		})
	}
}

func TestRobotThatBecomesASuccessorDuringAnElectionExchangesUpdatesWithAllMembers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newOfflineMesh(t)
		m.removeLeader()
		m.SetSuccessor(true)
		require.Len(t, m.takeWakeups(), largeSiteMemberCount-1)
		next, _ := m.buildUpdate(m.targets[formatMemberName(200)], 0)
		require.True(t, next.NeedsReply)

		m.SetState("topic", []byte{1})
		require.Len(t, m.takeWakeups(), largeSiteMemberCount-1)
	})
}

func TestFollowerOfALargeSiteRemovesADepartedMemberOnlyIfItsOwnProbeFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		leader, follower := newOfflineMesh(t), newOfflineMesh(t)
		failed, reachable := formatMemberName(100), formatMemberName(101)
		leader.SetLeader(true)
		for _, name := range []string{failed, reachable} {
			leader.findMember(name).detector.timer.Stop()
			leader.removeMember(leader.findMember(name), errHeartbeatTimeout)
		}
		next, _ := leader.buildUpdate(leader.targets[formatMemberName(200)], 0)
		next.Timeout = maxTimeout

		follower.applyUpdate(follower.findMember(formatMemberName(0)), next)
		require.Equal(t, []string{failed, reachable}, follower.takeWakeups())
		follower.applyUpdate(follower.findMember(reachable), update{Timeout: maxTimeout})
		time.Sleep(3 * probeTimeout)
		synctest.Wait()
		require.Nil(t, follower.findMember(failed))
		require.Len(t, follower.Members(), largeSiteMemberCount-1)
	})
}

func TestLargeSiteCombinesTheSignalsOfFollowersAndDelaysNoneOfTheLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newOfflineMesh(t)
		publishState := func(index int) <-chan struct{} {
			changed := m.Changed("topic")
			m.applyUpdate(m.findMember(formatMemberName(index)), update{
				Timeout: maxTimeout, IsLeader: index == 0, IsLazy: true, States: map[string][]byte{"topic": {1}},
			})
			return changed
		}
		measureDelay := func(changed <-chan struct{}) time.Duration {
			startTime := time.Now()
			<-changed
			return time.Since(startTime)
		}

		require.Zero(t, measureDelay(publishState(100)))
		require.Equal(t, largeSiteMemberCount*lazySignalSpacing, measureDelay(publishState(101)))
		postponed := publishState(102)
		require.Zero(t, measureDelay(publishState(0)))
		require.Zero(t, measureDelay(postponed))
	})
}

func TestIdleUpdateRateOfTheLeaderIsBounded(t *testing.T) {
	t.Parallel()
	for siteSize := 2; siteSize <= maxCandidateCount; siteSize++ {
		require.LessOrEqual(t, float64(siteSize-1)/selectHeartbeat(siteSize, false, true).interval.Seconds(), 25.0, "%d robots", siteSize)
	}
}

func TestNoHeartbeatIntervalMakesALiveMemberSuspect(t *testing.T) {
	t.Parallel()
	const maxRelease3Timeout = 2 * time.Minute
	for siteSize := 2; siteSize <= maxCandidateCount; siteSize++ {
		rate := selectHeartbeat(siteSize, false, false)
		require.Greater(t, extendTimeout(rate.timeout, 0)*suspectStepCount/stepCount, rate.interval, "%d robots", siteSize)
	}
	synctest.Test(t, func(t *testing.T) {
		m := newOfflineMesh(t)
		target := m.targets[formatMemberName(100)]
		target.canProbeLeader = false
		next, interval := m.buildUpdate(target, 0)
		require.Greater(t, min(next.Timeout, maxRelease3Timeout)*suspectStepCount/stepCount, interval)
	})
}

func TestChangedReportsTheStartAndTheEndOfASuspicion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newOfflineMesh(t)
		member := m.findMember(formatMemberName(largeSiteMemberCount - 1))
		for _, step := range []struct{ isSuspect, expectsSignal bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
			changed := m.Changed("topic")
			m.mutex.Lock()
			m.setSuspectLocked(member, step.isSuspect)
			m.mutex.Unlock()
			select {
			case <-changed:
				require.True(t, step.expectsSignal, "%+v", step)
			case <-time.After(time.Second):
				require.False(t, step.expectsSignal, "%+v", step)
			}
		}
	})
}

func TestReplyIsPendingUntilTheMemberSendsAnUpdate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newOfflineMesh(t)
		m.RequestReplies()
		require.Len(t, m.takeWakeups(), largeSiteMemberCount)
		next, _ := m.buildUpdate(m.targets[formatMemberName(100)], 0)
		require.True(t, next.NeedsReply)

		changed := m.Changed("topic")
		m.applyUpdate(m.findMember(formatMemberName(100)), update{Timeout: maxTimeout})
		<-changed
		time.Sleep(3 * probeTimeout)
		members := m.Members()
		require.Len(t, members, largeSiteMemberCount, "no timeout is shortened")
		for index, member := range members {
			require.Equal(t, index != 100, member.IsReplyPending, member.Name)
		}
	})
}

func TestFollowerSendsItsStateToTheMemberThatTheLeaderNames(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		leader, follower := newOfflineMesh(t), newOfflineMesh(t)
		sender, receiver := formatMemberName(100), formatMemberName(200)
		leader.RequestStateDelivery(sender, receiver)
		require.Equal(t, []string{sender}, leader.takeWakeups())

		next, _ := leader.buildUpdate(leader.targets[sender], 0)
		next.Timeout, next.IsLeader = maxTimeout, true
		follower.applyUpdate(follower.findMember(formatMemberName(0)), next)
		require.Equal(t, []string{receiver}, follower.takeWakeups())
	})
}
