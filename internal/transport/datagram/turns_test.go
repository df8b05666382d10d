package datagram

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

// newManualTurnQueue returns a queue that only the caller's updateLimit regulates.
func newManualTurnQueue(limit float64) *turnQueue {
	return &turnQueue{minLimit: limit, limit: limit, isRegulating: true}
}

func TestTurnLimitFollowsTheNodesCapacity(t *testing.T) {
	t.Parallel()
	queue := newManualTurnQueue(minTurnsPerCore)
	for range 3000 {
		queue.requestTurn(nil, 0)
	}
	for _, capacity := range []int{400, 200, 10, 300} {
		for step := range 1000 {
			queue.updateLimit(queue.runningCount > capacity)
			if step > 500 {
				require.InEpsilon(t, max(capacity, minTurnsPerCore), queue.runningCount, 0.1, "step %d", step)
			}
			queue.endTurn()
			queue.requestTurn(nil, 0)
		}
	}
}

func TestNewTransfersPrecedeLongOnesAndNeitherStarves(t *testing.T) {
	t.Parallel()
	now, queue := time.Hour, newManualTurnQueue(0)
	spendQuantum := func(age time.Duration) *Channel {
		return &Channel{quantum: quantum{startTime: now - age, contentTime: now}}
	}
	overdue, slowLink, fastLink := spendQuantum(2*newTransferAdvance), spendQuantum(8*time.Second), spendQuantum(2*time.Second)
	first, resumed := &Channel{}, &Channel{quantum: quantum{startTime: now - time.Minute, contentTime: now - time.Minute}}
	for index, channel := range []*Channel{fastLink, slowLink, first, resumed, overdue} {
		require.False(t, queue.requestTurn(channel, channel.quantum.selectRank(now+time.Duration(index))))
	}
	queue.limit = 5
	actual, _ := queue.updateLimit(false)
	require.True(t, slices.Equal([]*Channel{overdue, first, resumed, slowLink, fastLink}, actual))
	require.Equal(t, firstQuantumBytes, resumed.quantum.remainingBytes)
}

func TestChannelsShareOneTurnAndASilentClientDoesNotHoldIt(t *testing.T) {
	t.Parallel()
	listener, err := Listen(t.Context(), "127.0.0.1:0", func() error { time.Sleep(2 * regulationInterval); return nil })
	require.NoError(t, err)
	defer listener.Close()
	listener.turns.minLimit, listener.turns.limit = 1, 1

	const messageCount = 4
	var clients []*Client
	for id := range uint32(4) {
		keys := testKeys
		keys.channelID = id
		channel, err := listener.OpenChannel(t.Context(), ChannelConfig{
			Keys: keys, Local: loopback, Remote: loopback, Path: Path{MTU: maxMTU, RoundTrip: time.Millisecond}, CountIPBytes: func(int) {},
		})
		require.NoError(t, err)
		for range messageCount {
			require.NoError(t, channel.SendMessage(nil, segmentContent[:segmentSize], 0))
		}
		socket, err := net.DialUDP("udp", nil, listener.workers[0].socket.LocalAddr().(*net.UDPAddr))
		require.NoError(t, err)
		defer socket.Close()
		if id == 0 { // The only report of this client starts the first turn.
			channel.handleDatagram(sealReport(keys.reports, 0, appendReport(nil, report{})), socket.LocalAddr().(*net.UDPAddr).AddrPort(), listener.workers[0])
			continue
		}
		client, err := NewClient(socket, ClientConfig{Keys: keys, RoundTrip: time.Millisecond})
		require.NoError(t, err)
		defer client.Close(io.EOF)
		defer client.BeginWait()()
		clients = append(clients, client)
	}
	for _, client := range clients {
		for range messageCount {
			require.Equal(t, segmentContent[:segmentSize], <-client.GetMessages())
		}
	}
}

func TestClientLearnsWhetherItsPathHasClosedTheChannel(t *testing.T) {
	t.Parallel()
	for cause, expected := range map[error]error{io.EOF: ErrClosedByNode, errBlackHole: errPathFailed} {
		channel, address := openTestChannel(t, "127.0.0.1:0", loopback)
		socket, err := net.DialUDP("udp", nil, address)
		require.NoError(t, err)
		client, err := NewClient(socket, ClientConfig{Keys: testKeys, RoundTrip: time.Millisecond})
		require.NoError(t, err)
		client.BeginWait()
		require.NoError(t, channel.SendMessage(nil, []byte{1}, 0))
		<-client.GetMessages()

		channel.mutex.Lock()
		channel.reportTime += time.Hour // A delay of this test must not make the client seem absent.
		channel.Close(cause)
		channel.mutex.Unlock()
		<-client.GetLifetime().Done()
		require.Equal(t, expected, context.Cause(client.GetLifetime()))
	}
}

