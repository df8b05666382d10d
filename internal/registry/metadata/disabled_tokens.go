package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// DisabledTokens lists tokens that are revoked or retired.
type DisabledTokens struct {
	IDs []string `cbor:"1,keyasint,omitempty"`
	// Revision is the argument of the next ListDisabledTokens, on any node.
	Revision int64 `cbor:"2,keyasint"`
}

func (s *TokenStore) observeDisabledToken(record kv.Record[tokenState]) {
	if record.Value.isDisabled() && record.Revision > s.disabledRevision.Load() {
		s.disabledRevision.Store(record.Revision)
	}
}

// ListDisabledTokens returns at least the tokens that were disabled after afterRevision and before the call.
func (s *TokenStore) ListDisabledTokens(ctx context.Context, afterRevision int64) (DisabledTokens, error) {
	if err := s.tokenMirror.Sync(ctx); err != nil {
		return DisabledTokens{}, err
	}
	disabled := DisabledTokens{Revision: s.disabledRevision.Load()}
	if disabled.Revision == afterRevision {
		return disabled, nil
	}

	mayHaveLostWrites := disabled.Revision < afterRevision
	for _, record := range s.tokenMirror.ListUnordered() {
		if isNew := mayHaveLostWrites || record.Revision > afterRevision; isNew && record.Value.isDisabled() {
			disabled.IDs = append(disabled.IDs, record.Key)
		}
	}
	return disabled, nil
}
