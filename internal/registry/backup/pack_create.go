package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// Each run reads the packs again that were verified longest ago: one in verificationPeriod by size, and at least
	// minVerificationBytes.
	verificationPeriod = 50
	progressInterval   = 10 * time.Second
	packConcurrency    = 8
)

// minVerificationBytes is a variable for tests.
var minVerificationBytes int64 = 4 << 30

// visitPacks calls visit concurrently, for packs of at most maxTransferBytes at a time. It logs the progress under step.
func visitPacks(ctx context.Context, step string, packs []protocol.PackInfo, visit func(context.Context, protocol.PackInfo) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(packConcurrency)
	pendingBytes, progress := semaphore.NewWeighted(maxTransferBytes), rate.Sometimes{Interval: progressInterval}
	for index, info := range packs {
		size := min(max(info.Size, 0), protocol.MaxPackSize)
		if pendingBytes.Acquire(groupContext, size) != nil {
			break
		}
		progress.Do(func() {
			if index > 0 {
				slog.Info(step, "done_count", index, "total_count", len(packs))
			}
		})
		group.Go(func() error {
			defer pendingBytes.Release(size)
			return visit(groupContext, info)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// packCopier is one run of a backup in format 2.
type packCopier struct {
	storage  packStorage
	registry *client.Client
	// number is that of the new snapshot.
	number                     int
	copiedBytes, verifiedBytes atomic.Int64

	mutex sync.Mutex
	// held maps the name of each blob that is not known to be damaged to its storedPack.VerificationNumber.
	held map[string]int
	// salvaged maps the name of each pack that the registry has lost in part or whole to what the backup holds of it.
	salvaged map[string][]protocol.PackInfo
}

// addPackSnapshot is addSnapshot for format 2. first is the result of the first export.
//
// If a collection removes a pack before it is copied, the run continues with newer metadata, which lacks only the packs
// that were written meanwhile. The pin keeps those.
func (b Backup) addPackSnapshot(ctx context.Context, registry *client.Client, current index, first export, exportAgain func() (export, error)) (result Result, err error) {
	c := &packCopier{storage: b.storage, registry: registry, number: current.getNextNumber(), held: map[string]int{}, salvaged: map[string][]protocol.PackInfo{}}
	previous, previousFloor := c.readPreviousInventory(ctx, current.Snapshots)
	if err := c.listHeldPacks(ctx, first.content.Packs, previous); err != nil {
		return result, err
	}
	isWhollyVerified, err := c.verifyShare(ctx, first.content.Packs)
	if err != nil {
		return result, err
	}
	latest, err := c.copyUntilComplete(ctx, first, exportAgain)
	if err != nil {
		return result, err
	}

	// A registry lacks an object only if it has lost a pack, or was restored from a damaged snapshot. So a snapshot that
	// follows an intact one is intact, unless one of these has happened since.
	stored := c.buildInventory(latest.content.Packs)
	followsIntactSnapshot := previous.IsLast && !previous.HasDamage && previousFloor == latest.content.CounterFloor
	result.Damage = newDamage()
	if isWhollyVerified || !followsIntactSnapshot || len(c.salvaged) > 0 {
		if result.Damage, err = c.findDamage(ctx, latest.content, &stored, current.Snapshots); err != nil {
			return result, err
		}
	}

	result.Number, result.Time, result.VersionCount = c.number, latest.time, len(latest.content.Versions)
	result.CopiedBytes, result.VerifiedBytes = c.copiedBytes.Load(), c.verifiedBytes.Load()
	result.OldestVerification = findOldestVerification(stored, append(current.Snapshots, result.Snapshot))
	// The index comes first. Without its version, release 3 would restore an older snapshot as the latest.
	current.FormatVersion, current.ClusterID = packFormatVersion, latest.content.ClusterID
	current.CounterFloor = max(current.CounterFloor, latest.content.CounterFloor)
	if !b.isBucket() {
		if err := b.directory.writeIndex(current); err != nil {
			return result, err
		}
	}
	if err := errors.Join(c.storage.writeCounterFloor(ctx, current.CounterFloor), c.storage.repairSnapshots(ctx, current.Snapshots)); err != nil {
		return result, err
	}
	err = c.storage.writeSnapshot(ctx, &result.Snapshot, stored, latest.encoded)
	return result, err
}

// readPreviousInventory returns zero values unless the latest of snapshots has format 2 and is readable.
func (c *packCopier) readPreviousInventory(ctx context.Context, snapshots []Snapshot) (previous inventory, counterFloor uint64) {
	if len(snapshots) == 0 || !snapshots[len(snapshots)-1].hasPacks() {
		return inventory{}, 0
	}
	previous, content, err := c.storage.readSnapshot(ctx, snapshots[len(snapshots)-1])
	if err != nil {
		return inventory{}, 0
	}
	return previous, content.CounterFloor
}

// listHeldPacks trusts each blob of packs that has the right size, because PutBlob has verified it.
func (c *packCopier) listHeldPacks(ctx context.Context, packs []protocol.PackInfo, previous inventory) error {
	listed, err := c.storage.ListBlobs(ctx, packDirectoryName)
	sizes, numbers := map[string]int64{}, map[string]int{}
	for _, blob := range listed {
		sizes[blob.Name] = blob.Size
	}
	for _, stored := range previous.Packs {
		numbers[getPackName(stored.Info)] = stored.VerificationNumber
	}
	for _, info := range packs {
		if name := getPackName(info); sizes[name] == info.Size {
			c.held[name] = numbers[name]
		}
	}
	return err
}

// verifyShare reads the held packs that are reported as damaged, and those that were verified longest ago. It reports whether those were all.
func (c *packCopier) verifyShare(ctx context.Context, packs []protocol.PackInfo) (isWhole bool, err error) {
	reportNumbers, err := c.storage.readDamageReports(ctx)
	if err != nil {
		return false, err
	}
	var totalBytes int64
	held := c.buildInventory(packs).Packs
	for _, stored := range held {
		totalBytes += stored.Info.Size
	}
	slices.SortStableFunc(held, func(left, right storedPack) int {
		return cmp.Compare(left.VerificationNumber, right.VerificationNumber)
	})
	var share []protocol.PackInfo
	remainingBytes := max(totalBytes/verificationPeriod+1, minVerificationBytes)
	for _, stored := range held {
		reportNumber, isReported := reportNumbers[getPackName(stored.Info)]
		if isSuspect := isReported && reportNumber >= stored.VerificationNumber; isSuspect || remainingBytes > 0 {
			share, remainingBytes = append(share, stored.Info), remainingBytes-stored.Info.Size
		}
	}

	err = visitPacks(ctx, "verifying earlier packs", share, func(ctx context.Context, info protocol.PackInfo) error {
		name := getPackName(info)
		content, failure := c.storage.ReadBlob(ctx, name)
		if failure = cmp.Or(failure, getSummary(info).Verify(content)); ctx.Err() != nil {
			return ctx.Err()
		}
		c.verifiedBytes.Add(info.Size)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.held[name] = c.number; failure != nil {
			slog.Warn("a pack of the backup is damaged; copying it again", "name", name, "error", failure)
			delete(c.held, name)
		}
		return nil
	})
	return len(share) == len(held), err
}

// copyUntilComplete returns the first export of which each pack is held or salvaged.
func (c *packCopier) copyUntilComplete(ctx context.Context, latest export, exportAgain func() (export, error)) (export, error) {
	for range maxAttemptCount {
		var hasRemovedPack atomic.Bool
		err := visitPacks(ctx, "copying packs", c.listMissingPacks(latest.content.Packs), func(ctx context.Context, info protocol.PackInfo) error {
			isRemoved, err := c.copyPack(ctx, info)
			hasRemovedPack.CompareAndSwap(false, isRemoved)
			return err
		})
		if err != nil || !hasRemovedPack.Load() {
			return latest, err
		}
		if latest, err = exportAgain(); err != nil {
			return latest, err
		}
	}
	return latest, fmt.Errorf("in each of %d attempts, a collection removed a pack before it was copied", maxAttemptCount)
}

// listMissingPacks returns packs with equal content once.
func (c *packCopier) listMissingPacks(packs []protocol.PackInfo) (missing []protocol.PackInfo) {
	isListed := map[string]bool{}
	for _, info := range packs {
		name := getPackName(info)
		_, isHeld := c.held[name]
		if !isHeld && !isListed[name] {
			isListed[name], missing = true, append(missing, info)
		}
	}
	return missing
}

func (c *packCopier) copyPack(ctx context.Context, info protocol.PackInfo) (isRemoved bool, err error) {
	var header protocol.ExportedPack
	var content []byte
	err = c.registry.Do(ctx, protocol.ExportPack.Path,
		func() io.Reader { return bytes.NewReader(protocol.Marshal(info.ID)) },
		func(response io.Reader) (err error) {
			input := bufio.NewReader(response)
			header, content = protocol.ExportedPack{}, nil
			if err = protocol.ReadFrame(input, &header); err == nil && header.Info.Size != 0 {
				content, err = readPackContent(input, header.Info)
			}
			return err
		})
	if err == nil && content != nil {
		err = c.storage.PutBlob(ctx, getPackName(header.Info), content)
	}
	if err != nil {
		return false, fmt.Errorf("copy pack %s: %w", info.ID, err)
	}
	if header.IsRemoved {
		return true, nil
	}

	c.copiedBytes.Add(header.Info.Size)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := getPackName(info)
	if header.Info == info {
		c.held[name] = c.number
		delete(c.salvaged, name)
		return false, nil
	}
	// A damaged blob of the pack may have objects that the registry has lost.
	c.salvaged[name] = []protocol.PackInfo{info}
	if content != nil {
		c.salvaged[name] = append(c.salvaged[name], header.Info)
	}
	return false, nil
}

// buildInventory lists what the backup holds of packs.
func (c *packCopier) buildInventory(packs []protocol.PackInfo) (stored inventory) {
	isListed := map[string]bool{}
	for _, info := range packs {
		name := getPackName(info)
		if isListed[name] {
			continue
		}
		isListed[name] = true
		if number, isHeld := c.held[name]; isHeld {
			stored.Packs = append(stored.Packs, storedPack{Info: info, VerificationNumber: number})
		}
		for _, part := range c.salvaged[name] {
			stored.Packs = append(stored.Packs, storedPack{Info: part})
		}
	}
	return stored
}

// findDamage reads the tables and pages of the held packs, and all of the salvaged ones. If they lack an object, it
// sets stored.HasDamage, and adds the packs of the earlier snapshots that have such objects.
func (c *packCopier) findDamage(ctx context.Context, content protocol.MetadataSnapshot, stored *inventory, earlier []Snapshot) (Damage, error) {
	check := newPackCheck(c.storage)
	if err := check.verifyPacks(ctx, "verifying damaged packs", slices.Concat(slices.Collect(maps.Values(c.salvaged))...), nil); err != nil {
		return Damage{}, err
	}
	own := listPackInfos(*stored)
	damage, _, err := check.findDamage(ctx, content, own, nil)
	if stored.HasDamage = !damage.IsEmpty(); err != nil || !stored.HasDamage {
		return damage, err
	}

	// Each repetition has verified more of the packs that it needs, so the loop ends.
	spare, isVerified := c.listOtherPacks(ctx, earlier, own), map[protocol.PackInfo]bool{}
	for len(spare) > 0 {
		var needed []protocol.PackInfo
		if damage, needed, err = check.findDamage(ctx, content, own, spare); err != nil {
			return damage, err
		}
		unverified := slices.DeleteFunc(needed, func(info protocol.PackInfo) bool { return isVerified[info] })
		for _, info := range unverified {
			isVerified[info] = true
			stored.Packs = append(stored.Packs, storedPack{Info: info, VerificationNumber: c.number})
		}
		damagedCount := len(check.damaged)
		if err := check.verifyPacks(ctx, "verifying earlier packs", unverified, nil); err != nil || len(check.damaged) == damagedCount {
			return damage, err
		}
	}
	return damage, nil
}

// listOtherPacks returns the packs of the readable ones of snapshots that own lacks.
func (c *packCopier) listOtherPacks(ctx context.Context, snapshots []Snapshot, own []protocol.PackInfo) (others []protocol.PackInfo) {
	isListed := map[string]bool{}
	for _, info := range own {
		isListed[getPackName(info)] = true
	}
	for _, snapshot := range slices.Backward(snapshots) {
		if !snapshot.hasPacks() {
			continue
		}
		earlier, _, _ := c.storage.readSnapshot(ctx, snapshot) // repairSnapshots reports a failure.
		for _, info := range listPackInfos(earlier) {
			if name := getPackName(info); !isListed[name] {
				isListed[name], others = true, append(others, info)
			}
		}
	}
	return others
}

// findOldestVerification returns zero if stored has a pack whose last verification is unknown.
func findOldestVerification(stored inventory, snapshots []Snapshot) time.Time {
	oldestNumber := snapshots[len(snapshots)-1].Number
	for _, listed := range stored.Packs {
		oldestNumber = min(oldestNumber, listed.VerificationNumber)
	}
	if index := slices.IndexFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Number == oldestNumber }); index >= 0 {
		return snapshots[index].Time
	}
	return time.Time{}
}
