// Package history records what clients send and receive while faults are injected, and checks the
// record against each promise in docs/reference/promises.md. It shares no code with the product.
package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const formatVersion = 1

// Kind is the type of an Operation.
type Kind string

// Operations of registry clients.
const (
	// KindPush uploads Content and moves the tag Reference to it.
	KindPush Kind = "push"
	// KindOCIPush does the same through the OCI API, to a tag that nothing else writes.
	KindOCIPush       Kind = "oci-push"
	KindSetTag        Kind = "set-tag"
	KindGetTag        Kind = "get-tag"
	KindDeleteTag     Kind = "delete-tag"
	KindDeleteVersion Kind = "delete-version"
	// KindFetch pulls Reference into an empty directory and hashes its files.
	KindFetch Kind = "fetch"
	// KindAudit repeats a fetch or "wisp fsck" until it succeeds or the recovery timeout expires.
	KindAudit        Kind = "audit"
	KindCollect      Kind = "collect"
	KindAcquireLease Kind = "acquire-lease"
	KindRequestPlan  Kind = "request-plan"
)

// Operations on a robot, which is their Client.
const (
	KindStatus Kind = "status"
	KindPull   Kind = "pull"
	KindExport Kind = "export"
	KindRun    Kind = "run"
)

// Operations of an operator.
const (
	// KindFleetStatus and KindRolloutWait fill Listed and Actual for the version Digest of the tag Reference.
	KindFleetStatus Kind = "fleet-status"
	KindRolloutWait Kind = "rollout-wait"
	// KindRestore restores a backup into a new cluster, and fills Restore.
	KindRestore Kind = "restore"
)

// Operations of the test harness.
const (
	KindFault Kind = "fault"
	// KindUpdate lasts from a tag move until every robot of Site has the image.
	KindUpdate Kind = "update"
	// KindPeerUpdate lasts from the damage to one robot until the others of Site have the image.
	KindPeerUpdate Kind = "peer-update"
	// KindRecovery waits for a condition that must hold within the recovery timeout.
	KindRecovery Kind = "recovery"
	// KindCrash is the exit of a daemon that no fault stopped.
	KindCrash Kind = "crash"
)

// Outcome classifies the result of an Operation.
type Outcome string

// A write with OutcomeFailed or OutcomeInterrupted may take effect at any later time, or never.
const (
	OutcomeOK       Outcome = "ok"
	OutcomeNotFound Outcome = "not-found"
	OutcomeConflict Outcome = "conflict"
	OutcomeFailed   Outcome = "failed"
	// OutcomeInterrupted means that the harness stopped the client.
	OutcomeInterrupted Outcome = "interrupted"
)

// Operation is one line of a history file: a request with its response, or a fault.
type Operation struct {
	FormatVersion int       `json:"version"`
	Kind          Kind      `json:"kind"`
	Client        string    `json:"client,omitempty"`
	Start         time.Time `json:"start"`
	End           time.Time `json:"end"`
	Outcome       Outcome   `json:"outcome"`
	Error         string    `json:"error,omitempty"`
	// Node is the registry node that answered, if the client selected it.
	Node string `json:"node,omitempty"`
	// Site is empty for a fault of the registry.
	Site       string  `json:"site,omitempty"`
	Reference  string  `json:"reference,omitempty"`
	Digest     string  `json:"digest,omitempty"`
	IfSequence *uint64 `json:"if_sequence,omitempty"`
	// RolloutAction is set for a KindCommand, and for a KindSetTag that starts, changes or ends a site's own version. Sequence and Digest
	// are then those that the site must see, and the sequence may skip.
	RolloutAction string        `json:"rollout_action,omitempty"`
	Kept          KeptCandidate `json:"kept,omitzero"`
	// Sequence is a tag's sequence or a lease's epoch.
	Sequence uint64 `json:"sequence,omitempty"`
	// Content is a hash of the names and contents of an image's files, computed by the harness.
	Content string `json:"content,omitempty"`
	// MissingBytes is the size of the files that Site lacked before an update.
	MissingBytes int64 `json:"missing_bytes,omitempty"`
	// PayloadBytes is the payload that the uplink carried to Site during an update.
	PayloadBytes int64 `json:"payload_bytes,omitempty"`
	// FirstReady and AllReady, unless zero, are times at which one robot and all robots had the image of an update.
	FirstReady time.Time `json:"first_ready,omitzero"`
	AllReady   time.Time `json:"all_ready,omitzero"`
	// TransferTime is how long the uplink needs for the bytes that were missing at the start of a KindPeerUpdate.
	TransferTime time.Duration `json:"transfer_time_ns,omitempty"`
	// Listed is what the registry says about the robots. Actual is what their own stores held afterward.
	Listed  []RobotState `json:"listed,omitempty"`
	Actual  []RobotState `json:"actual,omitempty"`
	Restore Restore      `json:"restore,omitzero"`
	Fault   Fault        `json:"fault,omitzero"`
	Command Command      `json:"command,omitzero"`
	Event   Event        `json:"event,omitzero"`
	// ProcessID is that of the agent that ran a KindHook or KindHealthCheck.
	ProcessID int `json:"process_id,omitempty"`
	// HasPublisherKeys and IsRelease3 belong to KindEnroll, and RestartLimit to KindLimitRestarts.
	HasPublisherKeys bool `json:"has_publisher_keys,omitempty"`
	IsRelease3       bool `json:"is_release3,omitempty"`
	RestartLimit     int  `json:"restart_limit,omitempty"`
}

