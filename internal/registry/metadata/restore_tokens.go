package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// MergeRevocations returns restored with the revocations of other, the records of another snapshot. It modifies restored.
func MergeRevocations(restored, other []protocol.MetadataRecord) []protocol.MetadataRecord {
	indexes := map[string]int{}
	for index, record := range restored {
		if isTokenRecord(record.Key) {
			indexes[record.Key] = index
		}
	}
	for _, record := range other {
		var token tokenState
		if !isTokenRecord(record.Key) || protocol.Unmarshal(record.Value, &token) != nil || !token.Info.IsRevoked {
			continue
		}
		if index, exists := indexes[record.Key]; exists {
			restored[index] = kv.EditRecord(restored[index], func(token *tokenState) { token.Info.IsRevoked = true })
		} else {
			restored = append(restored, record)
		}
	}
	return mergeKeyRevocations(mergeNameRevocations(restored, other), other)
}

// CheckRestoringToken fails if records revoke the token that restores them.
func CheckRestoringToken(records []protocol.MetadataRecord, tokenID string) error {
	if kv.FindValue[tokenState](records, "tokens/"+tokenID).Info.IsRevoked {
		return protocol.Errorf(protocol.CodeConflict, `the backup has this admin token as revoked, so it could not confirm the restored tokens: restore with one from "wisp token create --scope admin"`)
	}
	return nil
}

// outlastsRestore reports whether the repetition of an unfinished restore must not delete record.
func outlastsRestore(record protocol.MetadataRecord) bool {
	if isFormerKeyRecord(record.Key) {
		return true
	}
	var token tokenState
	return isTokenRecord(record.Key) && protocol.Unmarshal(record.Value, &token) == nil && (token.Info.IsRevoked || token.IsCreatedDuringRestore)
}

// adjustRestoredToken suspends a token that can write, unless the cluster has registered it too.
func (s *BackupStore) adjustRestoredToken(token *tokenState) {
	own := s.store.Tokens.tokenMirror.Get(token.Info.ID).Value
	canWrite := !token.Info.Scope.IsReadOnly() && token.Info.Robot == ""
	token.Info.IsRevoked = token.Info.IsRevoked || own.Info.IsRevoked
	token.IsCreatedDuringRestore = own.IsCreatedDuringRestore
	token.Info.IsSuspended = canWrite && !token.Info.IsRevoked && own.Hash != token.Hash
}

// checkRestoreFinished refuses a token whose record an unfinished restore has written.
func (s *BackupStore) checkRestoreFinished(ctx context.Context, tokenID string) error {
	token := s.store.Tokens.tokenMirror.Get(tokenID)
	isPartOfRestore := func() bool {
		active := s.restoreMirror.Get(activeRestoreKey)
		return active.Exists() && token.Revision > active.Value.StartRevision && !token.Value.IsCreatedDuringRestore
	}
	if err := s.restoreMirror.WaitForRevision(ctx, token.Revision); err != nil || !isPartOfRestore() {
		return err
	}
	if err := s.restoreMirror.Sync(ctx); err != nil || !isPartOfRestore() {
		return err
	}
	return protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: token %s is not valid until the restore of this registry has finished", tokenID)
}

// ConfirmTokens implements protocol.ConfirmTokens.
func (s *BackupStore) ConfirmTokens(ctx context.Context, request protocol.ConfirmTokensRequest) ([]protocol.TokenInfo, error) {
	if err := s.store.Tokens.tokenMirror.Sync(ctx); err != nil {
		return nil, err
	}
	for _, id := range request.IDs {
		if !s.store.Tokens.tokenMirror.Get(id).Exists() {
			return nil, newUnknownTokenError(id)
		}
	}
	confirmed := []protocol.TokenInfo{}
	for _, id := range request.IDs {
		info, err := kv.RetryOnConflict(func() (protocol.TokenInfo, error) { return s.confirmToken(ctx, id) })
		if err != nil {
			return nil, err
		}
		confirmed = append(confirmed, info)
	}
	return confirmed, s.repeatDeferredRevocations(ctx)
}

func (s *BackupStore) confirmToken(ctx context.Context, id string) (protocol.TokenInfo, error) {
	transaction := kv.Transaction{AuditPrefix: "confirmed; "}
	token, err := kv.GetForUpdate(ctx, &transaction, s.store.Tokens.tokens, id)
	if err == nil && token.Value.Info.IsSuspended {
		token.Value.Info.IsSuspended = false
		transaction.Then = []kv.Operation{s.store.Tokens.tokens.Put(id, token.Value)}
		_, err = s.db.Commit(ctx, transaction)
	}
	return token.Value.Info, err
}

func (s *BackupStore) repeatDeferredRevocations(ctx context.Context) error {
	for _, token := range s.store.Tokens.tokenMirror.List() {
		if !token.Value.HasDeferredRevocation {
			continue
		}
		if err := s.store.Robots.repeatRevocation(ctx, token.Value); err != nil {
			return err
		}
	}
	return nil
}
