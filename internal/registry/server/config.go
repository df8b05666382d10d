package server

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	configVersion = 1
	// minReplicatedNodeCount is the smallest cluster that tolerates a failure.
	minReplicatedNodeCount = 3
)

var hostNamePattern = regexp.MustCompile(`^[a-zA-Z0-9_-]+(\.[a-zA-Z0-9_-]+)*$`)

// Config is the content of a node's configuration file.
type Config struct {
	Version        int           `toml:"version"`
	ClusterID      string        `toml:"cluster_id"`
	Name           string        `toml:"name" comment:"This node's entry in nodes."`
	Listen         string        `toml:"listen" comment:"IP:port for clients and for other nodes."`
	RaftListen     string        `toml:"raft_listen,omitempty" comment:"IP:port for metadata replication between nodes."`
	AdminTokenHash object.Digest `toml:"admin_token_hash" comment:"SHA-256 of the first admin token."`
	// KeepsOriginalLayers is as in distribution.Config.
	KeepsOriginalLayers bool `toml:"keep_original_layers,omitempty"`
	// CacheBytes limits the parts on the disk of an edge. Zero selects defaultEdgeCacheBytes.
	CacheBytes int64         `toml:"cache_bytes,omitempty"`
	Nodes      []NodeAddress `toml:"nodes"`

	// InstanceID and ExternalEtcd occur in files that release 3 wrote. The first is ignored, and the second is refused.
	InstanceID   string         `toml:"instance_id,omitempty"`
	ExternalEtcd map[string]any `toml:"external_etcd,omitempty"`

	// MarkerDirectories precede the default directories for the marker of the first start. See first_start.go.
	MarkerDirectories []string `toml:"-"`
	// MemoryLimit is as in planner.Config.
	MemoryLimit int64 `toml:"-"`
	// QuotaBytes is as in cluster.Config.
	QuotaBytes int64 `toml:"-"`
	// HandleFatalError is as in cluster.Config.
	HandleFatalError func() `toml:"-"`

	// directory holds the configuration file and the node's credentials.
	directory string
}

// NodeAddress states how other nodes reach a node. Both addresses are host:port.
type NodeAddress struct {
	Name        string `toml:"name"`
	Address     string `toml:"address"`
	RaftAddress string `toml:"raft_address,omitempty"`
	// Zone and Role apply when the nodes form a new cluster. Afterwards, those in the metadata count.
	Zone string            `toml:"zone,omitempty"`
	Role protocol.NodeRole `toml:"role,omitempty"`
}

// Endpoint returns the node's https://host:port.
func (a NodeAddress) Endpoint() string { return "https://" + a.Address }

// listAddresses returns the addresses on which the node listens.
func (a NodeAddress) listAddresses() []string {
	if a.Role == protocol.RoleEdge {
		return []string{a.Address}
	}
	return []string{a.Address, a.RaftAddress}
}

func (a NodeAddress) toNode() metadata.Node {
	return metadata.Node{Name: a.Name, Endpoint: a.Endpoint(), RaftAddress: a.RaftAddress, Zone: a.Zone, Role: a.Role, FormatVersion: metadata.FormatVersion}
}

func toTopology(addresses []NodeAddress) (nodes metadata.Topology) {
	for _, address := range addresses {
		nodes = append(nodes, address.toNode())
	}
	return nodes
}

// hasSameAddresses reports whether a and other differ at most in their zones and roles.
func (a NodeAddress) hasSameAddresses(other NodeAddress) bool {
	return a.Name == other.Name && a.Address == other.Address && a.RaftAddress == other.RaftAddress
}

// LoadConfig reads and validates a configuration file. Unknown keys are errors.
func LoadConfig(path string) (Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read node configuration: %w", err)
	}
	config := Config{directory: filepath.Dir(path)}
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF")))).DisallowUnknownFields().Decode(&config)
	if unknownKeys, found := errors.AsType[*toml.StrictMissingError](err); found {
		err = fmt.Errorf("unknown key:\n%s", unknownKeys.String())
	} else if invalidValue, found := errors.AsType[*toml.DecodeError](err); found {
		err = fmt.Errorf("invalid TOML:\n%s", invalidValue.String())
	} else if err == nil {
		err = config.validateValues()
	}
	if err := wire.CheckFormatVersion(configVersion, config.Version, err); err != nil {
		return Config{}, fmt.Errorf("node configuration %s: %w", path, err)
	}
	return config, nil
}

