package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/defect"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// findBatchCount is the number of digests in one request of FindMissing.
	findBatchCount = 2048
	// findTimeout is the time after which a member that has not answered counts as holding nothing.
	findTimeout = 5 * time.Second
)

var (
	findObjectsRoute = protocol.NewRoute[[]object.Digest, protocol.IndexSet]("peer/find-objects", "").WithRequestLimit(40 * findBatchCount)
	readObjectsRoute = protocol.NewRoute[[]object.Digest, protocol.Stream]("peer/read-objects", "")
	// Every agent with listReceiptsRoute has readObjectsIfIdleRoute.
	readObjectsIfIdleRoute = protocol.NewRoute[readRequest, protocol.Stream]("peer/read-objects-if-idle", "")
)

type readRequest struct {
	Digests []object.Digest `cbor:"1,keyasint"`
	Limits  uploadLimits    `cbor:"2,keyasint"`
}

// FindMissing returns the digests that no responsive, trusted member holds, in their original order, and the
// members whose answers are complete or are not needed. The error is that of ctx.
func (m *Mesh) FindMissing(ctx context.Context, digests []object.Digest) (missing []object.Digest, searchedMembers []string, err error) {
	queryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	search := &objectSearch{missing: make(map[object.Digest]bool, len(digests))}
	for _, digest := range digests {
		search.missing[digest] = true
	}
	batches := slices.Collect(slices.Chunk(digests, findBatchCount))
	var group sync.WaitGroup
	members := m.Members()
	hasFailed := make([]bool, len(members))
	for memberIndex, member := range members {
		if member.IsDistrusted() {
			continue
		}
		group.Go(func() {
			// Each member gets another order, so an object that many members hold is queried about once.
			for _, index := range rand.Perm(len(batches)) {
				if err := m.queryMember(queryContext, member, search, batches[index]); err != nil {
					m.logger.Debug("find objects", "peer", member.Name, "error", err)
					hasFailed[memberIndex] = true
					return
				}
			}
			if search.isComplete() {
				cancel()
			}
		})
	}
	group.Wait()
	for index, member := range members {
		if !hasFailed[index] {
			searchedMembers = append(searchedMembers, member.Name)
		}
	}
	return search.filterMissing(digests), searchedMembers, ctx.Err()
}

func (m *Mesh) queryMember(ctx context.Context, member Member, search *objectSearch, batch []object.Digest) error {
	if batch = search.filterMissing(batch); len(batch) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, extendTimeout(findTimeout, member.RoundTrip))
	defer cancel()
	held, err := Call(ctx, m, member.Name, findObjectsRoute, batch)
	if err != nil {
		return err
	}
	isHeld, err := held.Expand(len(batch))
	if err != nil {
		return err
	}
	search.mutex.Lock()
	defer search.mutex.Unlock()
	for index, digest := range batch {
		if isHeld[index] {
			delete(search.missing, digest)
		}
	}
	return nil
}

// objectSearch is the set of digests that no member has reported yet.
type objectSearch struct {
	mutex   sync.Mutex
	missing map[object.Digest]bool
}

func (s *objectSearch) filterMissing(digests []object.Digest) []object.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool { return !s.missing[digest] })
}

func (s *objectSearch) isComplete() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.missing) == 0
}

func (m *Mesh) serveFindObjects(_ context.Context, digests []object.Digest) (protocol.IndexSet, error) {
	return protocol.NewIndexSet(len(digests), func(index int) bool {
		return m.config.HasObject != nil && m.config.HasObject(digests[index])
	}), nil
}

func (m *Mesh) serveReadObjects(ctx context.Context, digests []object.Digest, output *protocol.ResponseStream) error {
	return m.serveReadObjectsIfIdle(ctx, readRequest{Digests: digests}, output)
}

// serveReadObjectsIfIdle writes a compressed object stream of those objects that this agent holds. A corrupt object
// truncates the stream before the object's last byte.
func (m *Mesh) serveReadObjectsIfIdle(ctx context.Context, request readRequest, output *protocol.ResponseStream) error {
	if m.config.Objects == nil {
		return nil
	}
	progress, finishUpload, err := m.uploads.beginUpload(selectLargeObjects(ctx, m.config.Objects, request.Digests), request.Limits)
	if err != nil {
		return err
	}
	defer finishUpload()
	buffered := bufio.NewWriterSize(&frameWriter{output: io.MultiWriter(output, progress), isLinkIdle: func() bool { return isFastAndIdle(ctx) }}, frameContentSize)
	for _, digest := range request.Digests {
		err := object.WriteStream(ctx, buffered, verifyingSource{m.config.Objects}, digest)
		if errors.Is(err, object.ErrCorrupt) && m.config.ReportCorrupt != nil {
			m.config.ReportCorrupt(digest)
		}
		if err != nil && !errors.Is(err, errNotOpened) {
			return errors.Join(err, buffered.Flush(), output.Flush())
		}
	}
	return buffered.Flush()
}

// errNotOpened marks the failure to open an object, after which the stream can continue.
var errNotOpened = errors.New("open object")

// verifyingSource opens objects whose Read returns the last byte only if the content matches the digest.
type verifyingSource struct{ source object.Source }

func (s verifyingSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.source.OpenObject(ctx, digest)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotOpened, err)
	}
	verifier := object.NewVerifyingReader(reader, object.Info{Digest: digest, Size: reader.Size()})
	return &withholdingReader{Reader: reader, verifier: verifier, remaining: reader.Size()}, nil
}

type withholdingReader struct {
	object.Reader
	verifier  io.Reader
	remaining int64
}

func (r *withholdingReader) Read(buffer []byte) (int, error) {
	count, err := r.verifier.Read(buffer)
	if defect.IsEnabled(defect.CorruptResponses) {
		clear(buffer[:count])
	}
	if r.remaining -= int64(count); r.remaining <= 0 {
		if _, err := io.Copy(io.Discard, r.verifier); err != nil {
			return 0, err
		}
	}
	return count, err
}
