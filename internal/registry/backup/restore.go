package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup/blobs"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

type restorer struct {
	source      Backup
	registry    *client.Client
	callerToken string
	restoreID   string
	stepCount   int
	// minCounterFloor is that of the latest protocol.RestoreStepResponse.
	minCounterFloor uint64
}

// RestoreOptions configures Backup.Restore.
type RestoreOptions struct {
	// Number is that of the snapshot, or 0 for the latest.
	Number int
	// AcceptsOutdatedKeys permits a cluster that lacks key changes that the backup records.
	AcceptsOutdatedKeys bool
}

// Restore copies a snapshot into an empty cluster with the same ID.
// Every tag gets a sequence above all that were issued before. The snapshot's tokens become valid only at the end,
// and those that can write are suspended until protocol.ConfirmTokens. Robots and pull tokens wait for protocol.ConfirmRestore.
// An interrupted restore can be repeated, also with another snapshot.
//
// Damage is part of the report. A damaged version is left out unless it is in use, as by a tag.
func (b Backup) Restore(ctx context.Context, config client.Config, options RestoreOptions) (_ Report, err error) {
	ctx, finish := blobs.WithAbort(ctx)
	defer finish(&err)
	loaded, err := b.readSnapshot(ctx, options.Number)
	if err != nil {
		return Report{}, err
	}
	metadata.MarkSurvivingRevocations(loaded.content.Records)
	if err := b.mergeOtherSnapshots(ctx, &loaded.content); err != nil {
		return Report{}, err
	}
	content := loaded.content
	if err := metadata.CheckRestoringToken(content.Records, protocol.ComputeTokenID(protocol.HashToken(config.Token))); err != nil {
		return Report{}, err
	}

	registry, err := client.New(config)
	if err != nil {
		return Report{}, err
	}
	defer registry.Close()
	if err := checkKeys(ctx, registry, content, options.AcceptsOutdatedKeys); err != nil {
		return Report{}, err
	}
	if err := requireSupportedNodes(ctx, registry, metadata.GetSnapshotFormatVersion(content.Records)); err != nil {
		return Report{}, err
	}

	r := &restorer{source: b, registry: registry, callerToken: config.Token, restoreID: protocol.GenerateRequestID()}
	damage, err := r.restoreContent(ctx, loaded)
	return Report{Snapshot: loaded.Snapshot, Damage: damage}, err
}

// requireSupportedNodes refuses nodes that would release the snapshot before its confirmation, or cannot read its formatVersion.
func requireSupportedNodes(ctx context.Context, registry *client.Client, formatVersion int) error {
	status, err := client.Call(ctx, registry, protocol.GetClusterStatus, protocol.Empty{})
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		switch {
		case node.IsUnsupported():
			return fmt.Errorf("node %s: %w", node.Name, protocol.ErrUnsupportedNode)
		case node.State == protocol.NodeVoter && node.FormatVersion < metadata.Release4FormatVersion:
			return fmt.Errorf(`node %s runs release 3, which does not wait for "wisp backup confirm": upgrade all nodes first`, node.Name)
		case node.State == protocol.NodeVoter && node.FormatVersion < formatVersion:
			return fmt.Errorf("the snapshot has format version %d, and node %s reads only %d: upgrade all nodes, or select an earlier snapshot", formatVersion, node.Name, node.FormatVersion)
		}
	}
	return nil
}

func checkKeys(ctx context.Context, registry *client.Client, content protocol.MetadataSnapshot, acceptsOutdatedKeys bool) error {
	switch trust, err := client.Call(ctx, registry, protocol.GetTrust, protocol.Empty{}); {
	case err != nil:
		return err
	case trust.ClusterID != content.ClusterID:
		return fmt.Errorf("the backup is of cluster %s, but the registry is cluster %s: create it with \"wisp registry init --keys-from\"", content.ClusterID, trust.ClusterID)
	case trust.Number < content.TrustNumber && !acceptsOutdatedKeys:
		return fmt.Errorf("the registry has %d of the backup's %d key changes, so robots would not follow its next rotation: "+
			`create it from a current copy of the cluster directory, or repeat a missing "wisp keys retire"`, trust.Number, content.TrustNumber)
	case acceptsOutdatedKeys || len(content.TrustSignature) == 0:
		return nil
	}

	chain, err := client.Call(ctx, registry, protocol.GetTrustChain, protocol.Empty{})
	if err != nil {
		return err
	}
	if index := content.TrustNumber - 1; index < 0 || index >= len(chain) || !slices.Equal(chain[index].Signature, content.TrustSignature) {
		return fmt.Errorf("the registry's key changes contradict the backup's %d, so robots would not accept its keys: create it from a current copy of the cluster directory", content.TrustNumber)
	}
	return nil
}

