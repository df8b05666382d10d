package client

import (
	"bytes"
	"context"
	"io"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// ScanList is Call for a list that only grows at its end, and may not fit in memory. It passes each element to visit once.
func ScanList[Request, Element any](ctx context.Context, client *Client, route protocol.Route[Request, []Element], request Request, visit func(Element) error) error {
	body, visitedCount := protocol.Marshal(request), 0
	return client.Do(ctx, route.Path, func() io.Reader { return bytes.NewReader(body) }, func(input io.Reader) error {
		readCount := 0
		return protocol.ReadList(route, input, func(element Element) error {
			if readCount++; readCount <= visitedCount {
				return nil
			}
			visitedCount++
			return Permanent(visit(element))
		})
	})
}
