package lease

// A client repeats a session request that gets no answer, and the abandoned request may arrive after its repetition.
// It would then end the session in use, and the robot would take the new epoch for that of a copy.

import "github.com/wisp-registry/wisp/internal/protocol"

// errRepeatedRequest makes a client that still waits send a request with a higher number.
var errRepeatedRequest = protocol.Errorf(protocol.CodeUnavailable, "another request of this process has obtained the lease")

// isGrantedToProcess reports whether the latest grant of r went to the process that has sent request.
func (r Record) isGrantedToProcess(robot string, request protocol.LeaseRequest) bool {
	return request.ProcessNonce != 0 && request.Number != 0 && r.Leader == robot && r.ProcessNonce == request.ProcessNonce
}

// checkRequestOrder fails if r was granted to request, or to a later one of its process.
func (r Record) checkRequestOrder(robot string, request protocol.LeaseRequest) error {
	if r.isGrantedToProcess(robot, request) && request.Number <= r.RequestNumber {
		return errRepeatedRequest
	}
	return nil
}

// refuseTakeover is the result of a takeover that a concurrent grant has preceded.
func (r Record) refuseTakeover(robot string, request protocol.LeaseRequest) (Record, protocol.LeaseDecision, error) {
	if r.isGrantedToProcess(robot, request) {
		return r, protocol.LeaseDecision{}, errRepeatedRequest
	}
	return r, r.DescribeRefusal(), nil
}
