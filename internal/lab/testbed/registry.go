package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	registryPort         = 7443
	registryStartTimeout = 2 * time.Minute
	credentialsDirectory = "credentials"
	// commandPollInterval separates the attempts of a wait that starts processes.
	commandPollInterval = 500 * time.Millisecond
)

func (t *Testbed) startRegistry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, registryStartTimeout)
	defer cancel()
	if err := t.initializeCluster(ctx); err != nil {
		return err
	}
	for _, node := range slices.Concat(t.Nodes, t.Edges) {
		if t.config.PrepareNode != nil {
			if err := t.config.PrepareNode(node); err != nil {
				return err
			}
		}
		if err := node.Start(); err != nil {
			return err
		}
	}
	return t.WaitForRegistry(ctx)
}

// initializeCluster creates the data center's hosts and the credentials, and sets t.Nodes, t.Edges and t.Admin.
func (t *Testbed) initializeCluster(ctx context.Context) error {
	for index := range t.config.NodeCount + t.config.EdgeCount {
		client, err := t.addHost(t.Network.DataCenter())
		if err != nil {
			return err
		}
		isEdge, name := index >= t.config.NodeCount, fmt.Sprintf("node%d", index+1)
		if isEdge {
			name = fmt.Sprintf("edge%d", len(t.Edges)+1)
		}
		node := t.newNode(client, name)
		if t.config.ZoneCount > 0 {
			node.Zone = FormatZone(index%t.config.ZoneCount + 1)
		}
		if node.IsEdge = isEdge; isEdge {
			t.Edges = append(t.Edges, node)
		} else {
			t.Nodes = append(t.Nodes, node)
		}
	}
	client, err := t.addHost(t.Network.DataCenter())
	if err != nil {
		return err
	}
	return t.createCredentials(ctx, client)
}

// FormatZone returns the name of the zone with the given number, counted from 1.
func FormatZone(number int) string { return fmt.Sprintf("zone%d", number) }

func (t *Testbed) newNode(client Client, name string) *Process {
	return t.newProcess(client, name, "registry", "serve", "--config", t.getPath(credentialsDirectory, name, "config.toml"))
}

// AddNode runs "wisp cluster add" and returns the node, which is not started. It is not in t.Nodes, so no client dials it.
func (t *Testbed) AddNode(ctx context.Context, name string) (*Process, error) {
	client, err := t.addHost(t.Network.DataCenter())
	if err != nil {
		return nil, err
	}
	node := t.newNode(client, name)
	_, err = t.Admin.RunCommand(ctx, "cluster", "add", name+"="+getNodeAddress(node), "--cluster-dir", t.getPath(credentialsDirectory))
	return node, err
}

func (t *Testbed) createCredentials(ctx context.Context, client Client, flags ...string) error {
	arguments := append([]string{"registry", "init", "--output-dir", t.getPath(credentialsDirectory)}, flags...)
	for _, node := range slices.Concat(t.Nodes, t.Edges) {
		arguments = append(arguments, "--node", node.Name+"="+getNodeAddress(node))
		if node.IsEdge {
			arguments = append(arguments, "--role", node.Name+"=edge")
		}
		if node.Zone != "" {
			arguments = append(arguments, "--zone", node.Name+"="+node.Zone)
		}
	}
	token, err := readOrCreateToken(t.getPath(credentialsDirectory, "admin-token"), func(string) error {
		_, err := client.RunCommand(ctx, arguments...)
		return err
	})
	t.AdminToken, t.Admin = token, t.NewClient(client.Host, token)
	return err
}

// readOrCreateToken returns the token in the file at path. It calls createFile unless an earlier testbed has left that file.
func readOrCreateToken(path string, createFile func(path string) error) (string, error) {
	token, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		if err = createFile(path); err == nil {
			token, err = os.ReadFile(path)
		}
	}
	return strings.TrimSpace(string(token)), err
}

// ReplaceCredentials prepares the stopped nodes for a restore: a new cluster with the same keys and addresses.
// It replaces t.Admin, so it must not run concurrently with other methods. The caller empties the data directories.
func (t *Testbed) ReplaceCredentials(ctx context.Context) error {
	previous := t.getPath(credentialsDirectory + "-previous")
	if err := errors.Join(os.RemoveAll(previous), os.Rename(t.getPath(credentialsDirectory), previous)); err != nil {
		return err
	}
	return t.createCredentials(ctx, Client{Host: t.Admin.Host, executable: t.config.Executable}, "--announce-keys", "--keys-from", previous)
}

// addHost returns a client without credentials on a new host.
func (t *Testbed) addHost(lan *link.LAN) (Client, error) {
	host, err := lan.AddHost()
	return Client{Host: host, executable: t.config.Executable}, err
}

func getNodeAddress(node *Process) string {
	return netip.AddrPortFrom(node.Host.Address(), registryPort).String()
}

// ListEndpoints returns the https://IPV4:PORT of each of nodes.
func ListEndpoints(nodes []*Process) (endpoints []string) {
	for _, node := range nodes {
		endpoints = append(endpoints, "https://"+getNodeAddress(node))
	}
	return endpoints
}

// NewClient returns a client on host that uses all core nodes and authenticates with token.
func (t *Testbed) NewClient(host *link.Host, token string) Client {
	return t.newClientOf(t.Nodes, host, token)
}

// newRobotClient returns a client without a host that uses the edges, or else the core nodes.
func (t *Testbed) newRobotClient(token string) Client {
	if len(t.Edges) > 0 {
		return t.newClientOf(t.Edges, nil, token)
	}
	return t.NewClient(nil, token)
}

func (t *Testbed) newClientOf(nodes []*Process, host *link.Host, token string) Client {
	return Client{Host: host, executable: t.config.Executable, environment: []string{
		"WISP_REGISTRY=" + strings.Join(ListEndpoints(nodes), ","),
		"WISP_CA_FILE=" + t.getPath(credentialsDirectory, "ca.pem"),
		"WISP_TOKEN=" + token,
	}}
}

// WaitForRegistry waits until all nodes are voters and all packs are fully replicated.
func (t *Testbed) WaitForRegistry(ctx context.Context) error {
	return WaitUntil(ctx, commandPollInterval, func() error {
		_, err := t.Admin.RunCommand(ctx, "cluster", "status")
		return err
	})
}
