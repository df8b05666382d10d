package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// partServer serves content on real streams, as every part of every plan.
type partServer struct {
	content []byte
	// Credits below minEpoch are stale.
	minEpoch              atomic.Uint64
	checkCount, sentCount atomic.Int64
	// beforeSend and beforeLoad, unless nil, can delay or fail a segment and a part.
	beforeSend func(planID object.Digest) error
	beforeLoad func() error
	// endAccess ends the latest stream of a channel, as a revocation does.
	endAccess atomic.Pointer[context.CancelFunc]
}

func (s *partServer) RecordSent(planID object.Digest, _ protocol.SegmentSet) error {
	if s.beforeSend != nil {
		if err := s.beforeSend(planID); err != nil {
			return err
		}
	}
	s.sentCount.Add(1)
	return nil
}

func (s *partServer) newHandler() http.Handler { return s.newService(nil).NewHandler() }

func (s *partServer) newService(datagrams *datagram.Listener) *delivery.Service {
	return delivery.NewService(delivery.Config{
		Datagrams: datagrams,
		BeginRead: func(_ context.Context, epoch uint64) (delivery.SentLog, error) {
			if s.checkCount.Add(1); epoch < s.minEpoch.Load() {
				return nil, protocol.Errorf(protocol.CodeStaleEpoch, "stale")
			}
			return s, nil
		},
		OpenPart: func(context.Context, protocol.PartRequest) (delivery.Part, error) {
			if s.beforeLoad != nil {
				return delivery.NewBytesPart(s.content), s.beforeLoad()
			}
			return delivery.NewBytesPart(s.content), nil
		},
		WatchAccess: func(ctx context.Context, _ *http.Request) (context.Context, context.CancelFunc) {
			ctx, cancel := context.WithCancel(ctx)
			s.endAccess.Store(&cancel)
			return ctx, cancel
		},
		WaitForCPU: func(context.Context) error { return nil },
	})
}

func (s *partServer) buildCredit(plan string) Credit {
	descriptor := protocol.NewDescriptor(object.ComputeDigest([]byte(plan)), 0, s.content)
	return Credit{Descriptor: descriptor, SegmentCount: descriptor.SegmentCount()}
}

func discardSegment(int, []byte) error { return nil }

func TestCreditResumesWithoutRepeatingSegments(t *testing.T) {
	t.Parallel()
	var attemptCount, loadCount atomic.Int64
	server := &partServer{content: testenv.GenerateContent(1, 6*protocol.SegmentSize+1)}
	failOnce := func(counter *atomic.Int64, index int64) error {
		if counter.Add(1) == index {
			return protocol.Errorf(protocol.CodeOverloaded, "try again")
		}
		return nil
	}
	server.beforeSend = func(object.Digest) error { return failOnce(&attemptCount, 3) }
	server.beforeLoad = func() error { return failOnce(&loadCount, 1) }

	var actual []byte
	require.NoError(t, startClient(t, server.newHandler()).ReadCredit(t.Context(), server.buildCredit("plan"), func(_ int, data []byte) error {
		actual = append(actual, data...)
		return nil
	}))
	require.Equal(t, server.content, actual)
	require.EqualValues(t, 7, server.sentCount.Load())
}

func TestEveryCreditOfAnOpenStreamIsFenced(t *testing.T) {
	t.Parallel()
	server := &partServer{content: []byte("content")}
	client, credit := startClient(t, server.newHandler()), server.buildCredit("plan")
	require.NoError(t, client.ReadCredit(t.Context(), credit, discardSegment))

	server.minEpoch.Store(1)
	require.True(t, protocol.HasCode(client.ReadCredit(t.Context(), credit, discardSegment), protocol.CodeStaleEpoch))
	require.EqualValues(t, 1, server.sentCount.Load())

	credit.Epoch = 1
	require.NoError(t, client.ReadCredit(t.Context(), credit, discardSegment))
}

