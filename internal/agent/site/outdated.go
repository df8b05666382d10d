package site

import "time"

// maxMismatchBackoff limits the lease requests to a registry of release 1, each of which costs a TLS handshake.
const maxMismatchBackoff = 10 * time.Minute

// HandleOutdatedRefusal reports that a node of release 1 has refused the lease. Such a node signs no grant, so this
// robot cannot follow the leader either.
func (m *Machine) HandleOutdatedRefusal(reason string) {
	m.endLease()
	m.recordAttempt(Attempt{Failure: reason, IsMismatch: true})
}
