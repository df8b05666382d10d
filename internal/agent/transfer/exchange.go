package transfer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/defect"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var (
	planRoute = protocol.NewRoute[object.Digest, planResponse]("transfer/plan", "")
	// itemsRoute responds with one frame for each item: a signed descriptor, or the bytes of a segment.
	itemsRoute = protocol.NewRoute[itemsRequest, protocol.Stream]("transfer/items", "")
)

// planResponse has the first descriptors, so that the next request can be for segments.
type planResponse struct {
	Plan        protocol.Signed[protocol.Plan]         `cbor:"1,keyasint"`
	Descriptors []protocol.Signed[protocol.Descriptor] `cbor:"2,keyasint,omitempty"`
	// Parts has the content of a plan of at most protocol.MaxInlineBytes, which then needs no other connection.
	Parts [][]byte `cbor:"3,keyasint,omitempty"`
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

// fetchPlan adds a plan from one of the members that announce it. Concurrent calls for one plan share their requests,
// because each may cost a handshake.
func (s *Store) fetchPlan(ctx context.Context, planID object.Digest) {
	result := s.planFetches.DoChan(planID.Hex(), func() (any, error) {
		s.requestPlan(context.WithoutCancel(ctx), planID)
		return struct{}{}, nil
	})
	select {
	case <-result:
	case <-ctx.Done():
	}
}

// requestPlan asks each holder at most once, the origin first.
func (s *Store) requestPlan(ctx context.Context, planID object.Digest) {
	wasAsked := map[string]bool{}
	listSources := func(object.Digest) (sources []peer.Source) {
		for _, member := range s.members {
			if entry := member.findAnnouncement(planID); entry != nil && !wasAsked[member.Name] {
				sources = append(sources, peer.Source{Member: &member.Member, IsFallback: entry.Origin != member.Name})
			}
		}
		return sources
	}

	peer.Fetch(ctx, s.mesh, peer.Demand[object.Digest]{
		Mutex: &s.mutex, ListSources: listSources,
		ListMissing: func() iter.Seq2[object.Digest, int64] {
			if s.refreshMembersLocked(); s.transfers[planID] != nil || len(listSources(planID)) == 0 {
				return nil
			}
			return maps.All(map[object.Digest]int64{planID: 0})
		},
		Receive: func(ctx context.Context, request *peer.Request[object.Digest]) error {
			// A plan may arrive before the key that verifies it, or be obsolete, so a failure is not the source's fault.
			if err := s.receivePlan(ctx, planID, request); err != nil {
				s.logger.Info("fetch plan from peer", "plan", planID, "peer", request.Source, "error", err)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			wasAsked[request.Source] = true
			return nil
		},
	})
}

func (s *Store) receivePlan(ctx context.Context, planID object.Digest, request *peer.Request[object.Digest]) error {
	input, err := request.Open(ctx, planRoute.Path, planID)
	if err != nil {
		return err
	}
	defer input.Close()
	var response planResponse
	if err := protocol.ReadMessage(input, &response); err != nil {
		return err
	}
	if plan, _ := response.Plan.DecodeUnverified(); plan.ID != planID { // Add verifies the plan.
		return fmt.Errorf("expected plan %s, actual plan %s", planID, plan.ID)
	}

	added, err := s.Add(response.Plan)
	if err != nil {
		return err
	}
	return added.PutParts(response.Descriptors, response.Parts)
}

func (s *Store) servePlan(_ context.Context, planID object.Digest) (response planResponse, err error) {
	t := s.FindTransfer(planID)
	if t == nil {
		return response, protocol.Errorf(protocol.CodeNotFound, "%w: plan %s", ErrNotFound, planID)
	}

	response.Plan = t.getSignedPlan()
	progress := t.Progress()
	for index, size := 0, 0; ; index++ {
		described, err := t.findPart(index)
		if _, isCurrent := t.readItem(item{Part: index, Segment: descriptorSegment}, nil); err != nil || !isCurrent {
			break
		}
		if size += len(described.signed.Payload); size > protocol.SegmentSize/8 {
			break
		}
		response.Descriptors = append(response.Descriptors, described.signed)
		if progress.IsComplete && progress.LocalBytes <= protocol.MaxInlineBytes {
			response.Parts = append(response.Parts, t.readPart(described))
		}
	}
	return response, nil
}

// readPart returns the valid segments of a part, which a receiver ignores unless they are all.
func (t *Transfer) readPart(described *describedPart) (content []byte) {
	buffer := make([]byte, protocol.SegmentSize)
	for index := range described.layout.SegmentCount() {
		data, _ := t.readSegment(described, index, buffer)
		content = append(content, data...)
	}
	return content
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
	return t.readSegment(described, key.Segment, buffer)
}

func (t *Transfer) readSegment(described *describedPart, index int, buffer []byte) (data []byte, isHeld bool) {
	data, isHeld = t.store.readPresentSegment(described.part, index, buffer)
	t.servedBytes.Add(int64(len(data)))
	if defect.IsEnabled(defect.CorruptResponses) {
		clear(data)
	}
	return data, isHeld
}

// receiveItems sends a request and stores each item as it arrives.
func (t *Transfer) receiveItems(ctx context.Context, request *peer.Request[item]) error {
	if !t.hasSpace() {
		return nil
	}
	response, err := request.Open(ctx, itemsRoute.Path, itemsRequest{t.ID(), request.Keys})
	if err != nil {
		return err
	}
	defer response.Close()

	input := bufio.NewReader(response)
	for _, key := range request.Keys {
		switch err := t.receiveItem(key, input); {
		case errors.Is(err, errWrite):
			t.store.logger.Warn("replicate transfer", "error", err)
			return nil
		case err != nil:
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
