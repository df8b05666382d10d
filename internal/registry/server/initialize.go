package server

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
)

const (
	adminTokenFileName = "admin-token"
	secretsFileName    = "secrets.v1"
)

// clusterSecrets has everything from which the directories of nodes are made. No node needs it.
type clusterSecrets struct {
	Keys           credentials.Cluster `cbor:"1,keyasint"`
	ExtraHosts     []string            `cbor:"2,keyasint,omitempty"`
	AdminTokenHash object.Digest       `cbor:"3,keyasint"`
	// Release 3 used key 4.

	// keepsOriginalLayers is not stored, but read from the nodes' configurations.
	keepsOriginalLayers bool
	// storedChainLength is the length of Keys.Chain when the secrets were read.
	storedChainLength int
}

// secretsFile is an array, and release 3 stores clusterSecrets alone. So the commands of that release refuse the file, instead
// of writing directories without key numbers.
type secretsFile struct {
	_       struct{} `cbor:",toarray"`
	Secrets clusterSecrets
}

// ClusterDirectory is a directory with the credentials and node configurations of one cluster.
type ClusterDirectory string

// CAPath returns the path of the certificate that clients trust.
func (d ClusterDirectory) CAPath() string { return filepath.Join(string(d), credentials.CAFileName) }

// AdminTokenPath returns the path of the first admin token. Initialize writes it last.
func (d ClusterDirectory) AdminTokenPath() string {
	return filepath.Join(string(d), adminTokenFileName)
}

// ConfigPath returns the path of a node's configuration file. Its directory is all that the node needs.
func (d ClusterDirectory) ConfigPath(nodeName string) string {
	return filepath.Join(string(d), nodeName, "config.toml")
}

// ReadAdminToken returns the first admin token.
func (d ClusterDirectory) ReadAdminToken() (string, error) {
	content, err := os.ReadFile(d.AdminTokenPath())
	return strings.TrimSpace(string(content)), err
}

// Initialize creates a new cluster's files in d, which must be empty or absent. Each node's certificate
// covers the hosts of its own addresses, and extraHosts.
func (d ClusterDirectory) Initialize(nodes []NodeAddress, extraHosts []string) error {
	keys, err := credentials.GenerateCluster()
	if err != nil {
		return err
	}
	return d.initializeWithKeys(clusterSecrets{Keys: *keys, ExtraHosts: extraHosts}, nodes, false)
}

// InitializeFrom is Initialize for a cluster that replaces the one of source: it has the same ID and authorities, so
// it accepts that cluster's backups and robots. Each node gets a new key number.
//
// It refuses if source has too few spare keys, because it cannot ask a cluster whether robots have a later key change.
func (d ClusterDirectory) InitializeFrom(source ClusterDirectory, nodes []NodeAddress, extraHosts []string) error {
	secrets, err := source.readSecrets()
	if err == nil && !secrets.Keys.CanReplaceNodes(len(nodes)) {
		return fmt.Errorf("directory %s has too few spare signing keys for %d nodes, and robots accept further ones only if it has the cluster's latest key change: "+
			`if no other copy has run "wisp keys", "wisp cluster add", "wisp cluster replace" or --announce-keys, pass --announce-keys`, source, len(nodes))
	}
	return d.InitializeFromLatest(source, nodes, extraHosts)
}

// InitializeFromLatest is InitializeFrom for a source that has the cluster's latest key change. It announces further spare keys
// if it needs them.
func (d ClusterDirectory) InitializeFromLatest(source ClusterDirectory, nodes []NodeAddress, extraHosts []string) error {
	secrets, err := source.readSecrets()
	if err != nil {
		return err
	}
	secrets.ExtraHosts = append(secrets.ExtraHosts, extraHosts...)
	return d.initializeWithKeys(secrets, nodes, true)
}

func (d ClusterDirectory) initializeWithKeys(secrets clusterSecrets, nodes []NodeAddress, isForRestore bool) error {
	failures := []error{validateNewCluster(nodes)}
	for _, host := range secrets.ExtraHosts {
		failures = append(failures, validateHost(host))
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	if err := d.createEmptyDirectory(); err != nil {
		return err
	}
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	secrets.Keys.ReplaceNodes(names)
	adminToken := protocol.GenerateAdminToken()
	secrets.AdminTokenHash = protocol.HashToken(adminToken)
	if err := d.writeFiles(secrets, nodes); err != nil {
		return err
	}
	if err := d.writePermits(nodes, isForRestore); err != nil {
		return err
	}
	return durable.WriteFile(d.AdminTokenPath(), []byte(adminToken+"\n"), 0o600)
}

func (d ClusterDirectory) readSecrets() (secrets clusterSecrets, err error) {
	path := filepath.Join(string(d), secretsFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		secrets, err = decodeSecrets(content)
	}
	if err != nil {
		return secrets, fmt.Errorf("read the cluster's secrets from %s: %w", path, err)
	}
	entries, err := os.ReadDir(string(d))
	secrets.keepsOriginalLayers = slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		config, _ := LoadConfig(d.ConfigPath(entry.Name())) // Not every entry is a node.
		return config.KeepsOriginalLayers
	})
	return secrets, err
}