// startEndlessTransfer returns a function that continues it. The node wakes only at multiples of wakeInterval.
func startEndlessTransfer(t *testing.T, simulated *simulation) (run func(duration, wakeInterval time.Duration)) {
	transfer := &simulatedTransfer{size: 1 << 30, segmentCount: 1 << 30 / segmentSize}
	transfer.isReceived = make([]bool, transfer.segmentCount)
	return func(duration, wakeInterval time.Duration) {
		for endTime := simulated.now + duration; simulated.now < endTime; {
			simulated.issueCredits(transfer)
			simulated.queueSegments(transfer)
			if wakeTime := simulated.wakeTime; wakeTime != never {
				simulated.wakeTime = (wakeTime + wakeInterval - 1).Truncate(wakeInterval)
				simulated.sender.recordDelay(simulated.wakeTime - wakeTime)
			}
			simulated.runEvent(simulated.now + 10*time.Millisecond)
			simulated.takeSegments(transfer)
			require.NoError(t, simulated.err)
		}
	}
}

func TestOnlyALateNodeMarksItsPacketsAsLimited(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		conditions   link.Conditions
		wakeInterval time.Duration
	}{
		"late node":          {newConditions(2, 400, 0, 400), 450 * time.Millisecond},
		"policed to 16 kbit": {newConditions(0.016, 600, 0, 0, withPolicer(32_000)), 1},
		"policed to 0.5":     {newConditions(0.5, 600, 0, 0, withPolicer(32_000)), 1},
		"shaped to 0.25":     {newConditions(0.25, 600, 1, 2000), 1},
		"30% loss":           {newConditions(5, 600, 30, 600), 1},
		"50% loss":           {newConditions(5, 600, 50, 600), 1},
	} {
		simulated := newSimulation(test.conditions, 1)
		startEndlessTransfer(t, simulated)(time.Minute, test.wakeInterval)
		limitedFraction := float64(simulated.down.nodeLimitedBytes) / float64(simulated.down.byteCount)
		require.InDelta(t, map[bool]float64{true: 1}[test.wakeInterval > 1], limitedFraction, 0.2, name)
	}
}

func TestLateNodeKeepsItsEstimateOfTheLink(t *testing.T) {
	t.Parallel()
	conditions := newConditions(5, 600, 0, 2000)
	simulated := newSimulation(conditions, 1)
	requireTransfer(t, simulated, 5e6, conditions)
	startEndlessTransfer(t, simulated)(20*time.Second, 200*time.Millisecond)
	require.InEpsilon(t, 5e6/8, simulated.sender.controller.GetStatus().Capacity, 0.1)
}

func TestWaitingForATurnCostsFewBytesAndNoRate(t *testing.T) {
	t.Parallel()
	conditions := newConditions(5, 600, 0, 2000)
	simulated := newSimulation(conditions, 1)
	run := startEndlessTransfer(t, simulated)
	run(10*time.Second, 1)
	simulated.sender.enterQueue(simulated.now)
	run(3*time.Second, 1)

	initialBytes := simulated.down.byteCount + simulated.up.byteCount
	for range 300 {
		run(100*time.Millisecond, 1)
		require.Less(t, simulated.readReceiverClock(), simulated.receiver.getSilenceStart(), "the client would test its path")
	}
	require.Less(t, simulated.down.byteCount+simulated.up.byteCount-initialBytes, 30*100)

	initialBytes = simulated.down.byteCount
	simulated.sender.leaveQueue(simulated.now)
	simulated.wakeTime = simulated.now
	run(2*time.Second, 1)
	require.InEpsilon(t, 2*5e6/8, simulated.down.byteCount-initialBytes, 0.1)
}

func TestPortInUseIsNotShared(t *testing.T) {
	t.Parallel()
	sockets, err := openSockets(t.Context(), "127.0.0.1:0", 4)
	require.NoError(t, err)
	require.Len(t, sockets, 4)
	for _, socket := range sockets {
		defer socket.Close()
		require.Equal(t, sockets[0].LocalAddr(), socket.LocalAddr())
	}
	_, err = openSockets(t.Context(), sockets[0].LocalAddr().String(), 4)
	require.ErrorContains(t, err, "address already in use")
}
