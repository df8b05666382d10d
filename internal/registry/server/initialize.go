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

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
)

const adminTokenFileName = "admin-token"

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
	failures := []error{validateNodes(nodes)}
	for _, host := range extraHosts {
		failures = append(failures, validateHost(host))
	}
	cluster, err := credentials.GenerateCluster()
	if err := errors.Join(append(failures, err)...); err != nil {
		return err
	}
	if err := d.createEmptyDirectory(); err != nil {
		return err
	}
	adminToken := protocol.GenerateToken()
	config := Config{Version: configVersion, ClusterID: cluster.ID, AdminTokenHash: protocol.HashToken(adminToken), Nodes: nodes}
	for _, node := range nodes {
		if err := d.writeNode(cluster, config, node, extraHosts); err != nil {
			return err
		}
	}
	if err := cluster.WriteAuthority(string(d)); err != nil {
		return err
	}
	return durable.WriteFile(d.AdminTokenPath(), []byte(adminToken+"\n"), 0o600)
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

func (d ClusterDirectory) writeNode(cluster *credentials.Cluster, config Config, node NodeAddress, extraHosts []string) error {
	host, port, _ := splitAddress(node.Address) // validateNodes checked both addresses.
	raftHost, raftPort, _ := splitAddress(node.RaftAddress)
	config.Name, config.Listen, config.RaftListen = node.Name, chooseListenAddress(host, port), chooseListenAddress(raftHost, raftPort)
	content, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	path := d.ConfigPath(node.Name)
	if err := durable.MakeDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	hosts := append([]string{host, raftHost}, extraHosts...)
	slices.Sort(hosts)
	return errors.Join(cluster.WriteNode(filepath.Dir(path), node.Name, slices.Compact(hosts)), durable.WriteFile(path, content, 0o644))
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
