package cluster

import (
	"context"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

func TestNewestNodeWithoutRaftDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	for name, breakRaft := range map[string]func(*testing.T, *Config){
		"port is in use": func(t *testing.T, config *Config) {
			listener, err := net.Listen("tcp", config.ListenAddress)
			require.NoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
		},
		"connections fail": func(t *testing.T, config *Config) { config.TLS = startTestCluster(t, 1).configs[0].TLS },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			c.execute(0, clientv3.OpPut("key", "value"))
			c.stopMembers(2, 1, 0)
			breakRaft(t, &c.configs[0])

			c.launchMember(0)
			require.NoError(t, c.startMembers(testTimeout, 1, 2))
			require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
		})
	}
}

func TestFormerPairMemberThatCannotJoinDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	c.waitForPair()
	c.stopMembers(1, 0)
	rollBack := c.saveDisk(0)
	for index := range c.configs {
		c.configs[index].exclusionDelay = time.Hour
	}

	c.configs[1].Transport = refusingTransport{path: admitLearner.Path}
	c.launchMember(2)
	c.launchMember(1)
	require.NoError(t, c.startMembers(testTimeout, 0))
	c.execute(0, clientv3.OpPut("key", "value"))

	// Both disks of the former pair lack the write.
	c.stopAll()
	rollBack()
	c.configs[1].Transport = &http.Transport{}
	require.ErrorIs(t, c.startMembers(refusalTimeout, 0, 1), context.DeadlineExceeded)
	c.startStopped()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))
}

type refusingTransport struct{ path string }

func (r refusingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == r.path {
		return nil, net.ErrClosed
	}
	return http.DefaultTransport.RoundTrip(request)
}

// fenceSlowMember returns the stopped member a, after it has won a tie as the only node with a slow disk.
func (c *testCluster) fenceSlowMember() *Member {
	slow, err := NewMember(c.configs[0])
	require.NoError(c.t, err)
	fence := fenceRequest{Lineage: slow.readOwnLineage(), Generation: 100 * generationStep}
	own, err := slow.fenceMember(c.t.Context(), fence)
	require.NoError(c.t, err)
	own.SaveDuration = time.Minute
	states := []memberState{own}
	for _, config := range c.configs[1:] {
		states = append(states, memberState{Node: config.Self, Position: own.Position, SaveDuration: time.Millisecond})
	}
	require.ErrorIs(c.t, slow.startGeneration(slow.getRecoveryRule(), states, fence), errSlowDisk)
	return slow
}

func TestSlowDiskDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopMembers(2, 1, 0)
	c.configs[1].Directory = t.TempDir() // Member b gets the same log.
	require.NoError(t, os.CopyFS(c.configs[1].Directory, os.DirFS(c.configs[0].Directory)))

	c.serveRoutes(0, c.fenceSlowMember()) // It reports, but takes no further step.
	require.NoError(t, c.startMembers(testTimeout, 1, 2))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
}

func TestHandedOverLogToleratesARolledBackDisk(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	c.waitForPair()
	c.stopAll()
	withheld := c.fenceSlowMember().getLocalState()

	assert.ErrorIs(t, c.startMembers(refusalTimeout, 0, 1), context.DeadlineExceeded, "the pair has ended")
	log, err := raftlog.Directory(c.configs[0].Directory).ReadLog()
	require.NoError(t, err)
	older := memberState{Position: log.Position}
	older.Position.Index--
	assert.ErrorContains(t, recoveryRule{}.checkRevision([]memberState{withheld, older}, raftlog.Log{Position: older.Position}), "waiting for node a")
}

func TestEndedPairDoesNotExcludeTheThirdNode(t *testing.T) {
	t.Parallel()
	var states []memberState
	for _, name := range []string{"a", "b", "c"} {
		state := memberState{}
		if state.Node.Name = name; name != "c" {
			(&witness{establishedGeneration: 1, pairNames: []string{"a", "b"}}).addToState(&state)
		}
		states = append(states, state)
	}
	require.Len(t, omitExcludedNode(states), 2)

	states[0].IsPairEnded = true
	require.Len(t, omitExcludedNode(states), 3, "node a refuses every fence for a pair")
}

func TestWitnessesFormAPairAfterAHandover(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.waitUntilEqual()
	c.stopMembers(2)
	pair := c.members[:2]
	for _, member := range pair {
		member.stop()
		member.background.Wait()
	}
	var starter *Member
	require.Eventually(t, func() bool {
		for _, starter = range pair {
			states := starter.queryStatesUntil(t.Context(), func([]memberState) bool { return false })
			if len(states) == 2 && starter.fenceAndStart(t.Context(), starter.getRecoveryRule(), states) == nil {
				return true
			}
		}
		return false
	}, testTimeout, stepInterval)

	// Node c has answered once, which allows the handover, and fails again.
	starter.abandonGeneration(starter.instance.Load())
	require.True(t, starter.directory.IsPairEnded())
	starter.mutex.Lock()
	starter.logExpiryTime = time.Now()
	starter.mutex.Unlock()
	for _, member := range pair {
		member.startBackgroundTasks(t.Context())
	}
	c.waitForPair()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))
}