// RobotState describes one robot for one tag.
type RobotState struct {
	Name   string `json:"name"`
	Site   string `json:"site"`
	Digest string `json:"digest,omitempty"`
	// Reason is why a listed robot is behind.
	Reason string `json:"reason,omitempty"`
	// IsUnknown is set for an actual robot of which the registry may have no record yet.
	IsUnknown bool `json:"is_unknown,omitempty"`
}

// Restore holds the details of an Operation of KindRestore.
type Restore struct {
	// IsDamaged means that a stored file was corrupted after the last successful backup.
	IsDamaged bool `json:"is_damaged,omitempty"`
	// IsVerified means that "wisp backup verify" accepted the snapshot.
	IsVerified bool `json:"is_verified,omitempty"`
	// LostVersions are in the snapshot, but absent from the new cluster or reported as damaged.
	LostVersions []string `json:"lost_versions,omitempty"`
	// MisreportedVersions are reported as damaged, but do not reference the corrupted file.
	MisreportedVersions []string `json:"misreported_versions,omitempty"`
	// Output is what the command printed.
	Output string `json:"output,omitempty"`
}

// Fault holds the details of an Operation of KindFault.
type Fault struct {
	Action  string   `json:"action"`
	Targets []string `json:"targets,omitempty"`
	// FileKind is the kind of file that the fault damaged, or failed to access.
	FileKind string `json:"file_kind,omitempty"`
	// Phase is the phase of a push or an update in which the fault started.
	Phase string `json:"phase,omitempty"`
	// The fault was fully in effect between ActiveStart and ActiveEnd.
	ActiveStart time.Time `json:"active_start,omitzero"`
	ActiveEnd   time.Time `json:"active_end,omitzero"`
	Effects
	// StallLimit, unless zero, is how long the fault may delay a push or a fetch.
	StallLimit time.Duration `json:"stall_limit_ns,omitempty"`
}

// Effects are the properties of a fault that checkers depend on.
type Effects struct {
	IsPowerLoss bool `json:"is_power_loss,omitempty"`
	IsPartition bool `json:"is_partition,omitempty"`
	// IsIsolation means that the targets could complete no round trip to a peer.
	IsIsolation bool `json:"is_isolation,omitempty"`
	// IsDiskLoss means that the targets lost synced writes.
	IsDiskLoss bool `json:"is_disk_loss,omitempty"`
	IsDiskFull bool `json:"is_disk_full,omitempty"`
	// IsDelay means that the target was only slowed, by less than any timeout.
	IsDelay bool `json:"is_delay,omitempty"`
	// IsDamage means that the target's disk returned errors or wrong bytes. The fault lasts until its repair.
	IsDamage bool `json:"is_damage,omitempty"`
}

// String returns the operation as it appears in a history file.
func (o Operation) String() string {
	encoded, _ := json.Marshal(o) // Every field is encodable.
	return string(encoded)
}

// Duration returns the time between the request and the response.
func (o Operation) Duration() time.Duration { return o.End.Sub(o.Start) }

func (o Operation) isIndeterminate() bool {
	return o.Outcome == OutcomeFailed || o.Outcome == OutcomeInterrupted
}

// isAffectedBy reports whether o ran on a target of fault during that fault.
func (o Operation) isAffectedBy(fault Operation) bool {
	return slices.Contains(fault.Fault.Targets, o.Client) && o.overlapsOperation(fault)
}

func (o Operation) overlapsOperation(other Operation) bool {
	return !o.End.Before(other.Start) && !other.End.Before(o.Start)
}

// Recorder appends operations to a history file. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// OpenRecorder creates the file at path, or appends to it.
func OpenRecorder(path string) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &Recorder{file: file}, err
}

// RecordOperation appends operation. An End of zero becomes the current time. Close reports write errors.
func (r *Recorder) RecordOperation(operation Operation) {
	if operation.FormatVersion = formatVersion; operation.End.IsZero() {
		operation.End = time.Now()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		_, r.err = r.file.WriteString(operation.String() + "\n")
	}
}

// Close closes the file and returns the first write error.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.file.Close())
}

// LoadFiles merges history files.
func LoadFiles(paths ...string) (History, error) {
	var merged History
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		operations, err := decodeOperations(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
		merged = append(merged, operations...)
	}
	merged.sortByStart()
	return merged, nil
}

func decodeOperations(input io.Reader) (operations History, err error) {
	for decoder := json.NewDecoder(input); ; {
		var operation Operation
		if err := decoder.Decode(&operation); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, fmt.Errorf("operation %d: %w", len(operations)+1, err)
		}
		if operation.FormatVersion != formatVersion {
			return nil, fmt.Errorf("operation %d: expected version %d, actual version %d", len(operations)+1, formatVersion, operation.FormatVersion)
		}
		operations = append(operations, operation)
	}
}
