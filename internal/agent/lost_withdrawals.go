package agent

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// listHeldWithdrawals returns the robot's records with withdrawals. A store without a readable state has none.
func listHeldWithdrawals(config Config) []protocol.Signed[protocol.TagRecord] {
	imageStore, err := store.OpenExisting(config.DataDirectory)
	if err != nil {
		return nil
	}
	records, _ := imageStore.ListWithdrawalRecords()
	return records
}

// returnWithdrawals sends those of records that the registry may have lost with its writes up to counterFloor, for the robots
// that missed them. request is the renewal that the registry has just accepted. It fails only if a repetition can help.
func returnWithdrawals(ctx context.Context, config Config, records []protocol.Signed[protocol.TagRecord], counterFloor uint64, signer protocol.Signer, request protocol.RenewalRequest) error {
	for _, record := range records {
		if decoded, _ := record.DecodeUnverified(); decoded.Sequence > counterFloor { // The store has decoded it before.
			continue
		}
		_, err := callRegistry(ctx, config, protocol.ReturnWithdrawals, record)
		if protocol.HasCode(err, protocol.CodeInvalid) { // The node that signed the record may have been replaced since.
			request.ReturnedRecord, request.ConfirmedFloor, request.IsFirstOfProcess = record, counterFloor, false
			_, err = callRegistry(ctx, config, protocol.RenewIdentity, protocol.Sign(signer, request))
		}
		if isRegistryUnavailable(err) {
			return fmt.Errorf("return the withdrawals: %w", err)
		} else if err != nil { // The node is of release 3, or the record's key is retired.
			config.Logger.Warn("return the withdrawals of a tag", "error", err)
		}
	}
	return nil
}
