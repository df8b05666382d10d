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
