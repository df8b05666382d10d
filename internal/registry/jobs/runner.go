// Package jobs runs operations that outlast a request, such as collections and checks.
//
// A job lives in the memory of one node, and its caller holds its checkpoint. So a job needs no write to etcd, and
// continues on another node after a failure. Both attempts may run for a while, which each operation must tolerate.
package jobs

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const (
	// idleTimeout is how long a job and its result outlive the last poll.
	idleTimeout = time.Minute
	// maxJobsPerToken replaces the limit on running requests, which does not count jobs.
	maxJobsPerToken = 64
	maxIDLength     = 128
)

var forwardRoute = protocol.NewRoute[tokenPoll, protocol.JobStatus]("jobs/forward", protocol.ScopeNode)

// tokenPoll is a poll with its authenticated caller.
type tokenPoll struct {
	TokenID string           `cbor:"1,keyasint"`
	Poll    protocol.JobPoll `cbor:"2,keyasint"`
}

// NodeCaller runs send with the means to reach the named node. It fails once that node stops answering.
type NodeCaller func(ctx context.Context, nodeName string, send func(ctx context.Context, transport http.RoundTripper, endpoint string) error) error

// Runner holds the jobs of one node. It is safe for concurrent use.
type Runner struct {
	nodeName  string
	callNode  NodeCaller
	listNodes func(context.Context) ([]string, error)
	running   sync.WaitGroup

	mutex sync.Mutex
	// jobs is keyed by token ID and job ID. It is nil after Close.
	jobs map[string]map[string]*job
}

// NewRunner returns a Runner that serves polls on router. listNodes names the nodes that run jobs. The caller must call Close.
func NewRunner(router *access.Router, nodeName string, callNode NodeCaller, listNodes func(context.Context) ([]string, error)) *Runner {
	r := &Runner{nodeName: nodeName, callNode: callNode, listNodes: listNodes, jobs: map[string]map[string]*job{}}
	access.Register(router, protocol.PollJob, r.pollJob)
	access.Register(router, forwardRoute, r.pollLocalJob)
	return r
}

// Close cancels all jobs and waits for them.
func (r *Runner) Close() {
	r.mutex.Lock()
	for _, jobs := range r.jobs {
		for _, canceled := range jobs {
			canceled.idleTimer.Stop()
			canceled.cancel()
		}
	}
	r.jobs = nil
	r.mutex.Unlock()
	r.running.Wait()
}

// Register serves both routes of an operation. The context of handle has the caller's access.Principal.
func Register[Request, Response any](router *access.Router, runner *Runner, route protocol.JobRoute[Request, Response], handle func(context.Context, Request) (Response, error)) {
	access.Register(router, route.Blocking, handle)
	access.Register(router, route.Start, func(ctx context.Context, request protocol.JobRequest[Request]) (protocol.JobStatus, error) {
		if err := access.CheckRequestRepositories(ctx, request.Request); err != nil {
			return protocol.JobStatus{}, err
		}
		return runner.serveStart(ctx, request.ID, request.Checkpoint, func(ctx context.Context) (any, error) { return handle(ctx, request.Request) })
	})
}

// serveStart releases the job if all its start requests end before their responses, because no caller then knows its node.
func (r *Runner) serveStart(ctx context.Context, jobID string, checkpoint []byte, run func(context.Context) (any, error)) (protocol.JobStatus, error) {
	started, err := r.startJob(ctx, jobID, checkpoint, run)
	if err != nil {
		return protocol.JobStatus{}, err
	}
	started.startCount.Add(1)
	status := started.waitForStatus(ctx, 0)
	if ctx.Err() != nil && started.startCount.Add(-1) == 0 {
		r.releaseJob(access.GetPrincipal(ctx).TokenID, jobID)
	}
	return status, nil
}

