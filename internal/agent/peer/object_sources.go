package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// minEarlySize is the size from which an object is requested before the others, because its copies take several rounds.
	minEarlySize = 4 << 20
	// shuffleCount is the number of consecutive objects whose order differs between robots.
	shuffleCount = 2048
	// nonHolderPeriod is how long a member that lacked most of a request is asked last for objects without its receipt.
	nonHolderPeriod = 15 * time.Second
	// firstAnswerTimeout is how long requests to a member wait for its first receipts, which show whether it accepts uploadLimits.
	firstAnswerTimeout = time.Second
	// The delay after a member's refusal of readObjectsIfIdleRoute doubles between these limits.
	minRefusalDelay, maxRefusalDelay = 100 * time.Millisecond, 1600 * time.Millisecond
	// After maxRefusalCount refusals in a row, a request does not depend on the member's other uploads.
	maxRefusalCount = 30
)

// watchedMember is what an objectFetch knows of a member whose receipts it reads.
type watchedMember struct {
	// mask is the member's bit in objectFetch.receiverMasks.
	mask           uint32
	cursor         receiptCursor
	nonHolderUntil time.Time
	// refusalCount is the number of consecutive refusals, and retryTime the earliest time for the next request.
	refusalCount int
	retryTime    time.Time
}

// orderObjects returns an order in which robots with the same objects work on the same range at the same time, and request
// different objects from the holder.
func orderObjects(objects []object.Info) []object.Info {
	var early, others []object.Info
	for _, info := range objects {
		if info.Size >= minEarlySize {
			early = append(early, info)
		} else {
			others = append(others, info)
		}
	}
	for _, group := range [][]object.Info{early, others} {
		slices.SortFunc(group, func(left, right object.Info) int { return left.Digest.Compare(right.Digest) })
		for chunk := range slices.Chunk(group, shuffleCount) {
			rand.Shuffle(len(chunk), func(left, right int) { chunk[left], chunk[right] = chunk[right], chunk[left] })
		}
	}
	return append(early, others...)
}

// exchangeReceipts starts to write and read receipts, unless the fetch is small. Call it before the first step.
func (f *objectFetch) exchangeReceipts(ctx context.Context) (stop func()) {
	var totalSize int64
	for _, info := range f.queue {
		totalSize += info.Size
	}
	members := f.mesh.Members()
	if totalSize < minSharedFetchSize || len(members) < 2 {
		return func() {}
	}

	f.watched, f.receiverMasks = map[string]*watchedMember{}, make(map[receipt]uint32, len(f.queue))
	for _, info := range f.queue {
		f.receiverMasks[newReceipt(info.Digest)] = 0
	}
	finishFetch := f.mesh.receipts.beginFetch()
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for bit, index := range rand.Perm(len(members))[:min(len(members), maxWatchedCount)] {
		name, watched := members[index].Name, &watchedMember{mask: 1 << bit, retryTime: time.Now().Add(firstAnswerTimeout)}
		f.watched[name] = watched
		group.Go(func() { f.mesh.watchReceipts(ctx, name, func(list receiptList) { f.recordReceipts(watched, list) }) })
	}
	return func() {
		cancel()
		group.Wait()
		finishFetch()
	}
}

func (f *objectFetch) recordReceipts(watched *watchedMember, list receiptList) {
	defer f.changed.Broadcast()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !watched.cursor.IsValid {
		watched.retryTime = time.Time{}
	}
	watched.cursor = list.Cursor
	for _, received := range list.Receipts {
		if mask, isRequested := f.receiverMasks[received]; isRequested {
			f.receiverMasks[received] = mask | watched.mask
		}
	}
}

// recordResponseLocked writes the receipts of a finished request. If isComplete, the source has sent all that it holds.
func (f *objectFetch) recordResponseLocked(request *Request[*pendingObject], isComplete bool) {
	if f.watched == nil {
		return
	}
	var receipts []receipt
	for _, pending := range request.Keys {
		if pending.isStored {
			receipts = append(receipts, newReceipt(pending.Digest))
		}
	}
	f.mesh.receipts.addReceipts(receipts)

	watched := f.watched[request.Source]
	if watched == nil || !isComplete {
		return
	}
	watched.refusalCount = 0
	if 2*len(receipts) < len(request.Keys) {
		watched.nonHolderUntil = time.Now().Add(nonHolderPeriod)
	} else if f.getReceiverMask(request.Keys[0])&watched.mask == 0 {
		watched.nonHolderUntil = time.Time{}
	}
}

// selectLimitsLocked returns the zero value unless the source has readObjectsIfIdleRoute and other robots may need it.
func (f *objectFetch) selectLimitsLocked(request *Request[*pendingObject]) uploadLimits {
	watched := f.watched[request.Source]
	if !f.isContended || watched == nil || !watched.cursor.IsValid || watched.refusalCount >= maxRefusalCount {
		return uploadLimits{}
	}
	return uploadLimits{MaxCount: maxUploadCount, IsFirstCopy: slices.ContainsFunc(request.Keys, func(pending *pendingObject) bool {
		return pending.isLarge() && f.getReceiverMask(pending) == 0
	})}
}

func (w *watchedMember) recordRefusal(roundTrip time.Duration) {
	delay := min(minRefusalDelay<<w.refusalCount, maxRefusalDelay) + 2*roundTrip
	w.retryTime = time.Now().Add(delay/2 + rand.N(delay))
	w.refusalCount = min(w.refusalCount+1, maxRefusalCount)
}

// delayRefusingMembersLocked sets the RetryTime of the members that have just refused a request, and returns their mask.
func (f *objectFetch) delayRefusingMembersLocked() (mask uint32) {
	for index, member := range f.members {
		if watched := f.watched[member.Name]; watched != nil && time.Now().Before(watched.retryTime) {
			f.members[index].RetryTime = watched.retryTime
			mask |= watched.mask
		}
	}
	return mask
}

func (f *objectFetch) getReceiverMask(pending *pendingObject) uint32 {
	return f.receiverMasks[newReceipt(pending.Digest)]
}

// hasConcurrentFetch reports whether another robot may be copying from the same holders.
func (f *objectFetch) hasConcurrentFetch() bool {
	for _, watched := range f.watched {
		if !watched.cursor.IsIdle {
			return true
		}
	}
	return false
}

// listSourcesLocked prefers the members that have just received the object to those that may have held it before, and those
// to the ones that have lacked other objects.
func (f *objectFetch) listSourcesLocked(pending *pendingObject) []Source {
	var receivers, holders, nonHolders []Source
	mask, now := f.getReceiverMask(pending), time.Now()
	for index := range f.members {
		member := &f.members[index]
		switch watched := f.watched[member.Name]; {
		case pending.attemptCounts[member.Name] >= maxAttempts:
		case watched != nil && mask&watched.mask != 0:
			receivers = append(receivers, Source{Member: member})
		case watched != nil && watched.cursor.IsValid && now.Before(watched.nonHolderUntil):
			nonHolders = append(nonHolders, Source{Member: member})
		default:
			holders = append(holders, Source{Member: member, IsFallback: true, IsContended: f.isContended})
		}
	}

	isDeferred := !pending.retryTime.IsZero()
	switch {
	case isDeferred && mask != 0 && f.hasUncopiedObject: // The holders' links are needed for first copies.
		return receivers
	case isDeferred || len(receivers)+len(holders) > 0:
		return append(receivers, holders...)
	default:
		return nonHolders
	}
}
