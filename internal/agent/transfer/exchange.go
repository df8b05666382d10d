package transfer

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/defect"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// On an idle LAN, another holder is asked for a plan after planDelay, and none after planTimeout.
const planDelay, planTimeout = 500 * time.Millisecond, 5 * time.Second

var (
	planRoute = protocol.NewRoute[object.Digest, planResponse]("transfer/plan", "")
	// itemsRoute responds with one frame for each item: a signed descriptor, or the bytes of a segment.
	itemsRoute = protocol.NewRoute[itemsRequest, protocol.Stream]("transfer/items", "")
)

// planResponse has the first descriptors, so that the next request can be for segments.
type planResponse struct {
	Plan        protocol.Signed[protocol.Plan]         `cbor:"1,keyasint"`
	Descriptors []protocol.Signed[protocol.Descriptor] `cbor:"2,keyasint,omitempty"`
}

type itemsRequest struct {
	Plan  object.Digest `cbor:"1,keyasint"`
	Items []item        `cbor:"2,keyasint"`
}

// Fetch returns the stored transfer of a plan, or adds the plan from a peer that holds it. It returns an
// error that wraps ErrNotFound if no live peer supplies the plan.
func (s *Store) Fetch(ctx context.Context, planID object.Digest) (*Transfer, error) {
	if s.FindTransfer(planID) == nil {
		s.fetchPlan(ctx, planID)
	}
	if t := s.FindTransfer(planID); t != nil {
		return t, nil
	}
	return nil, cmp.Or(context.Cause(ctx), fmt.Errorf("%w: plan %s", ErrNotFound, planID))
}

// listPlanHolders returns the members that announce a plan, its origin first.
func (s *Store) listPlanHolders(planID object.Digest) (holders []peer.Member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshMembersLocked()
	for _, member := range s.members {
		if entry := member.findAnnouncement(planID); entry != nil && entry.Origin == member.Name {
			holders = slices.Insert(holders, 0, member.Member)
		} else if entry != nil {
			holders = append(holders, member.Member)
		}
	}
	return holders
}

// fetchPlan asks one holder after another, without waiting long for any, and adds the first valid response.
// Concurrent calls for one plan share their requests, because each may cost a handshake.
func (s *Store) fetchPlan(ctx context.Context, planID object.Digest) {
	result := s.planFetches.DoChan(planID.Hex(), func() (any, error) {
		s.requestPlan(context.WithoutCancel(ctx), planID, s.listPlanHolders(planID))
		return struct{}{}, nil
	})
	select {
	case <-result:
	case <-ctx.Done():
	}
}

func (s *Store) requestPlan(ctx context.Context, planID object.Digest, holders []peer.Member) {
	if len(holders) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holders[0].ExtendTimeout(planTimeout))
	defer cancel()

	var group sync.WaitGroup
	defer group.Wait()
	for _, holder := range holders {
		waitContext, endWait := context.WithTimeout(ctx, holder.ExtendTimeout(planDelay))
		group.Go(func() {
			defer endWait()
			if err := s.fetchPlanFrom(ctx, planID, holder.Name); err == nil {
				cancel()
			} else if ctx.Err() == nil {
				s.logger.Info("fetch plan from peer", "plan", planID, "peer", holder.Name, "error", err)
			}
		})
		if <-waitContext.Done(); ctx.Err() != nil {
			return
		}
	}
}

func (s *Store) fetchPlanFrom(ctx context.Context, planID object.Digest, holder string) error {
	response, err := peer.Call(ctx, s.mesh, holder, planRoute, planID)
	if err != nil {
		return err
	}
	if plan, _ := response.Plan.DecodeUnverified(); plan.ID != planID { // Add verifies the plan.
		return fmt.Errorf("expected plan %s, actual plan %s", planID, plan.ID)
	}

	added, err := s.Add(response.Plan)
	for index := 0; index < len(response.Descriptors) && err == nil; index++ {
		err = added.PutDescriptor(index, response.Descriptors[index])
	}
	return err
}

func (s *Store) servePlan(_ context.Context, planID object.Digest) (response planResponse, err error) {
	t := s.FindTransfer(planID)
	if t == nil {
		return response, protocol.Errorf(protocol.CodeNotFound, "%w: plan %s", ErrNotFound, planID)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	response.Plan = t.signedPlan
	for index, size := 0, 0; t.parts[index] != nil; index++ {
		if size += len(t.parts[index].signed.Payload); size > protocol.SegmentSize/8 {
			break
		}
		response.Descriptors = append(response.Descriptors, t.parts[index].signed)
	}
	return response, nil
}

func (s *Store) serveItems(_ context.Context, request itemsRequest, output *protocol.ResponseStream) error {
	t := s.FindTransfer(request.Plan)
	if t == nil {
		return protocol.Errorf(protocol.CodeNotFound, "%w: plan %s", ErrNotFound, request.Plan)
	}
	buffer := make([]byte, protocol.SegmentSize)
	for _, key := range request.Items {
		message, isHeld := t.readItem(key, buffer)
		if !isHeld {
			return protocol.Errorf(protocol.CodeNotFound, "segment %d of part %d of plan %s is not stored", key.Segment, key.Part, t.ID())
		}
		if err := output.SendFrame(message); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transfer) readItem(key item, buffer []byte) (message any, isHeld bool) {
	t.store.mutex.Lock()
	described, isHeld := t.parts[key.Part], t.hasItemLocked(key)
	t.store.mutex.Unlock()
	switch {
	case !isHeld:
		return nil, false
	case key.Segment == descriptorSegment:
		return described.signed, true
	}
	data, isHeld := t.store.readPresentSegment(described.part, key.Segment, buffer)
	t.servedBytes.Add(int64(len(data)))
	if defect.IsEnabled(defect.CorruptResponses) {
		clear(data)
	}
	return data, isHeld
}

// receiveItems sends a request and stores each item as it arrives.
func (t *Transfer) receiveItems(ctx context.Context, pending *request) error {
	response, err := peer.OpenStream(ctx, t.store.mesh, pending.source, itemsRoute, itemsRequest{t.ID(), pending.items})
	if err != nil {
		return err
	}
	defer response.Close()
	input := bufio.NewReader(countingReader{response, &pending.receivedBytes})
	for _, key := range pending.items {
		if err := t.receiveItem(key, input); err != nil {
			return err
		}
	}
	_, _ = input.ReadByte() // Reading the end of the response makes the connection reusable.
	return nil
}

func (t *Transfer) receiveItem(key item, input *bufio.Reader) error {
	if key.Segment == descriptorSegment {
		var signed protocol.Signed[protocol.Descriptor]
		if err := protocol.ReadFrame(input, &signed); err != nil {
			return err
		}
		return t.PutDescriptor(key.Part, signed)
	}
	var data []byte
	if err := protocol.ReadFrame(input, &data); err != nil {
		return err
	}
	return t.PutSegment(key.Part, key.Segment, data)
}

type countingReader struct {
	io.Reader
	byteCount *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.byteCount.Add(int64(count))
	return count, err
}
