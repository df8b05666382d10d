package peer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// stepInterval is the greatest time between two steps of a Fetch.
	stepInterval = 250 * time.Millisecond

	// A Fetch runs up to maxRequestCount requests, or one while the LAN is congested.
	maxRequestCount = 8
	// Robots that supply each other run contendedRequestCount requests, so that each ends soon. Their busy ports on a switch have
	// round trips in this range, at which a single request would leave much of the capacity unused.
	contendedRequestCount                        = 3
	minContendedRoundTrip, maxContendedRoundTrip = 10 * time.Millisecond, 150 * time.Millisecond
	// A request is full at fullRequestSize bytes, of which each item counts for at least minItemSize.
	fullRequestSize, minItemSize = 1 << 20, 4 << 10
	// maxScannedSize bounds the work of one step: the size of the obtainable items that it considers.
	maxScannedSize = 2 * maxRequestCount * fullRequestSize
	// maxSourceDelay limits how far congestion extends a Source.Delay.
	maxSourceDelay = 10 * time.Second

	// A request moves to another source after idleTimeout without a byte, on an idle LAN. A full request also moves
	// if its rate is under 1/slowRateDivisor of the reference rate.
	idleTimeout, slowRateDivisor = time.Second, 8
	// initialReferenceRate, in bytes per second, applies until a full request has completed.
	initialReferenceRate = 1 << 20
)

// Source is a member that may hold an item.
type Source struct {
	*Member
	// Delay is how long, on an idle LAN, the item waits for a source with a shorter Delay.
	Delay time.Duration
	// IsFallback marks a source that is used only if the others are fallbacks too, or demoted.
	IsFallback bool
	// IsContended marks a source that other robots need too. It gets one request at a time.
	IsContended bool
}

// Demand describes the items, such as files or segments, that one Fetch obtains.
type Demand[Key comparable] struct {
	// Mutex is held during ListMissing, its iteration and ListSources.
	Mutex *sync.Mutex
	// ListMissing yields the key and size of each item, the most urgent first. A nil result ends the Fetch.
	ListMissing func() iter.Seq2[Key, int64]
	// ListSources returns a new slice.
	ListSources func(Key) []Source
	// Receive performs a request. It returns only errors for which the source is responsible.
	Receive func(context.Context, *Request[Key]) error
	// IsContended, unless nil, reports that other robots are fetching the same items. Mutex is held.
	IsContended func() bool
	// Changed, unless nil, reports new items or sources.
	Changed *notify.Signal
}

// fetcher is the state of one Fetch. Demand.Mutex guards the fields from requests on.
type fetcher[Key comparable] struct {
	Demand[Key]
	mesh     *Mesh
	finished chan struct{}
	running  sync.WaitGroup

	requests      map[*Request[Key]]bool
	isRequested   map[Key]bool
	waitingSince  map[Key]time.Time // for the items that have had only sources with a Delay
	referenceRate float64           // bytes per second of recent fast requests
	roundTrip     time.Duration     // the result of Mesh.estimateRoundTrip
}

// Request asks one member for items.
type Request[Key comparable] struct {
	Source string
	Keys   []Key

	fetcher        *fetcher[Key]
	size           int64
	cancel         context.CancelFunc
	response       *responseStream
	hasAlternative bool // Demand.Mutex guards it.
}

// Fetch requests the items of demand until it is done or ctx ends, and returns after all requests have. It requests
// each item from one member at a time, because on a shared medium a second request would slow down the first.
func Fetch[Key comparable](ctx context.Context, mesh *Mesh, demand Demand[Key]) {
	f := &fetcher[Key]{
		Demand: demand, mesh: mesh, finished: make(chan struct{}, 1), referenceRate: initialReferenceRate,
		requests: map[*Request[Key]]bool{}, isRequested: map[Key]bool{}, waitingSince: map[Key]time.Time{},
	}
	defer f.running.Wait()
	signal := cmp.Or(demand.Changed, new(notify.Signal))
	for changed := signal.Wait(); ctx.Err() == nil && !f.runStep(ctx); changed = signal.Wait() {
		select {
		case <-changed:
		case <-f.finished:
		case <-time.After(stepInterval):
		case <-ctx.Done():
		}
	}
}

// runStep starts the requests that are due.
func (f *fetcher[Key]) runStep(ctx context.Context) (isDone bool) {
	f.Mutex.Lock()
	defer f.Mutex.Unlock()
	missing := f.ListMissing()
	if missing == nil {
		return true
	}

	now := time.Now()
	f.roundTrip = f.mesh.estimateRoundTrip()
	for running := range f.requests {
		running.hasAlternative = slices.ContainsFunc(f.ListSources(running.Keys[len(running.Keys)-1]), func(other Source) bool {
			return other.Name != running.Source && !now.Before(other.DemotedUntil)
		})
	}

	for _, request := range f.assignItems(now, missing) {
		requestContext, cancel := context.WithCancel(ctx)
		request.cancel = cancel
		f.running.Go(func() {
			defer cancel()
			err := f.Receive(requestContext, request)
			if requestContext.Err() != nil {
				err = context.Canceled
			}
			f.finishRequest(request, err, time.Since(now))
		})
	}
	return false
}

func (f *fetcher[Key]) selectRequestLimit() int {
	isContended := f.roundTrip > minContendedRoundTrip && f.IsContended != nil && f.IsContended()
	switch {
	case isContended && f.roundTrip <= maxContendedRoundTrip:
		return contendedRequestCount
	case f.roundTrip <= idleRoundTrip:
		return maxRequestCount
	default:
		return 1
	}
}

