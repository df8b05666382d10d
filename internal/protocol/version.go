package protocol

import "errors"

// SessionVersion is the version of the site session that each side states in its first frame. Release 1 states none.
const SessionVersion = 2

// UnsupportedAgentReason is the refusal of an agent of release 1 or 2, and its warning in the fleet status.
const UnsupportedAgentReason = "this robot runs release 1 or 2, which the registry does not support: install the current package on the robot"

// ErrUnsupportedNode is the refusal of a registry node of release 1 or 2.
var ErrUnsupportedNode = errors.New("it runs release 1 or 2, which cannot run beside this release: stop all nodes, and upgrade them together")

// IsUnsupported reports whether the node has answered as release 1 or 2.
func (s NodeStatus) IsUnsupported() bool { return s.State != NodeUnreachable && s.FormatVersion == 0 }
