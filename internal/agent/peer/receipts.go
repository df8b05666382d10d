package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A receipt tells other robots that this one has just copied an object, so that they need not ask its original holder.
// Receipts are only hints. See journal/base-distribution.md.
const (
	// minSharedFetchSize is the size from which a FetchObjects call writes and reads receipts.
	minSharedFetchSize = 4 << 20
	// maxWatchedCount limits the members whose receipts one call reads.
	maxWatchedCount = 32
	// maxReceiptCount limits the log, which is emptied receiptLifetime after the last call has ended.
	maxReceiptCount, receiptLifetime = 16384, time.Minute
	// A request for receipts waits up to receiptPollTimeout for a change. The next one follows after receiptPollInterval
	// and two round trips.
	receiptPollTimeout, receiptPollInterval = 10 * time.Second, 100 * time.Millisecond
)

var listReceiptsRoute = protocol.NewRoute[receiptCursor, receiptList]("peer/list-receipts", "").WithResponseLimit(16 * maxReceiptCount)

// receipt is the start of a digest.
type receipt uint64

func newReceipt(digest object.Digest) receipt { return receipt(binary.BigEndian.Uint64(digest[:])) }

// receiptCursor is what a reader knows of a receiptLog.
type receiptCursor struct {
	// Count is the number of receipts that the process has written.
	Count uint64 `cbor:"1,keyasint,omitempty"`
	// IsIdle reports that no call is writing receipts.
	IsIdle bool `cbor:"2,keyasint,omitempty"`
	// IsValid is false in the first request, which is answered at once.
	IsValid bool `cbor:"3,keyasint,omitempty"`
}

type receiptList struct {
	Cursor   receiptCursor `cbor:"1,keyasint"`
	Receipts []receipt     `cbor:"2,keyasint,omitempty"`
}

// receiptLog holds the latest receipts of this robot. The zero value is ready.
type receiptLog struct {
	changed notify.Signal

	mutex      sync.Mutex
	receipts   []receipt
	totalCount uint64
	fetchCount int
	finishTime time.Time
}

func (l *receiptLog) beginFetch() (finish func()) {
	l.update(func() { l.fetchCount++ })
	return func() { l.update(func() { l.fetchCount, l.finishTime = l.fetchCount-1, time.Now() }) }
}

func (l *receiptLog) addReceipts(receipts []receipt) {
	l.update(func() {
		l.receipts, l.totalCount = append(l.receipts, receipts...), l.totalCount+uint64(len(receipts))
		l.receipts = l.receipts[max(len(l.receipts)-maxReceiptCount, 0):]
	})
}

func (l *receiptLog) update(modify func()) {
	defer l.changed.Broadcast()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expireReceiptsLocked()
	modify()
}

func (l *receiptLog) expireReceiptsLocked() {
	if l.fetchCount == 0 && time.Since(l.finishTime) > receiptLifetime {
		l.receipts = nil
	}
}

// listReceipts returns the receipts after cursor, or all if cursor is from another process.
func (l *receiptLog) listReceipts(cursor receiptCursor) receiptList {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expireReceiptsLocked()
	newCount := min(l.totalCount-cursor.Count, uint64(len(l.receipts)))
	return receiptList{
		Cursor:   receiptCursor{Count: l.totalCount, IsIdle: l.fetchCount == 0, IsValid: true},
		Receipts: slices.Clone(l.receipts[len(l.receipts)-int(newCount):]),
	}
}

func (l *receiptLog) serveListReceipts(ctx context.Context, cursor receiptCursor) (receiptList, error) {
	ctx, cancel := context.WithTimeout(ctx, receiptPollTimeout)
	defer cancel()
	for {
		changed := l.changed.Wait()
		if list := l.listReceipts(cursor); list.Cursor != cursor || ctx.Err() != nil {
			return list, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// watchReceipts passes each answer of a member to visit, until ctx ends or the member refuses the request, as an agent of
// release 3 does. After any failure, visit receives a list whose cursor is idle and not valid.
func (m *Mesh) watchReceipts(ctx context.Context, name string, visit func(receiptList)) {
	for cursor, delay := (receiptCursor{}), time.Duration(0); notify.Sleep(ctx, delay) == nil; {
		list, err := Call(ctx, m, name, listReceiptsRoute, cursor)
		if err != nil {
			visit(receiptList{Cursor: receiptCursor{IsIdle: true}})
			if errors.Is(err, protocol.ErrUnknownRoute) {
				return
			}
			cursor, delay = receiptCursor{}, failurePeriod
			continue
		}
		visit(list)
		cursor, delay = list.Cursor, receiptPollInterval+2*m.estimateRoundTrip()
	}
}