// assignItems registers and returns the requests to start.
func (f *fetcher[Key]) assignItems(now time.Time, missing iter.Seq2[Key, int64]) (started []*Request[Key]) {
	limit, scannedSize := f.selectRequestLimit(), int64(0)
	for key, size := range missing {
		isAtRequestLimit := len(f.requests) >= limit && !slices.ContainsFunc(started, (*Request[Key]).hasCapacity)
		if scannedSize >= maxScannedSize || isAtRequestLimit {
			break
		}
		if f.isRequested[key] {
			continue
		}
		sources := f.ListSources(key)
		if len(sources) == 0 {
			continue
		}

		size = min(max(size, minItemSize), fullRequestSize)
		scannedSize += size
		sources = f.selectDueSources(now, key, sources)
		index := slices.IndexFunc(started, func(request *Request[Key]) bool {
			return request.hasCapacity() && slices.ContainsFunc(sources, func(source Source) bool { return source.Name == request.Source })
		})
		if index < 0 && len(f.requests) < limit {
			if name := f.selectSource(sources); name != "" {
				index, started = len(started), append(started, &Request[Key]{Source: name, fetcher: f})
			}
		}
		if index >= 0 {
			request := started[index]
			request.Keys, request.size = append(request.Keys, key), request.size+size
			f.requests[request], f.isRequested[key] = true, true
		}
	}
	return started
}

// selectDueSources returns those sources from which key may be requested now.
func (f *fetcher[Key]) selectDueSources(now time.Time, key Key, sources []Source) []Source {
	sources = slices.DeleteFunc(sources, func(source Source) bool { return now.Before(source.RetryTime) })
	sources = deleteUnlessAll(sources, func(source Source) bool { return now.Before(source.DemotedUntil) })
	sources = deleteUnlessAll(sources, func(source Source) bool { return source.IsFallback })
	if sources = deleteUnlessAll(sources, func(source Source) bool { return source.Delay > 0 }); len(sources) == 0 || sources[0].Delay == 0 {
		return sources
	}

	if f.waitingSince[key].IsZero() {
		f.waitingSince[key] = now
	}
	elapsed := now.Sub(f.waitingSince[key])
	return slices.DeleteFunc(sources, func(source Source) bool {
		return elapsed < min(extendTimeout(source.Delay, f.roundTrip), maxSourceDelay)
	})
}

// deleteUnlessAll deletes the inferior sources, unless there is no other.
func deleteUnlessAll(sources []Source, isInferior func(Source) bool) []Source {
	if slices.ContainsFunc(sources, func(source Source) bool { return !isInferior(source) }) {
		return slices.DeleteFunc(sources, isInferior)
	}
	return sources
}

// selectSource returns the source with the fewest requests, or "". A source gets another request, and so another
// connection, only if its running ones are full.
func (f *fetcher[Key]) selectSource(sources []Source) (name string) {
	requestCounts := map[string]int{"": maxRequestCount}
	for running := range f.requests {
		if requestCounts[running.Source]++; running.hasCapacity() {
			requestCounts[running.Source] += maxRequestCount
		}
	}
	for _, index := range rand.Perm(len(sources)) {
		source := sources[index]
		isAtLimit := source.IsContended && requestCounts[source.Name] > 0
		if !isAtLimit && requestCounts[source.Name] < requestCounts[name] {
			name = source.Name
		}
	}
	return name
}

func (f *fetcher[Key]) finishRequest(request *Request[Key], err error, duration time.Duration) {
	defer sendWakeup(f.finished)
	f.Mutex.Lock()
	defer f.Mutex.Unlock()
	for _, key := range request.Keys {
		if delete(f.isRequested, key); err == nil {
			delete(f.waitingSince, key)
		}
	}
	if !f.requests[request] {
		return
	}
	delete(f.requests, request)
	f.mesh.RecordFetch(request.Source, err)

	switch {
	case errors.Is(err, object.ErrCorrupt): // Concurrent requests count as one fault.
		for other := range f.requests {
			if other.Source == request.Source {
				other.cancel()
				delete(f.requests, other)
			}
		}
	case errors.Is(err, errSlowMember): // This ends the cancellations if all members are as slow.
		f.referenceRate /= 2
	case err == nil && request.response != nil && request.response.totalSize >= fullRequestSize/4: // A smaller response measures latency.
		rate := float64(request.response.totalSize) / duration.Seconds()
		if f.referenceRate = max(rate, 0.8*f.referenceRate); rate >= f.referenceRate/slowRateDivisor {
			f.mesh.setDemotion(request.Source, time.Time{})
		}
	}
}

func (r *Request[Key]) hasCapacity() bool { return r.size < fullRequestSize }

// Open sends message to the route of the source at path. Reads also fail if another source is likely to be faster.
func (r *Request[Key]) Open(ctx context.Context, path string, message any) (_ io.ReadCloser, err error) {
	if r.response, err = r.fetcher.mesh.openMonitoredStream(ctx, r.Source, path, message, r.isSlow); err != nil {
		return nil, err
	}
	return r.response, nil
}

func (r *Request[Key]) isSlow(bytesPerSecond int64, idleTime time.Duration) bool {
	f := r.fetcher
	f.Mutex.Lock()
	defer f.Mutex.Unlock()
	hasLowRate := !r.hasCapacity() && f.roundTrip <= idleRoundTrip && float64(bytesPerSecond) < f.referenceRate/slowRateDivisor
	return r.hasAlternative && (hasLowRate || idleTime >= extendTimeout(idleTimeout, f.roundTrip))
}
