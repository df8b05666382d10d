package peer

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
)

// ProcessInstance is protocol.LeaseRequest.Instance. Of the processes with one key, the one with the lowest value keeps
// the key. Peers and the registry apply the same order, or each could make another process give it up.
var ProcessInstance = max(1, mathrand.Uint32())

// generateInstance returns the instance of a Mesh, which sorts like ProcessInstance.
func generateInstance() string { return fmt.Sprintf("%08x%s", ProcessInstance, rand.Text()) }
