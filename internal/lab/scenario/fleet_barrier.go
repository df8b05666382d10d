package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	barrierPath            = "/v1/barrier"
	presencePath           = "/v1/presence/"
	maxShardMessageSize    = 64 << 20
	controllerDialInterval = 500 * time.Millisecond
)

// shardMessage is what a shard sends when it reaches a barrier. Each step has two: before the shard reads
// its counters, and before the tags move. A last one follows the last step.
type shardMessage struct {
	Shard      int    `json:"shard"`
	ShardCount int    `json:"shard_count"`
	Error      string `json:"error,omitempty"`
	// The remaining fields describe the previous step.
	Sites   []FleetSiteResult `json:"sites,omitempty"`
	Faults  []FaultResult     `json:"faults,omitempty"`
	Host    HostResult        `json:"host"`
	Profile Profile           `json:"profile,omitempty"`
	// TreeDigests counts the robots that have each digest.
	TreeDigests map[string]int `json:"tree_digests,omitempty"`
	// EmulatedRobotCount counts the robots of emulated sites whose downloads are verified.
	EmulatedRobotCount int `json:"emulated_robots,omitempty"`
}

// tagMove is the controller's record of one moved tag.
type tagMove struct {
	Image testbed.Image `json:"image"`
	// Age is the time between the move and the response, so the machines need no common clock.
	Age time.Duration `json:"age_ns"`
}

// barrier holds the request of each shard until the controller releases them all.
type barrier struct {
	shardCount int
	arrivals   chan barrierArrival
	waiting    map[int]barrierArrival
	// departures receives the index of the first shard whose presence request has ended.
	departures chan string
}

func newBarrier(shardCount int) barrier {
	return barrier{shardCount: shardCount, arrivals: make(chan barrierArrival), departures: make(chan string, 1)}
}

func (b *barrier) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+barrierPath, b.serveArrival)
	mux.HandleFunc("GET "+presencePath+"{shard}", b.servePresence)
	return mux
}

// servePresence holds a request that lasts as long as its shard. TCP's keepalives end that of a machine without power.
func (b *barrier) servePresence(writer http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(writer).Flush() // A failure ends the request's context.
	<-request.Context().Done()
	select {
	case b.departures <- request.PathValue("shard"):
	default:
	}
}

type barrierArrival struct {
	message  shardMessage
	response chan []tagMove
}

func (b *barrier) serveArrival(writer http.ResponseWriter, request *http.Request) {
	arrival := barrierArrival{response: make(chan []tagMove, 1)}
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxShardMessageSize)).Decode(&arrival.message); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	for arrivals := b.arrivals; ; arrivals = nil {
		select {
		case arrivals <- arrival:
		case moves := <-arrival.response:
			_ = json.NewEncoder(writer).Encode(moves) // The shard reports a truncated response.
			return
		case <-request.Context().Done():
			return
		}
	}
}

// waitForShards returns the message of every shard, or the first failure of one and the messages before it.
func (b *barrier) waitForShards(ctx context.Context) ([]shardMessage, error) {
	b.waiting = map[int]barrierArrival{}
	var messages []shardMessage
	for len(messages) < b.shardCount {
		select {
		case arrival := <-b.arrivals:
			message := arrival.message
			if message.Error != "" {
				return messages, fmt.Errorf("shard %d: %s", message.Shard, message.Error)
			}
			if _, isDuplicate := b.waiting[message.Shard]; isDuplicate || message.ShardCount != b.shardCount {
				return messages, fmt.Errorf("shard %d of %d: expected %d distinct shards", message.Shard, message.ShardCount, b.shardCount)
			}
			b.waiting[message.Shard] = arrival
			messages = append(messages, message)
		case shard := <-b.departures:
			return messages, fmt.Errorf("shard %s has exited, or lost its connection", shard)
		case <-ctx.Done():
			return messages, fmt.Errorf("%d of %d shards reported: %w", len(messages), b.shardCount, context.Cause(ctx))
		}
	}
	return messages, nil
}

func (b *barrier) releaseShards(moves []tagMove) {
	for _, arrival := range b.waiting {
		arrival.response <- moves
	}
}

// postMessage returns when the controller at address releases the shards.
func postMessage(ctx context.Context, address string, message shardMessage) (moves []tagMove, err error) {
	body, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+barrierPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("wait for the controller: %w", err)
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&moves); err != nil {
		return nil, fmt.Errorf("decode the controller's response with status %d: %w", response.StatusCode, err)
	}
	return moves, nil
}

// announcePresence waits until the controller at address listens. The controller fails the run if it needs the shard after
// ctx has ended, the result has been closed or this process has exited.
func announcePresence(ctx context.Context, address string, shard int) (io.Closer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://", address, presencePath, shard), nil)
	if err != nil {
		return nil, err
	}
	for {
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err == nil {
			return response.Body, nil
		}
		if !errors.Is(err, syscall.ECONNREFUSED) || notify.Sleep(ctx, controllerDialInterval) != nil {
			return nil, fmt.Errorf("connect to the controller: %w", err)
		}
	}
}
