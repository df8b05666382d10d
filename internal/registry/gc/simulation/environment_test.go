package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

var errMessageLost = errors.New("simulated message loss")

// newMessageRandom depends only on the seed, the time and label, not on the order in which goroutines ask.
func (s *simulation) newMessageRandom(label string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write(binary.LittleEndian.AppendUint64([]byte(label), uint64(time.Now().UnixNano())))
	return rand.New(rand.NewPCG(s.seed, hash.Sum64()))
}

// delayTransaction lets other operations run between a transaction and the reads that it depends on. The seed
// selects the table whose writes are delayed, if any.
func (s *simulation) delayTransaction(label string, transaction clientv3.Op) {
	table := [...]string{"", "", "packs", "packs", "versions"}[s.seed%5]
	if random := s.newMessageRandom(label); table != "" && s.hasFaults.Load() && writesTable(transaction, table) && random.IntN(3) == 0 {
		s.delayedMessageCount.Add(1)
		defer s.delayedMessageCount.Add(-1)
		_ = notify.Sleep(s.lifetime, drawDuration(random, time.Second))
	}
}

func writesTable(operation clientv3.Op, table string) bool {
	_, nested, _ := operation.Txn()
	return !operation.IsGet() && bytes.HasPrefix(operation.KeyBytes(), []byte(tablePrefix+table+"/")) ||
		slices.ContainsFunc(nested, func(child clientv3.Op) bool { return writesTable(child, table) })
}

// transmitMessage waits, in virtual time, for the delivery of one message, and reports whether it is lost.
func (s *simulation) transmitMessage(label string) (isLost bool) {
	random := s.newMessageRandom(label)
	maxDelay, draw := time.Millisecond, random.IntN(10_000)
	if s.hasFaults.Load() {
		s.delayedMessageCount.Add(1)
		defer s.delayedMessageCount.Add(-1)
		switch {
		case draw < 1:
			maxDelay = 30 * time.Second // Exceeds the timeouts of reads and metadata operations.
		case draw < 200:
			maxDelay = 400 * time.Millisecond // Exceeds a whole collection.
		case draw < 600:
			maxDelay = 20 * time.Millisecond
		case draw < 650:
			isLost = true
		}
	}
	_ = notify.Sleep(s.lifetime, time.Duration(1+random.Int64N(int64(maxDelay))))
	return isLost
}

// transport carries the requests of one node to the routers of the others.
type transport struct{ sender *node }

// RoundTrip delivers the request even if the caller has stopped waiting, as a network may.
func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	s := t.sender.simulation
	nodes := s.listNodes()
	receiver := nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.name == request.URL.Host })]
	if t.sender.isIsolated.Load() || t.sender.isKilled() || receiver.isIsolated.Load() || receiver.isKilled() || !receiver.hasStarted.Load() {
		return nil, errMessageLost
	}
	if strings.HasSuffix(request.URL.Path, "/ping") {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	// The start of a body names the file and the range. The rest depends on the order of a pack's chunks.
	label := t.sender.name + request.URL.String() + string(body[:min(len(body), 40)])
	return runDetached(request.Context(), func() (*http.Response, error) {
		if s.transmitMessage(label) || receiver.isKilled() {
			return nil, errMessageLost
		}
		delivered, recorder := request.WithContext(receiver.lifetime), httptest.NewRecorder()
		delivered.Body = io.NopCloser(bytes.NewReader(body))
		receiver.router.ServeHTTP(recorder, delivered)
		content := recorder.Body.Bytes()
		if isRead := strings.HasSuffix(request.URL.Path, "/read"); isRead && s.corruptsReads.Load() && len(content)%3 == 1 {
			clear(content)
		}
		if receiver.isKilled() || s.transmitMessage(label) {
			return nil, errMessageLost
		}
		return &http.Response{StatusCode: recorder.Code, Body: io.NopCloser(recorder.Body)}, nil
	})
}

// runDetached stops waiting for operation, but does not stop it, when ctx ends.
func runDetached[T any](ctx context.Context, operation func() (T, error)) (T, error) {
	var result, zero T
	err, done := ctx.Err(), make(chan struct{})
	if err != nil {
		return zero, err
	}
	go func() {
		defer close(done)
		result, err = operation()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// memoryIndex is a packstore.Index for a few packs.
type memoryIndex struct {
	mutex     sync.Mutex
	locations []index.Location
}

func (*memoryIndex) ListPacks() ([]uuid.UUID, error) { return nil, nil }
func (*memoryIndex) Failure() error                  { return nil }
func (*memoryIndex) Reset() error                    { return errors.ErrUnsupported }
func (*memoryIndex) Close() error                    { return nil }

func (x *memoryIndex) AddPack(packID uuid.UUID, entries []pack.Entry) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, entry := range entries {
		x.locations = append(x.locations, index.Location{PackID: packID, Entry: entry})
	}
	return nil
}

func (x *memoryIndex) RemovePack(packID uuid.UUID) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.locations = slices.DeleteFunc(x.locations, func(location index.Location) bool { return location.PackID == packID })
	return nil
}

func (x *memoryIndex) HasPack(packID uuid.UUID) (bool, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.ContainsFunc(x.locations, func(location index.Location) bool { return location.PackID == packID }), nil
}

func (x *memoryIndex) FindLocations(digests ...object.Digest) (found []index.Location, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, location := range x.locations {
		if slices.Contains(digests, location.Digest) {
			found = append(found, location)
		}
	}
	return found, nil
}
