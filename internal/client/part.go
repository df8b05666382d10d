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
	index, endIndex := firstSegment, min(firstSegment+segmentCount, descriptor.SegmentCount())
	if index >= endIndex {
		return nil
	}
	var segment []byte // The received prefix of the segment at index.
	openBody := func() io.Reader {
		offset := int64(index)*protocol.SegmentSize + int64(len(segment))
		end := min(int64(endIndex)*protocol.SegmentSize, descriptor.Part.Size)
		return bytes.NewReader(protocol.Marshal(protocol.PartRequest{
			Epoch: epoch, Part: descriptor.Part.Digest, Offset: offset, Length: end - offset,
		}))
	}
	consume := func(input io.Reader) error {
		for ; index < endIndex; index, segment = index+1, nil {
			if _, length := descriptor.SegmentRange(index); segment == nil {
				segment = make([]byte, 0, length)
			}
			count, err := io.ReadFull(input, segment[len(segment):cap(segment)])
			if segment = segment[:len(segment)+count]; err != nil {
				return err
			}
			if err := descriptor.VerifySegment(index, segment); err != nil {
				return Permanent(err)
			}
			if err := receive(index, segment); err != nil {
				return Permanent(err)
			}
		}
		return nil
	}
	request := func(selected *connection) error {
		startTime := time.Now()
		return selected.postRequest(ctx, protocol.ReadPart.Path, openBody(), func(input io.Reader) error {
			if stripes := selected.getStripes(); stripes != nil {
				stripes.recordLatency(time.Since(startTime))
			}
			return consume(input)
		})
	}
	return c.retryCall(ctx, func(primary *connection) error {
		if stripes := c.openStripes(primary); stripes != nil {
			return stripes.runRequest(ctx, int64(endIndex-index)*protocol.SegmentSize, request)
		}
		return request(primary)
	})
}
