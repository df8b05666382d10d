package site

import "github.com/wisp-registry/wisp/internal/protocol"

// HandlePolicy applies the site's uplink policy, which replaces the previous one and its remaining bytes.
func (m *Machine) HandlePolicy(policy protocol.UplinkPolicy) { m.policy = policy }

// ReserveBytes deducts a request from the policy's remaining bytes, or reports that downloads are held. The
// last request may exceed the remainder, so that the registry also finds the budget exhausted.
func (m *Machine) ReserveBytes(byteCount int64) (isAllowed bool) {
	if m.policy.HoldReason != "" {
		return false
	}
	if m.policy.RemainingBytes != 0 {
		if m.policy.RemainingBytes -= byteCount; m.policy.RemainingBytes <= 0 {
			m.policy.HoldReason = "the monthly uplink budget is used up"
		}
	}
	return true
}
