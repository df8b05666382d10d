// Package localcluster runs a registry cluster on loopback, with one process per node.
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// DefaultNodeCount is the size of a new cluster if Options.NodeCount is 0.
	DefaultNodeCount = 3
	// DescriptionFileName is the file in Options.Directory that holds the Description of a ready cluster.
	DescriptionFileName = "cluster.json"

	descriptionFormatVersion = 1
)

// Options configures Start.
type Options struct {
	// Executable is the absolute path of the wisp binary.
	Executable string
	// Directory holds credentials, node data and logs. An existing cluster reopens with the same ports.
	Directory string
	// NodeCount, unless 0, must match an existing cluster.
	NodeCount int
	// ZoneCount, unless 0, is the number of zones to which the nodes are assigned in turn. It must match an existing cluster.
	ZoneCount int
	// EdgeCount is the number of edges in addition to NodeCount. Unless it is 0, it must match an existing cluster.
	EdgeCount int
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Description is the content of cluster.json.
type Description struct {
	FormatVersion  int     `json:"format_version"`
	CAFile         string  `json:"ca_file"`
	AdminToken     string  `json:"admin_token"`
	AdminTokenFile string  `json:"admin_token_file"`
	Nodes          []*Node `json:"nodes"`
}

// Cluster is a set of node processes. It does not restart a node that exits.
type Cluster struct {
	Description
	// ClientConfig reaches all nodes with the admin token.
	ClientConfig client.Config
	options      Options
	lock         *flock.Flock
}

// Start creates or reopens a cluster, waits until every node serves, and writes cluster.json. ctx bounds
// only the start; the nodes run until Stop, or until this process ends.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if err := durable.MakeDirectory(options.Directory, 0o755); err != nil {
		return nil, err
	}
	c := &Cluster{options: options, lock: flock.New(filepath.Join(options.Directory, "cluster.lock"))}
	if isLocked, err := c.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock cluster directory: %w", err)
	} else if !isLocked {
		return nil, fmt.Errorf("a cluster is already running in %s", options.Directory)
	}
	if err := c.startNodes(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	descriptionPath := filepath.Join(c.options.Directory, DescriptionFileName)
	if err := os.Remove(descriptionPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directory := server.ClusterDirectory(filepath.Join(c.options.Directory, "config"))
	if err := c.initializeIfAbsent(ctx, directory); err != nil {
		return err
	}
	if err := errors.Join(c.loadCredentials(directory), c.loadNodes(directory)); err != nil {
		return err
	}
	starts, ctx := errgroup.WithContext(ctx)
	for _, node := range c.Nodes {
		starts.Go(func() error { return node.Start(ctx) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	c.FormatVersion = descriptionFormatVersion
	content, err := json.MarshalIndent(c.Description, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(descriptionPath, append(content, '\n'), 0o600)
}

// initializeIfAbsent creates directory atomically, so that an interrupted first start can be repeated.
func (c *Cluster) initializeIfAbsent(ctx context.Context, directory server.ClusterDirectory) error {
	if _, err := os.Stat(string(directory)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryDirectory, err := os.MkdirTemp(c.options.Directory, ".initializing-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	staged := filepath.Join(temporaryDirectory, "config")
	if err := c.runInitCommand(ctx, staged); err != nil {
		return err
	}
	return errors.Join(os.Rename(staged, string(directory)), durable.SyncDirectory(c.options.Directory))
}

// runInitCommand lets the executable of the nodes write their directories, because an earlier release cannot read those of this one.
func (c *Cluster) runInitCommand(ctx context.Context, directory string) error {
	nodes, err := server.FindLoopbackNodes(cmp.Or(c.options.NodeCount, DefaultNodeCount))
	if err != nil {
		return err
	}
	if c.options.ZoneCount != 0 {
		if err := server.AssignZonesInTurn(nodes, c.options.ZoneCount); err != nil {
			return err
		}
	}
	edges, err := server.FindLoopbackEdges(c.options.EdgeCount, nodes)
	if err != nil {
		return err
	}
	arguments := []string{"registry", "init", "--output-dir", directory, "--host", server.LoopbackHostName}
	for _, node := range append(nodes, edges...) {
		if node.Role == protocol.RoleEdge {
			arguments = append(arguments, "--node", node.Name+"="+node.Address, "--role", node.Name+"="+node.Role.String())
		} else {
			arguments = append(arguments, "--node", node.Name+"="+node.Address+","+node.RaftAddress)
		}
		if node.Zone != "" {
			arguments = append(arguments, "--zone", node.Name+"="+node.Zone)
		}
	}
	if output, err := exec.CommandContext(ctx, c.options.Executable, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("create the cluster's credentials: %w: %s", err, output)
	}
	return nil
}

func (c *Cluster) loadCredentials(directory server.ClusterDirectory) (err error) {
	if c.AdminToken, err = directory.ReadAdminToken(); err != nil {
		return err
	}
	c.CAFile, c.AdminTokenFile, c.ClientConfig.Token = directory.CAPath(), directory.AdminTokenPath(), c.AdminToken
	authority, err := os.ReadFile(c.CAFile)
	if err == nil {
		c.ClientConfig.Roots, err = transport.ParseAuthorities(authority)
	}
	return err
}

func (c *Cluster) loadNodes(directory server.ClusterDirectory) error {
	addresses, err := directory.ListLoopbackNodes()
	if err != nil {
		return err
	}
	countsByRole := map[protocol.NodeRole]int{}
	for _, address := range addresses {
		countsByRole[address.Role]++
	}
	if nodeCount := countsByRole[protocol.RoleCore]; c.options.NodeCount != 0 && c.options.NodeCount != nodeCount {
		return fmt.Errorf("the cluster in %s has node count %d, but %d was requested", c.options.Directory, nodeCount, c.options.NodeCount)
	}
	if edgeCount := countsByRole[protocol.RoleEdge]; c.options.EdgeCount != 0 && c.options.EdgeCount != edgeCount {
		return fmt.Errorf(`the cluster in %s has edge count %d, but %d was requested: "wisp cluster add --role edge" adds an edge to a running cluster`,
			c.options.Directory, edgeCount, c.options.EdgeCount)
	}
	if zoneCount := countZones(addresses); c.options.ZoneCount != 0 && c.options.ZoneCount != zoneCount {
		return fmt.Errorf(`the cluster in %s was created with zone count %d, but %d was requested: "wisp cluster set-zones" changes the zones of a running cluster`,
			c.options.Directory, zoneCount, c.options.ZoneCount)
	}
	for _, address := range addresses {
		dataDirectory := filepath.Join(c.options.Directory, address.Name)
		c.ClientConfig.Endpoints = append(c.ClientConfig.Endpoints, address.Endpoint())
		c.Nodes = append(c.Nodes, &Node{
			Name: address.Name, Endpoint: address.Endpoint(), Zone: address.Zone, Role: address.Role, DataDirectory: dataDirectory, LogFile: dataDirectory + ".log",
			Command: []string{c.options.Executable, "registry", "serve", "--config", directory.ConfigPath(address.Name), "--data-dir", dataDirectory},
			cluster: c,
		})
	}
	return nil
}

func countZones(addresses []server.NodeAddress) int {
	zones := map[string]struct{}{}
	for _, address := range addresses {
		if address.Zone != "" {
			zones[address.Zone] = struct{}{}
		}
	}
	return len(zones)
}

// Stop terminates the node processes that this Cluster started, and waits for them.
func (c *Cluster) Stop() {
	var stops sync.WaitGroup
	for _, node := range c.Nodes {
		stops.Go(node.Stop)
	}
	stops.Wait()
	_ = c.lock.Close() // The kernel releases the lock at exit in any case.
}
