package server

import (
	"bytes"
	"fmt"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// KeyNumberRecorder calls protocol.RecordKeyNumbers.
type KeyNumberRecorder func(protocol.KeyNumbers) error

// RotateKeys replaces all keys in d and rewrites the directories of the nodes in status. Each node uses the new
// keys from its next start, and works with nodes that have not been restarted.
func (d ClusterDirectory) RotateKeys(status protocol.ClusterStatus, recordNumbers KeyNumberRecorder) error {
	for _, node := range status.Nodes {
		isUnknown := node.State == protocol.NodeUnreachable && node.FormatVersion == 0 // Release 4 omits it.
		if !isUnknown && node.FormatVersion < metadata.Release4FormatVersion {
			return fmt.Errorf("node %s runs an earlier release, which cannot start with a signing key of its own: upgrade it first", node.Name)
		}
	}
	return d.modifySecrets(status, recordNumbers, func(secrets *clusterSecrets) error { return secrets.Keys.RotateKeys() })
}

// RetireKeys ends the trust in all earlier keys. It refuses while a node may still use one, because the other
// nodes would then refuse that node.
func (d ClusterDirectory) RetireKeys(status protocol.ClusterStatus, recordNumbers KeyNumberRecorder) error {
	return d.modifySecrets(status, recordNumbers, func(secrets *clusterSecrets) error {
		trust := secrets.Keys.Trust
		for _, node := range status.Nodes {
			if secrets.Keys.HasPreviousKeys() && node.TrustNumber != trust.Number {
				return fmt.Errorf("node %s does not run with the keys of trust number %d: copy its directory and restart it first", node.Name, trust.Number)
			}
		}
		secrets.Keys.RetireKeys()
		return nil
	})
}

// modifySecrets writes no directory whose key number the cluster could not revoke.
func (d ClusterDirectory) modifySecrets(status protocol.ClusterStatus, recordNumbers KeyNumberRecorder, modify func(*clusterSecrets) error) error {
	secrets, err := d.readCurrentSecrets(status)
	if err != nil {
		return err
	}
	if err := modify(&secrets); err != nil {
		return err
	}
	if err := d.checkKeyChange(secrets, status); err != nil {
		return err
	}
	if numbers := secrets.Keys.ListPendingNumbers(status); len(numbers) > 0 {
		if err := recordNumbers(numbers); err != nil {
			return fmt.Errorf("record the key numbers of the new directories: %w", err)
		}
	}
	return d.writeFiles(secrets, listAddresses(status))
}

// checkKeyChange refuses modified secrets if a robot may have received another change in their place.
func (d ClusterDirectory) checkKeyChange(secrets clusterSecrets, status protocol.ClusterStatus) error {
	chain, knownCount := secrets.Keys.Chain, secrets.storedChainLength
	for _, node := range status.Nodes { // A repeated retirement has the same signature.
		if index := min(len(chain), len(node.RobotTrustSignatures)) - 1; index >= 0 && !bytes.Equal(chain[index].Signature, node.RobotTrustSignatures[index]) {
			return fmt.Errorf("directory %s is outdated: a robot has reported %d key changes to node %s and would not follow this one: "+
				`use a current copy or repeat a missing "wisp keys retire"`, d, len(node.RobotTrustSignatures), node.Name)
		}
		knownCount = max(knownCount, len(node.RobotTrustSignatures))
	}
	if status.AwaitedRobot != "" && len(chain) > knownCount {
		return fmt.Errorf("robot %s has not connected since the restore or forced quorum, is at a site with release 3, or reports newer keys without a proof, and might not follow this change: "+
			"wait for it, upgrade its agent, or add --accept-outdated-keys if directory %s has the latest key change", status.AwaitedRobot, d)
	}
	return nil
}

// readCurrentSecrets returns the secrets with the key numbers of the nodes in status. It refuses a directory of another cluster, or an outdated copy.
func (d ClusterDirectory) readCurrentSecrets(status protocol.ClusterStatus) (clusterSecrets, error) {
	secrets, err := d.readSecrets()
	if err != nil {
		return secrets, err
	}
	trust := secrets.Keys.Trust
	if trust.ClusterID != status.ClusterID {
		return secrets, fmt.Errorf("directory %s: expected cluster %s, actual cluster %s", d, status.ClusterID, trust.ClusterID)
	}
	for _, node := range status.Nodes {
		if node.TrustNumber > trust.Number {
			return secrets, fmt.Errorf("directory %s is outdated: it has trust number %d, but node %s has %d", d, trust.Number, node.Name, node.TrustNumber)
		}
	}
	secrets.Keys.RecordClusterNodes(status)
	return secrets, validateNodes(listAddresses(status))
}
