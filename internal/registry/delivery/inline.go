package delivery

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// ReadInlineBytes returns the first protocol.MaxInlineBytes of p, or all of a smaller part. The caller must not modify them.
func (p Part) ReadInlineBytes(ctx context.Context) ([]byte, error) {
	block, err := p.ReadBlock(ctx, 0)
	return block[:min(len(block), protocol.MaxInlineBytes)], err
}
