package client

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Credit allows the registry to send a range of segments.
type Credit struct {
	// Epoch is the site's lease epoch, or zero outside a site.
	Epoch                      uint64
	Descriptor                 protocol.Descriptor
	FirstSegment, SegmentCount int
	// Priority orders the credits of one Client. The lowest value is served first.
	Priority uint64
	// UnrequestedBytes estimates what the caller will request from this credit on, or is zero. A datagram channel protects
	// the end of a download against loss.
	UnrequestedBytes int64
	// Withdrawn, once closed, ends the credit with an error after the segments that the registry has already sent.
	Withdrawn <-chan struct{}
}

// ReadCredit downloads the segments of credit and passes each to receive, in order, once it is verified. receive
// owns data, and must not wait for another credit. After a failure the download continues at the first segment that
// has not arrived, on any node. It fails with protocol.CodeUnavailable after stallTimeout without content.
func (c *Client) ReadCredit(ctx context.Context, credit Credit, receive func(index int, data []byte) error) error {
	download := &segmentDownload{
		Credit: credit, receive: receive, owner: c,
		index: credit.FirstSegment, endIndex: min(credit.FirstSegment+credit.SegmentCount, credit.Descriptor.SegmentCount()),
	}
	if download.isComplete() {
		return nil
	}

	ctx, stopWatch := c.watchProgress(ctx)
	defer stopWatch()
	err := c.readSegments(ctx, download)
	if cause := context.Cause(ctx); err != nil && protocol.HasCode(cause, protocol.CodeUnavailable) {
		return cause
	}
	return err
}

func (c *Client) readSegments(ctx context.Context, download *segmentDownload) error {
	if isFinal, err := c.readFromChannel(ctx, download); isFinal {
		return err
	}

	request := func(selected *connection) error {
		return selected.segments.readCredit(ctx, download, download.buildFrame())
	}
	return c.retryCall(ctx, func(primary *connection) (err error) {
		defer func() {
			if protocol.HasCode(err, protocol.CodeOverloaded) {
				c.stalls.answerCount.Add(1)
			}
		}()
		if stripes := c.openStripes(primary); stripes != nil {
			return stripes.runRequest(ctx, int64(download.endIndex-download.index)*protocol.SegmentSize, request)
		}
		return request(primary)
	})
}

// segmentDownload is the progress of one ReadCredit call, which persists across its attempts.
type segmentDownload struct {
	Credit
	owner           *Client
	receive         func(index int, data []byte) error
	index, endIndex int
}

func (d *segmentDownload) isComplete() bool { return d.index >= d.endIndex }

// buildFrame returns a credit for the segments that have not arrived.
func (d *segmentDownload) buildFrame() protocol.CreditFrame {
	return protocol.CreditFrame{
		Part:         &protocol.PartRequest{Epoch: d.Epoch, Part: d.Descriptor.Part.Digest, Plan: d.Descriptor.Plan, Index: d.Descriptor.Index},
		FirstSegment: uint32(d.index), SegmentCount: uint32(d.endIndex - d.index), Priority: d.Priority,
	}
}

// acceptResult takes the next segment. Only result.err can be retryable.
func (d *segmentDownload) acceptResult(result segmentResult) error {
	if result.err != nil {
		return result.err
	}
	if err := d.Descriptor.VerifySegment(d.index, result.data); err != nil {
		return Permanent(err)
	}
	defer d.owner.stalls.beginSegment()()
	if err := d.receive(d.index, result.data); err != nil {
		return Permanent(err)
	}
	d.index++
	d.owner.channels.countSegment(len(result.data), d.owner.remainingBytes.Load())
	return nil
}
