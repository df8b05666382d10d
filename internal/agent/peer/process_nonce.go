package peer

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
)

// ProcessNonce is protocol.LeaseRequest.ProcessNonce. Of the processes with one key, the one with the lowest value keeps
// the key. Peers and the registry apply the same order, or each could make another process give it up.
var ProcessNonce = max(1, mathrand.Uint32())

// generateMeshNonce returns the nonce of a Mesh, which sorts like ProcessNonce.
func generateMeshNonce() string { return fmt.Sprintf("%08x%s", ProcessNonce, rand.Text()) }
