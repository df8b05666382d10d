package protocol

import "time"

// JobPollDuration is how long a node holds a request about a running job. It is below any load balancer's timeout.
const JobPollDuration = time.Second

// PollJob returns the status of a job of the caller's token. Any node answers it. A job that nobody polls is canceled.
var PollJob = NewRoute[JobPoll, JobStatus]("jobs/poll", ScopeInspect)

// JobRoute is an operation that may outlast any request.
type JobRoute[Request, Response any] struct {
	// Start starts the job on the node that receives it, unless that has a job with the same ID.
	Start Route[JobRequest[Request], JobStatus]
	// Blocking runs the operation within one request. Release 3 has only this route.
	Blocking Route[Request, Response]
}

// NewJobRoute returns the job that performs the operation of blocking.
func NewJobRoute[Request, Response any](blocking Route[Request, Response]) JobRoute[Request, Response] {
	start := Route[JobRequest[Request], JobStatus]{Path: blocking.Path + "/start", Scope: blocking.Scope, MaxRequestSize: blocking.MaxRequestSize, MaxResponseSize: MaxMessageSize}
	return JobRoute[Request, Response]{Start: start, Blocking: blocking}
}

// WithCheckpoints returns r with a request limit that admits any JobStatus.Checkpoint.
func (r JobRoute[Request, Response]) WithCheckpoints() JobRoute[Request, Response] {
	r.Start = r.Start.WithRequestLimit(MaxMessageSize)
	return r
}

// JobRequest starts a job, or continues one that has failed or was lost.
type JobRequest[Request any] struct {
	// ID is new for each attempt.
	ID      string  `cbor:"1,keyasint"`
	Request Request `cbor:"2,keyasint"`
	// Checkpoint is the latest JobStatus.Checkpoint of the earlier attempts.
	Checkpoint []byte `cbor:"3,keyasint,omitempty"`
}

// JobPoll names a job.
type JobPoll struct {
	ID string `cbor:"1,keyasint"`
	// Node and CheckpointNumber are those of the latest JobStatus.
	Node             string `cbor:"2,keyasint"`
	CheckpointNumber int    `cbor:"3,keyasint,omitempty"`
	// IsReleased cancels the job and discards its result. Without Node, it does that on every node.
	IsReleased bool `cbor:"4,keyasint,omitempty"`
}

// JobState is the stage of a job.
type JobState string

// The states of a job.
const (
	JobRunning   JobState = "running"
	JobSucceeded JobState = "succeeded"
	JobFailed    JobState = "failed"
	// JobUnreachable means that the job's node did not answer another node.
	JobUnreachable JobState = "unreachable"
	// JobLost means that the job's node has restarted, or has canceled it.
	JobLost JobState = "lost"
)

// JobStatus describes one attempt at a job.
type JobStatus struct {
	State    JobState    `cbor:"1,keyasint"`
	Node     string      `cbor:"2,keyasint"`
	Progress JobProgress `cbor:"3,keyasint,omitzero"`
	// Checkpoint lets any node continue the job. It is set only if CheckpointNumber exceeds that of the JobPoll.
	Checkpoint       []byte `cbor:"4,keyasint,omitempty"`
	CheckpointNumber int    `cbor:"5,keyasint,omitempty"`
	// Result is the encoded response in state JobSucceeded.
	Result []byte `cbor:"6,keyasint,omitempty"`
	// Failure is set in states JobFailed, JobUnreachable and JobLost.
	Failure *Error `cbor:"7,keyasint,omitempty"`
}

// JobProgress is the position of a job in its current step. It is only displayed.
type JobProgress struct {
	Step      string `cbor:"1,keyasint"`
	DoneCount int    `cbor:"2,keyasint,omitempty"`
	// TotalCount is 0 for a step that counts nothing.
	TotalCount int `cbor:"3,keyasint,omitempty"`
}