func TestUrgentCreditOvertakesRunningOne(t *testing.T) {
	t.Parallel()
	const segmentCount = 200
	server := &partServer{content: make([]byte, segmentCount*protocol.SegmentSize)}
	large, urgent := server.buildCredit("large"), server.buildCredit("urgent")
	large.Priority, urgent.SegmentCount = 1, 1

	var sentPlans []object.Digest
	hasStarted, isUrgentLoaded := make(chan struct{}), make(chan struct{})
	server.beforeLoad = func() error {
		if server.checkCount.Load() == 2 {
			close(isUrgentLoaded)
		}
		return nil
	}
	server.beforeSend = func(planID object.Digest) error {
		if sentPlans = append(sentPlans, planID); len(sentPlans) == 1 {
			close(hasStarted)
			<-isUrgentLoaded
		}
		if !slices.Contains(sentPlans, urgent.Descriptor.Plan) {
			time.Sleep(50 * time.Millisecond) // The uplink is slow.
		}
		return nil
	}

	client := startClient(t, server.newHandler())
	var group errgroup.Group
	group.Go(func() error { return client.ReadCredit(t.Context(), large, discardSegment) })
	<-hasStarted
	require.NoError(t, client.ReadCredit(t.Context(), urgent, discardSegment))
	require.NoError(t, group.Wait())
	require.EqualValues(t, segmentCount+1, server.sentCount.Load())
	require.Less(t, slices.Index(sentPlans, urgent.Descriptor.Plan), segmentCount/2)
}

func TestFailedReceiverWithdrawsItsCredit(t *testing.T) {
	t.Parallel()
	const segmentCount = 2000
	server, expected := &partServer{content: make([]byte, segmentCount*protocol.SegmentSize)}, errors.New("disk is full")
	server.beforeSend = func(object.Digest) error { time.Sleep(5 * time.Millisecond); return nil }
	client, credit := startClient(t, server.newHandler()), server.buildCredit("plan")
	require.ErrorIs(t, client.ReadCredit(t.Context(), credit, func(int, []byte) error { return expected }), expected)

	credit.SegmentCount = 1
	require.NoError(t, client.ReadCredit(t.Context(), credit, discardSegment))
	require.Less(t, server.sentCount.Load(), int64(segmentCount))
}

func TestWithdrawnCreditReceivesEverySentSegment(t *testing.T) {
	t.Parallel()
	server := &partServer{content: make([]byte, 2000*protocol.SegmentSize)}
	server.beforeSend = func(object.Digest) error { time.Sleep(5 * time.Millisecond); return nil }
	client, credit := startClient(t, server.newHandler()), server.buildCredit("plan")
	withdrawn, receivedCount := make(chan struct{}), 0
	credit.Withdrawn = withdrawn
	require.ErrorContains(t, client.ReadCredit(t.Context(), credit, func(int, []byte) error {
		if receivedCount++; receivedCount == 1 {
			close(withdrawn)
		}
		return nil
	}), "was withdrawn")
	require.EqualValues(t, server.sentCount.Load(), receivedCount)
}

func TestMoreCallersThanStreamCredits(t *testing.T) {
	t.Parallel()
	server := &partServer{content: []byte("content")}
	client := startClient(t, server.newHandler())
	var group sync.WaitGroup
	for range 4 * protocol.MaxStreamCredits {
		group.Go(func() { assert.NoError(t, client.ReadCredit(t.Context(), server.buildCredit("plan"), discardSegment)) })
	}
	group.Wait()
}

func TestInvalidCreditsAreRefused(t *testing.T) {
	t.Parallel()
	server := &partServer{content: []byte("content")}
	client := startClient(t, server.newHandler())
	for name, frame := range map[string]protocol.CreditFrame{
		"no part":        {SegmentCount: 1},
		"beyond the end": {Part: &protocol.PartRequest{}, FirstSegment: math.MaxUint32, SegmentCount: math.MaxUint32},
	} {
		body, output := io.Pipe()
		go func() { _ = protocol.WriteFrame(output, frame) }() // Do reports a failure.
		err := client.Do(t.Context(), protocol.StreamSegments.Path, func() io.Reader { return body }, func(input io.Reader) error {
			_, result, err := readSegment(bufio.NewReader(input))
			return errors.Join(err, result.err, output.Close())
		})
		require.True(t, protocol.HasCode(err, protocol.CodeInvalid), "%s: %v", name, err)
	}
}

func FuzzReadSegment(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, protocol.WriteFrame(&seed, protocol.SegmentFrame{ID: 1, Size: 1}))
	f.Add(append(seed.Bytes(), 'x'))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, result, err := readSegment(bufio.NewReader(bytes.NewReader(data))); err == nil {
			require.True(t, bytes.Contains(data, result.data))
		}
	})
}
