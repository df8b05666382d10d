package planner

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// attemptRecordDelay spares short jobs two metadata writes. No job fills a node's memory sooner.
	attemptRecordDelay = 250 * time.Millisecond
	// attemptCallTimeout limits a question to another node, and the deletion of a record.
	attemptCallTimeout = 5 * time.Second
)

// processRoute returns attemptLog.processID.
var processRoute = protocol.NewRoute[protocol.Empty, string]("node/planner-process", protocol.ScopeNode)

// attempt is the record of a running computation, under "JOB/ID". It outlives the computation if its node dies.
type attempt struct {
	Node      string        `cbor:"1,keyasint"`
	ProcessID string        `cbor:"2,keyasint"`
	Uptime    time.Duration `cbor:"3,keyasint"`
}

// attemptLog lets the node that takes over a job learn that other nodes died while they ran it.
type attemptLog struct {
	store     *metadata.Store
	table     *kv.Table[attempt]
	nodeName  string
	processID string
	// getProcessID asks another node.
	getProcessID func(ctx context.Context, nodeName string) (string, error)
}

func newAttemptLog(store *metadata.Store, nodeName string, getProcessID func(context.Context, string) (string, error)) *attemptLog {
	return &attemptLog{store, kv.NewTable[attempt](store.KV, "job-attempts"), nodeName, rand.Text(), getProcessID}
}

// countLost returns the number of attempts at the job with key whose process has ended or does not answer.
func (l *attemptLog) countLost(ctx context.Context, key object.Digest) (lostCount int, err error) {
	records, _, err := l.table.List(ctx, key.Hex())
	for _, record := range records {
		currentID := l.processID
		if record.Value.Node != l.nodeName {
			currentID, _ = l.getProcessID(ctx, record.Value.Node) // An unreachable node has no ID.
		}
		if currentID != record.Value.ProcessID {
			lostCount++
		}
	}
	return lostCount, err
}

// startAttempt records an attempt at the job with key until finish is called. A failed write only loses that record.
func (l *attemptLog) startAttempt(ctx context.Context, key object.Digest) (finish func()) {
	running, stop := context.WithCancel(ctx)
	var recorder sync.WaitGroup
	recorder.Go(func() {
		if notify.Sleep(running, attemptRecordDelay) != nil {
			return
		}
		recordKey := key.Hex() + "/" + rand.Text()
		if uptime, err := l.store.Clock.GetUptime(ctx); err == nil {
			_, _ = l.table.CompareAndPut(ctx, recordKey, 0, attempt{l.nodeName, l.processID, uptime})
		}

		// A node that shuts down did not die of the job.
		<-running.Done()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptCallTimeout)
		defer cancel()
		_, _ = l.store.KV.Commit(ctx, kv.Transaction{Then: []kv.Operation{l.table.Delete(recordKey)}})
	})
	return func() {
		stop()
		recorder.Wait()
	}
}

// expireAttempts deletes the records that are older than planLifetime.
func (l *attemptLog) expireAttempts(ctx context.Context) error {
	uptime, uptimeErr := l.store.Clock.GetUptime(ctx)
	records, _, listErr := l.table.List(ctx, "")
	if err := errors.Join(uptimeErr, listErr); err != nil {
		return err
	}

	records = slices.DeleteFunc(records, func(record kv.Record[attempt]) bool { return uptime-record.Value.Uptime <= planLifetime })
	_, err := gc.DeleteUnchanged(ctx, l.store, l.table, records)
	return err
}

func (s *Service) getProcessID(ctx context.Context, nodeName string) (processID string, err error) {
	node, err := s.config.Metadata.Nodes.Table().Get(ctx, nodeName)
	if err != nil {
		return "", err
	}
	err = s.config.Packs.CallNode(ctx, nodeName, attemptCallTimeout, func(ctx context.Context) (err error) {
		processID, err = processRoute.Invoke(ctx, transport.RequirePeer(s.config.Transport, node.Key), node.Value.Endpoint, protocol.Empty{})
		return err
	})
	return processID, err
}
