package server

import (
	"bytes"
	"fmt"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// RotateKeys replaces all keys in d and rewrites the directories of the nodes in status. Each node uses the new
// keys from its next start, and works with nodes that have not been restarted.
func (d ClusterDirectory) RotateKeys(status protocol.ClusterStatus) error {
	return d.modifySecrets(status, func(secrets *clusterSecrets) error { return secrets.Keys.RotateKeys() })
}

// RetireKeys ends the trust in all earlier keys. It refuses while a node may still use one, because the other
// nodes would then refuse that node.
func (d ClusterDirectory) RetireKeys(status protocol.ClusterStatus) error {
	return d.modifySecrets(status, func(secrets *clusterSecrets) error {
		trust := secrets.Keys.Trust
		for _, node := range status.Nodes {
			if len(trust.SigningKeys) > 1 && node.TrustNumber != trust.Number {
				return fmt.Errorf("node %s does not run with the keys of trust number %d: copy its directory and restart it first", node.Name, trust.Number)
			}
		}
		secrets.Keys.RetireKeys()
		return nil
	})
}

func (d ClusterDirectory) modifySecrets(status protocol.ClusterStatus, modify func(*clusterSecrets) error) error {
	secrets, err := d.readCurrentSecrets(status)
	if err != nil {
		return err
	}
	knownCount := len(secrets.Keys.Chain)
	if err := modify(&secrets); err != nil {
		return err
	}
	chain := secrets.Keys.Chain
	for _, node := range status.Nodes { // A repeated retirement has the same signature.
		if index := min(len(chain), len(node.RobotTrustSignatures)) - 1; index >= 0 && !bytes.Equal(chain[index].Signature, node.RobotTrustSignatures[index]) {
			return fmt.Errorf("directory %s is outdated: a robot has reported %d key changes to node %s and would not follow this one: "+
				`use a current copy or repeat a missing "wisp keys retire"`, d, len(node.RobotTrustSignatures), node.Name)
		}
		knownCount = max(knownCount, len(node.RobotTrustSignatures))
	}
	if status.AwaitedRobot != "" && len(chain) > knownCount {
		return fmt.Errorf("robot %s has not connected since the restore or forced quorum, or reports newer keys without a proof, and might not follow this change: "+
			"wait for it, upgrade its agent, or pass --accept-outdated-keys if directory %s has the latest key change", status.AwaitedRobot, d)
	}
	return d.writeFiles(secrets, listAddresses(status))
}

// readCurrentSecrets refuses a directory of another cluster, or an outdated copy.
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
	return secrets, validateNodes(listAddresses(status))
}