// mergeOtherSnapshots adds the revocations and key changes of every snapshot to restored, because one of a restored or
// emptied cluster may lack those of earlier ones.
func (b Backup) mergeOtherSnapshots(ctx context.Context, restored *protocol.MetadataSnapshot) error {
	snapshots, err := b.ListSnapshots(ctx)
	for _, content := range b.readAllMetadata(ctx, slices.All(snapshots)) {
		restored.Records = metadata.MergeRevocations(restored.Records, content.Records)
		if content.TrustNumber >= restored.TrustNumber {
			restored.TrustNumber, restored.TrustSignature = content.TrustNumber, content.TrustSignature
		}
	}
	return err
}

// updateCounterFloor durably replaces the floor of the index with the result of update, and returns that.
func (b Backup) updateCounterFloor(ctx context.Context, update func(previous uint64) uint64) (uint64, error) {
	if !b.isBucket() {
		lock, err := b.directory.acquireLock()
		if err != nil {
			return 0, err
		}
		defer lock.Close()
	}

	current, err := b.readIndex(ctx)
	if err != nil {
		return 0, err
	}
	current.CounterFloor = update(current.CounterFloor)
	if current.FormatVersion == packFormatVersion {
		err = b.storage.writeCounterFloor(ctx, current.CounterFloor)
	} else {
		err = b.directory.rewriteIndex(current)
	}
	if err != nil {
		return 0, fmt.Errorf("record the restore in the backup, which must be writable: %w", err)
	}
	return current.CounterFloor, nil
}

// beginRestore returns the counter floor of the restore, which it has recorded in the backup. It exceeds
// snapshotFloor, which the index omits for an unverified snapshot.
func (r *restorer) beginRestore(ctx context.Context, snapshotFloor uint64) (uint64, error) {
	// A backup that is not writable must fail before the cluster changes.
	if _, err := r.source.updateCounterFloor(ctx, func(previous uint64) uint64 { return previous }); err != nil {
		return 0, err
	}
	// From this step to the last, the cluster collects nothing and accepts no other writes.
	if err := r.applyStep(ctx, protocol.RestoreStep{CallerKey: metadata.GetTokenRecordKey(r.callerToken)}); err != nil {
		return 0, err
	}
	return r.source.updateCounterFloor(ctx, func(previous uint64) uint64 {
		return max(metadata.ComputeCounterFloor(max(previous, snapshotFloor)), r.minCounterFloor)
	})
}

func (r *restorer) restoreContent(ctx context.Context, loaded loadedSnapshot) (damage Damage, err error) {
	content := loaded.content
	floor, err := r.beginRestore(ctx, content.CounterFloor)
	if err != nil {
		return damage, err
	}
	if loaded.hasPacks() {
		damage, err = r.restorePacks(ctx, content, loaded.inventory)
	} else {
		damage, err = r.restoreObjects(ctx, content)
	}
	if err != nil {
		return damage, err
	}

	records, tokens := metadata.SplitTokenRecords(content.Records, r.callerToken)
	lastIndex := max(0, len(tokens)-1)
	for _, runPhase := range []func() error{
		func() error { return r.writeRecords(ctx, records) },
		func() error { return r.applyStep(ctx, protocol.RestoreStep{CounterFloor: floor}) },
		func() error { return r.deleteVersions(ctx, damage.Versions) },
		func() error { return r.writeRecords(ctx, tokens[:lastIndex]) },
		func() error { return r.applyStep(ctx, protocol.RestoreStep{Records: tokens[lastIndex:], IsLast: true}) },
	} {
		if err := runPhase(); err != nil {
			return damage, err
		}
	}
	return damage, nil
}

func (r *restorer) deleteVersions(ctx context.Context, versions []protocol.DamagedVersion) error {
	for batch := range slices.Chunk(versions, kv.MaxTransactionSize) {
		var step protocol.RestoreStep
		for _, version := range batch {
			step.DamagedVersions = append(step.DamagedVersions, version.Reference)
		}
		if err := r.applyStep(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) applyStep(ctx context.Context, step protocol.RestoreStep) error {
	step.RestoreID, step.Index = r.restoreID, r.stepCount
	r.stepCount++
	response, err := client.Call(ctx, r.registry, protocol.ApplyRestoreStep, step)
	r.minCounterFloor = response.MinCounterFloor
	return err
}

func (r *restorer) writeRecords(ctx context.Context, records []protocol.MetadataRecord) error {
	for _, batch := range splitRecords(records) {
		if err := r.applyStep(ctx, protocol.RestoreStep{Records: batch}); err != nil {
			return err
		}
	}
	return nil
}
