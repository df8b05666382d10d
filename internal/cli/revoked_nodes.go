package cli

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// revokedNodes remembers, for the commands of one user, the key numbers that a registry has revoked. It is safe for concurrent use.
type revokedNodes struct {
	// directories have an empty file for each number. Each belongs to one CA and one endpoint, because the cluster of a
	// restore drill has the same CA, and its own revocations. A rotation adds a CA to the file, and keeps the earlier ones.
	directories []string
	isRecorded  sync.Map
}

// openRevokedNodes returns nil without a configuration directory, or without a CA file, because no other CA certifies nodes.
func openRevokedNodes(caPath string, endpoints []string) *revokedNodes {
	root, rootErr := os.UserConfigDir()
	authorities, caErr := readTextFile(caPath)
	if rootErr != nil || caErr != nil {
		return nil
	}
	revoked := &revokedNodes{}
	for authority, rest := pem.Decode(authorities); authority != nil; authority, rest = pem.Decode(rest) {
		for _, endpoint := range endpoints {
			name := object.ComputeDigest(fmt.Appendf(nil, "%s %s", endpoint, authority.Bytes)).Hex()[:32]
			revoked.directories = append(revoked.directories, filepath.Join(root, "wisp", "revoked-nodes", name))
		}
	}
	return revoked
}

// recordNumbers ignores errors, because a command must also work with a read-only home directory.
func (r *revokedNodes) recordNumbers(keyNumbers []int) {
	for _, number := range keyNumbers {
		if _, wasRecorded := r.isRecorded.LoadOrStore(number, true); wasRecorded {
			continue
		}
		for _, directory := range r.directories {
			_, _ = os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, strconv.Itoa(number)), nil, 0o600)
		}
	}
}

// verifyNode implements client.Config.VerifyNode.
func (r *revokedNodes) verifyNode(leaf *x509.Certificate) error {
	number := protocol.ParseCertificateNumber(leaf)
	for _, directory := range r.directories {
		if _, err := os.Stat(filepath.Join(directory, strconv.Itoa(number))); err == nil {
			return fmt.Errorf("node %q with key number %d was removed from the registry; if a restore has given that number to a new node, delete %s",
				leaf.Subject.CommonName, protocol.ParseKeyNumber(leaf), filepath.Dir(directory))
		}
	}
	return nil
}