// startJob returns the existing job if a request is repeated.
func (r *Runner) startJob(ctx context.Context, jobID string, checkpoint []byte, run func(context.Context) (any, error)) (*job, error) {
	caller := access.GetPrincipal(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch jobs := r.jobs[caller.TokenID]; {
	case jobID == "" || len(jobID) > maxIDLength:
		return nil, protocol.Errorf(protocol.CodeInvalid, "invalid job ID of %d bytes: expected 1 to %d", len(jobID), maxIDLength)
	case r.jobs == nil:
		return nil, protocol.Errorf(protocol.CodeUnavailable, "node %s is stopping", r.nodeName)
	case jobs[jobID] != nil:
		return jobs[jobID], nil
	case len(jobs) >= maxJobsPerToken:
		return nil, protocol.Errorf(protocol.CodeOverloaded, "the token has %d jobs on node %s", len(jobs), r.nodeName)
	case jobs == nil:
		r.jobs[caller.TokenID] = map[string]*job{}
	}

	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	started := &job{
		cancel: cancel, ended: make(chan struct{}), initialCheckpoint: checkpoint,
		idleTimer: time.AfterFunc(idleTimeout, func() { r.releaseJob(caller.TokenID, jobID) }),
		status:    protocol.JobStatus{State: protocol.JobRunning, Node: r.nodeName},
	}
	r.jobs[caller.TokenID][jobID] = started
	r.running.Go(func() { started.runOperation(ctx, run) })
	return started, nil
}

func (r *Runner) releaseJob(tokenID, jobID string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if released := r.jobs[tokenID][jobID]; released != nil {
		released.idleTimer.Stop()
		released.cancel()
		delete(r.jobs[tokenID], jobID)
	}
	if len(r.jobs[tokenID]) == 0 {
		delete(r.jobs, tokenID)
	}
}

func (r *Runner) pollJob(ctx context.Context, poll protocol.JobPoll) (status protocol.JobStatus, err error) {
	request := tokenPoll{TokenID: access.GetPrincipal(ctx).TokenID, Poll: poll}
	if poll.Node == "" && poll.IsReleased {
		return newEndStatus(poll, protocol.JobLost), r.releaseOnAllNodes(ctx, poll)
	}
	if poll.Node == r.nodeName {
		return r.pollLocalJob(ctx, request)
	}
	err = r.callNode(ctx, poll.Node, func(ctx context.Context, transport http.RoundTripper, endpoint string) (err error) {
		status, err = forwardRoute.Invoke(ctx, transport, endpoint, request)
		return err
	})
	if err != nil {
		return newEndStatus(poll, protocol.JobUnreachable), nil
	}
	return status, nil
}

func (r *Runner) releaseOnAllNodes(ctx context.Context, poll protocol.JobPoll) error {
	r.releaseJob(access.GetPrincipal(ctx).TokenID, poll.ID) // The list needs a quorum.
	names, err := r.listNodes(ctx)
	var running sync.WaitGroup
	for _, name := range names {
		running.Go(func() {
			_, _ = r.pollJob(ctx, protocol.JobPoll{ID: poll.ID, Node: name, IsReleased: true}) // An unreachable node is no error.
		})
	}
	running.Wait()
	return err
}

func (r *Runner) pollLocalJob(ctx context.Context, request tokenPoll) (protocol.JobStatus, error) {
	if request.Poll.IsReleased {
		r.releaseJob(request.TokenID, request.Poll.ID)
	}
	r.mutex.Lock()
	polled := r.jobs[request.TokenID][request.Poll.ID]
	r.mutex.Unlock()
	if polled == nil {
		return newEndStatus(request.Poll, protocol.JobLost), nil
	}
	return polled.waitForStatus(ctx, request.Poll.CheckpointNumber), nil
}

func newEndStatus(poll protocol.JobPoll, state protocol.JobState) protocol.JobStatus {
	failure := protocol.Errorf(protocol.CodeUnavailable, "the job on node %.64q is %s", poll.Node, state)
	return protocol.JobStatus{State: state, Node: poll.Node, Failure: protocol.ConvertError(failure)}
}
