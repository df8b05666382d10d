package transfer

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// planTimeout bounds the wait for a peer that announces a plan and does not send it.
const planTimeout = 5 * time.Second

var (
	planRoute = protocol.NewRoute[object.Digest, protocol.Signed[protocol.Plan]]("transfer/plan", "")
	// itemsRoute responds with one frame for each item: a signed descriptor, or the bytes of a segment.
	itemsRoute = protocol.NewRoute[itemsRequest, protocol.Stream]("transfer/items", "")
)

type itemsRequest struct {
	Plan  object.Digest `cbor:"1,keyasint"`
	Items []item        `cbor:"2,keyasint"`
}

// Fetch returns the stored transfer of a plan, or adds the plan from a peer that holds it. It returns an
// error that wraps ErrNotFound if no live peer supplies the plan.
func (s *Store) Fetch(ctx context.Context, planID object.Digest) (*Transfer, error) {
	if s.FindTransfer(planID) == nil {
		s.fetchPlan(ctx, planID, s.listPlanHolders(planID))
	}
	if t := s.FindTransfer(planID); t != nil {
		return t, nil
	}
	return nil, cmp.Or(context.Cause(ctx), fmt.Errorf("%w: plan %s", ErrNotFound, planID))
}

func (s *Store) listPlanHolders(planID object.Digest) (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshMembersLocked()
	for _, member := range s.members {
		if member.findAnnouncement(planID) != nil {
			names = append(names, member.name)
		}
	}
	return names
}

// fetchPlan asks all holders at once, and adds the first valid response.
func (s *Store) fetchPlan(ctx context.Context, planID object.Digest, holders []string) {
	ctx, cancel := context.WithTimeout(ctx, planTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, holder := range holders {
		group.Go(func() {
			if err := s.fetchPlanFrom(ctx, planID, holder); err == nil {
				cancel()
			} else if ctx.Err() == nil {
				s.logger.Info("fetch plan from peer", "plan", planID, "peer", holder, "error", err)
			}
		})
	}
	group.Wait()
}

func (s *Store) fetchPlanFrom(ctx context.Context, planID object.Digest, holder string) error {
	signed, err := peer.Call(ctx, s.mesh, holder, planRoute, planID)
	if err != nil {
		return err
	}
	if plan, _ := signed.DecodeUnverified(); plan.ID != planID { // Add verifies the plan.
		return fmt.Errorf("expected plan %s, actual plan %s", planID, plan.ID)
	}
	_, err = s.Add(signed)
	return err
}

func (s *Store) servePlan(_ context.Context, planID object.Digest) (protocol.Signed[protocol.Plan], error) {
	if t := s.FindTransfer(planID); t != nil {
		return t.signedPlan, nil
	}
	return protocol.Signed[protocol.Plan]{}, protocol.Errorf(protocol.CodeNotFound, "%w: plan %s", ErrNotFound, planID)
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
	return data, isHeld
}

// receiveItems sends a request and stores each item as it arrives.
func (t *Transfer) receiveItems(ctx context.Context, pending *request) error {
	response, err := peer.OpenStream(ctx, t.store.mesh, pending.source, itemsRoute, itemsRequest{t.ID(), pending.items})
	if err != nil {
		return err
	}
	defer response.Close()
	input := bufio.NewReader(response)
	for _, key := range pending.items {
		if err := t.receiveItem(key, input); err != nil {
			return err
		}
		t.recordArrival(pending)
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
