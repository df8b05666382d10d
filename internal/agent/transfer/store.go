// Package transfer stores what a site downloads for an update (signed plans, signed descriptors and verified
// segments) and replicates it to the site's other robots, so that any of them can continue the download.
//
// Every stored byte can be checked against a registry signature, and is checked when it is loaded or read.
// The files therefore need no write ordering: power loss only removes what was not reported as synced.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var (
	// ErrNotFound reports a plan that neither this robot nor a responsive peer holds.
	ErrNotFound = errors.New("transfer not found")
	// ErrRemoved reports the use of a Transfer after Store.Remove.
	ErrRemoved = errors.New("transfer was removed")
)

// Config configures a Store.
type Config struct {
	Directory string // used by this Store alone
	Trust     protocol.TrustSource
	Mesh      *peer.Mesh // nil disables replication
	Logger    *slog.Logger
}

// Store holds a robot's transfers. Its methods, and those of its transfers, are safe for concurrent use.
type Store struct {
	planDirectory, partDirectory string
	agePath                      string
	trust                        protocol.TrustSource
	mesh                         *peer.Mesh
	logger                       *slog.Logger
	checkSpace                   func(*Transfer) error
	notifyNewPlan                func(protocol.Plan)

	changed      notify.Signal // any change, here or at a peer
	localChanged notify.Signal // a change here
	announced    notify.Signal // a step of the replicator
	planFetches  singleflight.Group

	// logMutex orders the changes of logs, and guards their state in each Transfer. It is acquired before mutex.
	logMutex sync.Mutex
	// mutex also guards the other mutable fields of each Transfer and part. It is never held during I/O, so that a
	// leader whose disk hangs can still yield.
	mutex     sync.Mutex
	transfers map[object.Digest]*Transfer // by plan ID
	parts     map[object.Digest]*part     // by content digest
	// removed has the removed plans that an origin still announces, which must not be adopted again.
	removed  map[object.Digest]bool
	unsynced syncBatch
	// retained has the segments that the disk has failed to store, and failedPaths the files of their syncs.
	retained    map[segmentKey][]byte
	failedPaths map[string]bool
	// lastSequence is the highest planAge.Sequence.
	lastSequence int64
	// orphans has the paths of the parts that may belong to a log which could not be read whole. logMutex guards it.
	orphans map[object.Digest]string
	// trustChangeCount identifies the keys for which markRetiredLocked has run.
	trustChangeCount int
	reliability
	// storageRetryDelay is the pause after the latest failed write or sync, and syncedSegmentCount counts from that failure.
	storageRetryDelay  time.Duration
	syncedSegmentCount int
	// members has the decoded announcements of the live members, sorted by name.
	members []memberState
	// memberBuffer saves refreshMembersLocked an allocation.
	memberBuffer []peer.Member
}

// Open loads and verifies the transfers in config.Directory, and registers its routes with config.Mesh.
func Open(config Config) *Store {
	s := &Store{
		planDirectory: filepath.Join(config.Directory, "v1", "plans"), partDirectory: filepath.Join(config.Directory, "v1", "parts"),
		agePath: filepath.Join(config.Directory, "v1", "ages"), retained: map[segmentKey][]byte{}, failedPaths: map[string]bool{},
		trust: config.Trust, mesh: config.Mesh, logger: cmp.Or(config.Logger, slog.Default()),
		transfers: map[object.Digest]*Transfer{}, parts: map[object.Digest]*part{}, removed: map[object.Digest]bool{},
		unsynced: newSyncBatch(), orphans: map[object.Digest]string{}, checkSpace: func(*Transfer) error { return nil },
		notifyNewPlan: func(protocol.Plan) {},
	}
	s.loadTransfers()
	s.detectReadFailure()
	if s.mesh != nil {
		peer.Handle(s.mesh, planRoute, s.servePlan)
		peer.HandleStream(s.mesh, itemsRoute, s.serveItems)
		s.announceLocked() // Peers must never see this robot without what it holds.
	}
	return s
}

// Run syncs and replicates until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	if s.mesh != nil {
		group.Go(func() { s.runReplication(ctx) })
	}
	group.Go(func() { s.saveAgesPeriodically(ctx) })
	s.syncBatches(ctx)
	return nil
}

// Changed returns a channel that is closed when a transfer next changes, here or at a peer.
func (s *Store) Changed() <-chan struct{} { return s.changed.Wait() }

// SetPlanListener makes Add call listener before it stores a new plan. Call it before Run and Add.
func (s *Store) SetPlanListener(listener func(protocol.Plan)) { s.notifyNewPlan = listener }

// Add verifies and stores a plan, or returns the transfer that has its ID. From then on the transfer copies
// every descriptor and segment of that plan that a peer holds.
func (s *Store) Add(signed protocol.Signed[protocol.Plan]) (*Transfer, error) {
	t, err := s.newTransfer(signed, s.trust)
	if err != nil {
		return nil, err
	}

	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if existing := s.FindTransfer(t.ID()); existing != nil {
		return existing, existing.replaceSignature(signed)
	}
	s.notifyNewPlan(t.plan)
	if err := t.appendRecord(signed); err != nil {
		return nil, fmt.Errorf("store plan %s: %w", t.ID(), err)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSequence++
	t.sequence, t.useTime = s.lastSequence, time.Now()
	s.transfers[t.ID()], s.unsynced.paths[t.logPath], s.unsynced.paths[s.planDirectory] = t, true, true
	s.notifyLocalChange()
	return t, nil
}

// List returns the stored transfers, including those adopted from peers, sorted by ID.
func (s *Store) List() []*Transfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listLocked()
}

func (s *Store) listLocked() []*Transfer {
	return slices.SortedFunc(maps.Values(s.transfers), func(a, b *Transfer) int { return a.ID().Compare(b.ID()) })
}

// FindTransfer returns the stored transfer of a plan, or nil.
func (s *Store) FindTransfer(planID object.Digest) *Transfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.transfers[planID]
}

// Remove deletes a transfer, if it exists, and those of its parts for which no other transfer has a
// descriptor. Its blocked readers fail with ErrRemoved.
func (s *Store) Remove(planID object.Digest) (err error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	paths := s.detachTransfer(planID)
	if len(s.List()) == 0 {
		paths = slices.AppendSeq(paths, maps.Values(s.orphans))
		clear(s.orphans)
	}
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// detachTransfer returns the files that are no longer needed without a transfer.
func (s *Store) detachTransfer(planID object.Digest) (paths []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.transfers[planID]
	if t == nil {
		return nil
	}

	delete(s.transfers, planID)
	t.isRemoved, s.removed[planID] = true, true
	paths = []string{t.logPath}
	for _, described := range t.parts {
		if described.referenceCount--; described.referenceCount == 0 {
			delete(s.parts, described.descriptor.Part.Digest)
			paths = append(paths, described.path)
		}
	}
	if t.cancelFetch != nil {
		t.cancelFetch()
	}
	s.notifyLocalChange()
	return paths
}

func (s *Store) notifyLocalChange() {
	s.localChanged.Broadcast()
	s.changed.Broadcast()
}