func (c Config) validateValues() error {
	switch {
	case !slices.ContainsFunc(c.Nodes, func(node NodeAddress) bool { return node.Name == c.Name }):
		return fmt.Errorf("name %q is not listed in nodes", c.Name)
	case c.ExternalEtcd != nil:
		return errors.New(`external_etcd is no longer supported: run "wisp backup create" with release 3, and restore that backup into nodes with empty data directories`)
	case c.AdminTokenHash.IsZero():
		return errors.New("admin_token_hash is missing")
	case c.CacheBytes < 0:
		return fmt.Errorf("invalid cache_bytes %d: expected a positive size", c.CacheBytes)
	}
	listenAddresses := map[string]string{"listen": c.Listen}
	if c.GetRole() == protocol.RoleCore {
		listenAddresses["raft_listen"] = c.RaftListen
	}
	for key, address := range listenAddresses {
		if _, err := netip.ParseAddrPort(address); err != nil {
			return fmt.Errorf("invalid %s %q: expected IP:port", key, address)
		}
	}
	return errors.Join(protocol.ValidateName("cluster", c.ClusterID), validateNodes(c.Nodes))
}

// ValidateNodeCount checks the size of a cluster.
func ValidateNodeCount(nodeCount int) error {
	if nodeCount < 1 || nodeCount == 2 || nodeCount > metadata.MaxNodeCount {
		return fmt.Errorf("invalid node count %d: expected 1, or 3 to %d (2 nodes tolerate no failure)", nodeCount, metadata.MaxNodeCount)
	}
	return nil
}

// ValidateEdgeCount checks the number of a cluster's edges.
func ValidateEdgeCount(edgeCount int) error {
	if edgeCount < 0 || edgeCount > metadata.MaxEdgeCount {
		return fmt.Errorf("invalid edge count %d: expected 0 to %d", edgeCount, metadata.MaxEdgeCount)
	}
	return nil
}

func validateNodes(nodes []NodeAddress) error {
	isUsed := map[string]bool{}
	for _, node := range nodes {
		if err := protocol.ValidateName("node", node.Name); err != nil {
			return err
		}
		if node.Name == adminTokenFileName || node.Name == secretsFileName || filepath.Ext(node.Name) == ".pem" {
			return fmt.Errorf("node name %q is reserved for a credentials file", node.Name)
		}
		if node.Role != protocol.RoleCore && (node.Role != protocol.RoleEdge || node.RaftAddress != "") {
			return fmt.Errorf("node %s has role %s and Raft address %q: expected role %s, or role %s without a Raft address",
				node.Name, node.Role, node.RaftAddress, protocol.RoleCore, protocol.RoleEdge)
		}
		for _, address := range node.listAddresses() {
			if _, _, err := splitAddress(address); err != nil {
				return fmt.Errorf("node %s: %w", node.Name, err)
			}
		}
		for _, value := range append(node.listAddresses(), node.Name) {
			if isUsed[value] {
				return fmt.Errorf("node %s: %q is used twice: every name, address and Raft address must be unique", node.Name, value)
			}
			isUsed[value] = true
		}
	}
	topology := toTopology(nodes)
	return cmp.Or(ValidateNodeCount(len(topology.ListVoters())), ValidateEdgeCount(len(topology.ListEdgeNodes())), topology.ValidateZones())
}

func splitAddress(address string) (host string, port int, err error) {
	host, portText, splitErr := net.SplitHostPort(address)
	parsedPort, parseErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || parseErr != nil || parsedPort == 0 {
		return "", 0, fmt.Errorf("invalid address %q: expected HOST:PORT with a port from 1 to 65535", address)
	}
	return host, int(parsedPort), validateHost(host)
}

func validateHost(host string) error {
	if address := net.ParseIP(host); address.IsUnspecified() || (address == nil && !hostNamePattern.MatchString(host)) {
		return fmt.Errorf("invalid host %q: expected a DNS name or a specific IP address", host)
	}
	return nil
}

func (c Config) listNodes() metadata.Topology { return toTopology(c.Nodes) }
