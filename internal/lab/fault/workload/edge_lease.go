package workload

import (
	"bufio"
	"context"
	"io"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// requestSegment sends one credit with the epoch of request to a drawn edge. The checker treats a segment like a plan.
func (w *worker) requestSegment(ctx context.Context, request protocol.PlanRequest) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	endpoint := w.EdgeEndpoints[w.random.IntN(len(w.EdgeEndpoints))]
	return w.recordCall(history.Operation{Kind: history.KindRequestPlan, Site: leaseSite, Sequence: request.Epoch, Node: endpoint}, func(*history.Operation) error {
		input, output := io.Pipe() // The end of the request would end the stream.
		context.AfterFunc(ctx, func() { output.CloseWithError(context.Cause(ctx)) })
		// A robot without repository patterns may read any object as a part, and nothing deletes an anchor's manifest.
		credit := protocol.CreditFrame{ID: 1, Part: &protocol.PartRequest{Epoch: request.Epoch, Part: request.Manifest}, SegmentCount: 1}
		go func() { _ = protocol.WriteFrame(output, credit) }() // Post reports the failure.
		body, err := protocol.Post(ctx, w.Registry, endpoint+protocol.StreamSegments.Path, input)
		if err != nil {
			return err
		}
		defer body.Close()

		var frame protocol.SegmentFrame
		if err := protocol.ReadFrame(bufio.NewReader(body), &frame); err != nil || frame.Error == nil {
			return err
		}
		return frame.Error
	})
}

// acquireLeaseAndSegment returns the first failure, or the request of the segment.
func (w *worker) acquireLeaseAndSegment(ctx context.Context, request protocol.PlanRequest) history.Operation {
	acquisition := w.acquireLease(ctx)
	if acquisition.Outcome != history.OutcomeOK || len(w.EdgeEndpoints) == 0 {
		return acquisition
	}
	request.Epoch = acquisition.Sequence
	return w.requestSegment(ctx, request)
}
