package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func (s *session) answerPermitRequests(ctx context.Context, requests []protocol.PermitRequest) error {
	if len(requests) == 0 {
		return nil
	}
	if len(requests) > protocol.MaxPermitBatchSize {
		return protocol.Errorf(protocol.CodeInvalid, "%d permit requests exceed the limit of %d", len(requests), protocol.MaxPermitBatchSize)
	}
	responses := make([]protocol.PermitResponse, len(requests))
	for index, request := range requests {
		if response, err := s.service.permits.IssuePermit(ctx, request); err == nil { // The leader's own call gets the error.
			responses[index] = response
		}
	}
	return s.sendMessage(ctx, protocol.RegistryMessage{Permits: responses})
}
