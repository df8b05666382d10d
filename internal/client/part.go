package client

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// ReadSegments downloads segmentCount segments of a part, starting at firstSegment, and passes each to
// receive, in order, once it is verified. receive owns data. After a failure the download continues at the
// first byte that has not arrived, on any node. epoch is the site's lease epoch, or zero outside a site.
func (c *Client) ReadSegments(ctx context.Context, epoch uint64, descriptor protocol.Descriptor, firstSegment, segmentCount int,
	receive func(index int, data []byte) error,
) error {
	download := segmentDownload{
		descriptor: descriptor, receive: receive,
		index: firstSegment, endIndex: min(firstSegment+segmentCount, descriptor.SegmentCount()),
	}
	if download.index >= download.endIndex {
		return nil
	}
	request := func(selected *connection) error {
		startTime := time.Now()
		body := bytes.NewReader(protocol.Marshal(download.buildRequest(epoch)))
		return selected.postRequest(ctx, protocol.ReadPart.Path, body, func(input io.Reader) error {
			if stripes := selected.getStripes(); stripes != nil {
				stripes.recordLatency(time.Since(startTime))
			}
			return download.receiveSegments(input)
		})
	}
	return c.retryCall(ctx, func(primary *connection) error {
		if stripes := c.openStripes(primary); stripes != nil {
			return stripes.runRequest(ctx, int64(download.endIndex-download.index)*protocol.SegmentSize, request)
		}
		return request(primary)
	})
}

// Credit allows the registry to send a range of segments.
type Credit struct {
	// Epoch is the site's lease epoch, or zero outside a site.
	Epoch                      uint64
	Descriptor                 protocol.Descriptor
	FirstSegment, SegmentCount int
	// Priority orders the credits of one Client. The lowest value is served first.
	Priority uint64
}

// ReadCredit is ReadSegments for the range of credit.
func (c *Client) ReadCredit(ctx context.Context, credit Credit, receive func(index int, data []byte) error) error {
	return c.ReadSegments(ctx, credit.Epoch, credit.Descriptor, credit.FirstSegment, credit.SegmentCount, receive)
}

// segmentDownload is the progress of one ReadSegments call, which persists across its attempts.
type segmentDownload struct {
	descriptor      protocol.Descriptor
	receive         func(index int, data []byte) error
	index, endIndex int
	// segment is the received prefix of the segment at index.
	segment []byte
}

// buildRequest returns a request for the bytes that have not arrived.
func (d *segmentDownload) buildRequest(epoch uint64) protocol.PartRequest {
	offset := int64(d.index)*protocol.SegmentSize + int64(len(d.segment))
	end := min(int64(d.endIndex)*protocol.SegmentSize, d.descriptor.Part.Size)
	return protocol.PartRequest{Epoch: epoch, Part: d.descriptor.Part.Digest, Offset: offset, Length: end - offset, Plan: d.descriptor.Plan, Index: d.descriptor.Index}
}

// receiveSegments consumes the response to buildRequest. Only an error of input is retryable.
func (d *segmentDownload) receiveSegments(input io.Reader) error {
	for ; d.index < d.endIndex; d.index, d.segment = d.index+1, nil {
		if _, length := d.descriptor.SegmentRange(d.index); d.segment == nil {
			d.segment = make([]byte, 0, length)
		}
		count, err := io.ReadFull(input, d.segment[len(d.segment):cap(d.segment)])
		if d.segment = d.segment[:len(d.segment)+count]; err != nil {
			return err
		}
		if err := d.descriptor.VerifySegment(d.index, d.segment); err != nil {
			return Permanent(err)
		}
		if err := d.receive(d.index, d.segment); err != nil {
			return Permanent(err)
		}
	}
	return nil
}
