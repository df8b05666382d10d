package workload

import (
	"bufio"
	"context"
	"io"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// buildManifestCredit returns a credit for the first segment of request.Manifest, with request.Epoch. A robot without repository
// patterns may read any object as a part, and nothing deletes an anchor's manifest.
func buildManifestCredit(id uint64, request protocol.PlanRequest) protocol.CreditFrame {
	return protocol.CreditFrame{ID: id, Part: &protocol.PartRequest{Epoch: request.Epoch, Part: request.Manifest}, SegmentCount: 1}
}

// requestSegment sends one credit with the epoch of request to a drawn edge. The checker treats a segment like a plan.
func (w *worker) requestSegment(ctx context.Context, request protocol.PlanRequest) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	endpoint := w.EdgeEndpoints[w.random.IntN(len(w.EdgeEndpoints))]
	return w.recordCall(history.Operation{Kind: history.KindRequestPlan, Site: leaseSite, Sequence: request.Epoch, Node: endpoint}, func(*history.Operation) error {
		input, output := io.Pipe() // The end of the request would end the stream.
		context.AfterFunc(ctx, func() { output.CloseWithError(context.Cause(ctx)) })
		go func() { _ = protocol.WriteFrame(output, buildManifestCredit(1, request)) }() // Post reports the failure.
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

// acquireLeaseAndSegments returns the first failure, or else the last operation.
func (w *worker) acquireLeaseAndSegments(ctx context.Context, request protocol.PlanRequest, sources datagramSources) history.Operation {
	last := w.acquireLease(ctx)
	request.Epoch = last.Sequence
	if last.Outcome == history.OutcomeOK && len(w.EdgeEndpoints) > 0 {
		last = w.requestSegment(ctx, request)
	}
	if last.Outcome == history.OutcomeOK && len(sources) > 0 {
		last = sources[w.random.IntN(len(sources))].requestSegment(ctx, request)
	}
	return last
}