func decodeSecrets(content []byte) (clusterSecrets, error) {
	var file secretsFile
	err := protocol.Unmarshal(content, &file)
	if err != nil {
		err = protocol.Unmarshal(content, &file.Secrets)
	}
	file.Secrets.storedChainLength = len(file.Secrets.Keys.Chain)
	return file.Secrets, err
}

func (d ClusterDirectory) writeSecrets(secrets clusterSecrets) error {
	return durable.WriteFile(filepath.Join(string(d), secretsFileName), protocol.Marshal(secretsFile{Secrets: secrets}), 0o600)
}

// writeFiles stores secrets first, so that no node's directory has keys that could be lost.
func (d ClusterDirectory) writeFiles(secrets clusterSecrets, nodes []NodeAddress) error {
	if err := d.writeSecrets(secrets); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := d.writeNode(secrets, nodes, node); err != nil {
			return err
		}
	}
	return secrets.Keys.WriteAuthority(string(d))
}

func (d ClusterDirectory) createEmptyDirectory() error {
	if err := durable.MakeDirectory(string(d), 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(string(d))
	if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty: refusing to overwrite credentials", d)
	}
	return err
}

// writeNode keeps the operator's settings if the node has a configuration with the same addresses.
func (d ClusterDirectory) writeNode(secrets clusterSecrets, nodes []NodeAddress, node NodeAddress) error {
	host, port, _ := splitAddress(node.Address) // validateNodes checked both addresses.
	raftHost, raftPort, _ := splitAddress(node.RaftAddress)
	config, err := LoadConfig(d.ConfigPath(node.Name))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if !slices.ContainsFunc(config.Nodes, node.hasSameAddresses) {
		config = Config{
			Version: configVersion, ClusterID: secrets.Keys.Trust.ClusterID, AdminTokenHash: secrets.AdminTokenHash,
			Name: node.Name, Listen: chooseListenAddress(host, port), RaftListen: chooseListenAddress(raftHost, raftPort),
			KeepsOriginalLayers: secrets.keepsOriginalLayers,
		}
	}
	if config.Nodes = nodes; node.Role == protocol.RoleEdge {
		config.RaftListen = ""
	}
	content, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	path := d.ConfigPath(node.Name)
	if err := durable.MakeDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	hosts, writeCredentials := []string{host, raftHost}, secrets.Keys.WriteNode
	if node.Role == protocol.RoleEdge {
		hosts, writeCredentials = []string{host}, secrets.Keys.WriteEdge
	}
	hosts = append(hosts, secrets.ExtraHosts...)
	slices.Sort(hosts)
	return errors.Join(writeCredentials(filepath.Dir(path), node.Name, slices.Compact(hosts)), durable.WriteFile(path, content, 0o644))
}

// chooseListenAddress keeps a loopback node on loopback. Others listen on all interfaces, because their
// address may belong to a NAT gateway.
func chooseListenAddress(host string, port int) string {
	if host == "localhost" {
		host = "127.0.0.1"
	} else if !net.ParseIP(host).IsLoopback() {
		host = "0.0.0.0"
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// ParseNodeAddress parses "NAME=HOST:PORT" or "NAME=HOST:PORT,RAFT_HOST:RAFT_PORT". The default Raft
// address is the next port of the same host.
func ParseNodeAddress(text string) (NodeAddress, error) {
	name, addresses, hasName := strings.Cut(text, "=")
	if !hasName {
		return NodeAddress{}, fmt.Errorf("invalid node %q: expected NAME=HOST:PORT", text)
	}
	address, raftAddress, hasRaftAddress := strings.Cut(addresses, ",")
	host, port, err := splitAddress(address)
	if !hasRaftAddress {
		raftAddress = net.JoinHostPort(host, strconv.Itoa(port+1))
	}
	return NodeAddress{Name: name, Address: address, RaftAddress: raftAddress}, err
}
