package protocol

import (
	"crypto/x509"
	"slices"
)

// EdgeOrganizationalUnit marks the certificate of a node with RoleEdge, which never proves ScopeNode.
const EdgeOrganizationalUnit = "edge"

// ParseNodeRole returns the role that a node's certificate states.
func ParseNodeRole(certificate *x509.Certificate) NodeRole {
	if slices.Contains(certificate.Subject.OrganizationalUnit, EdgeOrganizationalUnit) {
		return RoleEdge
	}
	return RoleCore
}

// GetHealthyState returns the state of a working node with role r.
func (r NodeRole) GetHealthyState() NodeState {
	if r == RoleEdge {
		return NodeServingEdge
	}
	return NodeVoter
}

// ListCoreNodes returns the nodes of s that are expected to vote.
func (s ClusterStatus) ListCoreNodes() []NodeStatus {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node NodeStatus) bool { return node.Role != RoleCore })
}
