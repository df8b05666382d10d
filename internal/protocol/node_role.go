package protocol

import "fmt"

// NodeRole is the set of duties of a registry node. It is fixed when the node is added.
type NodeRole uint8

const (
	// RoleCore nodes vote, sign and store packs. Every node of release 3 is one.
	RoleCore NodeRole = iota
	// RoleEdge nodes have no vote, no metadata, no signing key and no replica.
	RoleEdge
)

// String returns the name of r in commands, configuration files and JSON.
func (r NodeRole) String() string {
	switch r {
	case RoleCore:
		return "core"
	case RoleEdge:
		return "edge"
	default:
		return fmt.Sprintf("role-%d", uint8(r))
	}
}

// MarshalText implements encoding.TextMarshaler.
func (r NodeRole) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *NodeRole) UnmarshalText(text []byte) error {
	for _, role := range []NodeRole{RoleCore, RoleEdge} {
		if role.String() == string(text) {
			*r = role
			return nil
		}
	}
	return fmt.Errorf("invalid node role %q: expected %s or %s", text, RoleCore, RoleEdge)
}
