package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Failure is the first failed health check of a rollout's candidate on one robot. It counts until the rollout ends, whatever
// happens to the robot.
type Failure struct {
	// Scope, Name and KeyID are those of the robot at that time.
	Scope  string         `cbor:"1,keyasint"`
	Name   string         `cbor:"2,keyasint"`
	KeyID  protocol.KeyID `cbor:"3,keyasint"`
	Reason string         `cbor:"4,keyasint"`
	// IsSelected is false if only a pin gave the candidate to the robot.
	IsSelected bool `cbor:"5,keyasint,omitempty"`
	// IsAcknowledged reports that protocol.Rollout.FailedKeys has the robot.
	IsAcknowledged bool `cbor:"-"`
}

// ErrCandidateFailed is wrapped by the refusal to expand a rollout that must pause or roll back.
var ErrCandidateFailed = errors.New("has failed its health check")

// GetStartSequence returns the sequence from which a report can describe the rollout of event, which s describes.
func (s *State) GetStartSequence(event protocol.TagEvent) uint64 {
	return max(s.startSequence, event.ReleaseSequence)
}

// IsCandidateFailure reports whether the failure of image on the robot of scope counts against the rollout of event.
// A pin gives a robot the same build, so it hides no failure.
func IsCandidateFailure(event protocol.TagEvent, startSequence uint64, scope string, image protocol.ImageStatus) bool {
	candidate := event.Rollout.Candidate
	if candidate.IsZero() || image.Digest != candidate || image.Sequence < startSequence {
		return false
	}
	pin, _ := event.Rollout.FindPin(scope)
	isRetried := candidate != event.Version || image.Sequence >= event.GetSiteSequences(scope).OverrideRetry // The robot may have had it before its selection.
	return pin == candidate || (event.Rollout.IsSelected(scope) && isRetried)
}

// MergeFailures returns one Failure for each robot of failures and of rollout.FailedKeys, also after a wipe or a move, with its
// latest key. It keeps the order of failures. A node of an earlier release records a failure only in FailedKeys.
func MergeFailures(rollout protocol.Rollout, failures []Failure, getLatestKeyID func(protocol.KeyID) protocol.KeyID) (merged []Failure) {
	failures = slices.Clip(failures)
	for _, scope := range slices.Sorted(maps.Keys(rollout.FailedKeys)) {
		for _, key := range rollout.FailedKeys[scope] {
			failures = append(failures, Failure{
				Scope: scope, Name: "a robot", KeyID: key, Reason: "the output was not stored", IsSelected: rollout.IsSelected(scope), IsAcknowledged: true,
			})
		}
	}

	indexes := make(map[protocol.KeyID]int, len(failures))
	for _, failure := range failures {
		failure.KeyID = getLatestKeyID(failure.KeyID)
		if index, found := indexes[failure.KeyID]; found {
			merged[index].IsAcknowledged = merged[index].IsAcknowledged || failure.IsAcknowledged
		} else {
			indexes[failure.KeyID], merged = len(merged), append(merged, failure)
		}
	}
	return merged
}

// DescribeExcessFailures describes the failures for which the rollout of event must stop, or returns "".
func (f Fleet) DescribeExcessFailures(event protocol.TagEvent) string {
	if len(f.Failures) <= event.Rollout.MaxFailureCount {
		return ""
	}
	first := f.Failures[max(0, slices.IndexFunc(f.Failures, func(failure Failure) bool { return !failure.IsAcknowledged }))]
	return fmt.Sprintf("the health check failed on %s, first on %s at %s: %s",
		english.Plural(len(f.Failures), "robot", ""), first.Name, protocol.GetScopeSite(first.Scope), first.Reason)
}

// listFailedKeys returns the protocol.Rollout.FailedKeys that acknowledges all failures.
func (f Fleet) listFailedKeys(rollout protocol.Rollout) map[string][]protocol.KeyID {
	keys := map[string][]protocol.KeyID{}
	for _, failure := range slices.SortedFunc(slices.Values(f.Failures), func(left, right Failure) int { return cmp.Compare(left.KeyID, right.KeyID) }) {
		scope := protocol.GetScopeSite(failure.Scope)
		if !rollout.IsSelected(scope) && rollout.IsSelected(failure.Scope) {
			scope = failure.Scope
		}
		keys[scope] = append(keys[scope], failure.KeyID)
	}
	return keys
}

// acceptFailures raises the limit of event to the failures that its pause has acknowledged, unless c states a limit. It
// refuses to resume with more than that, because the operator may not have seen them.
func (c Command) acceptFailures(event *protocol.TagEvent) error {
	rollout, acknowledgedCount := &event.Rollout, 0
	for _, failure := range c.Fleet.Failures {
		if failure.IsAcknowledged {
			acknowledgedCount++
		}
	}
	if c.MaxFailureCount == nil {
		rollout.MaxFailureCount = max(rollout.MaxFailureCount, acknowledgedCount)
	}
	if failures := c.Fleet.DescribeExcessFailures(*event); failures != "" {
		return protocol.Errorf(protocol.CodeConflict, "the rollout of %s was not resumed, because that would accept only %s: to accept all, resume with --max-failures %d; %s",
			c.Tag, english.Plural(rollout.MaxFailureCount, "failure", ""), len(c.Fleet.Failures), failures)
	}
	rollout.FailedKeys = c.Fleet.listFailedKeys(*rollout)
	return nil
}
