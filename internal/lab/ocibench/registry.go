package ocibench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

// registry is a running registry under test, with TLS on loopback.
type registry struct {
	host, token, caFile string
	// contentDirectory holds the content of one replica.
	contentDirectory string
	collectGarbage   func(context.Context) error
	stop             func()
}

func startWisp(ctx context.Context, options Options, directory string) (*registry, error) {
	executable, err := exec.LookPath(options.Executable)
	if err != nil {
		return nil, fmt.Errorf("find the wisp binary: %w", err)
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{Executable: executable, Directory: directory, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	collectGarbage := func(ctx context.Context) error {
		admin, err := client.New(cluster.ClientConfig)
		if err != nil {
			return err
		}
		defer admin.Close()
		_, err = client.Call(ctx, admin, protocol.CollectGarbage, protocol.CollectionRequest{MinGarbagePercent: protocol.DefaultMinGarbagePercent})
		return err
	}
	return &registry{
		host: strings.TrimPrefix(cluster.Nodes[0].Endpoint, "https://"), token: cluster.AdminToken, caFile: cluster.CAFile,
		contentDirectory: filepath.Join(cluster.Nodes[0].DataDirectory, "packs"), collectGarbage: collectGarbage, stop: cluster.Stop,
	}, nil
}

const baselineConfig = `version: 0.1
log: {level: error, accesslog: {disabled: true}}
storage: {cache: {blobdescriptor: inmemory}, filesystem: {rootdirectory: %q}}
http: {addr: %q, tls: {certificate: %q, key: %q}}
`

// startBaseline runs docker-registry without authentication, with the certificate and port of an unused Wisp node.
func startBaseline(ctx context.Context, _ Options, directory string) (*registry, error) {
	cluster := server.ClusterDirectory(directory)
	if err := cluster.InitializeOnLoopback(1); err != nil {
		return nil, err
	}
	nodes, err := cluster.ListLoopbackNodes()
	if err != nil {
		return nil, err
	}
	started := &registry{host: nodes[0].Address, token: rand.Text(), caFile: cluster.CAPath(), contentDirectory: filepath.Join(directory, "storage")}
	command := exec.CommandContext(ctx, "docker-registry", "serve", "registry.yml")
	command.Dir = filepath.Dir(cluster.ConfigPath(nodes[0].Name))
	config := fmt.Appendf(nil, baselineConfig, started.contentDirectory, started.host, credentials.NodeCertificateFileName, credentials.NodeKeyFileName)
	if err := os.WriteFile(filepath.Join(command.Dir, "registry.yml"), config, 0o600); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	started.collectGarbage = func(context.Context) error { return nil }
	started.stop = func() { _ = errors.Join(command.Process.Kill(), command.Wait()) }
	if err := waitUntilListening(ctx, started.host); err != nil {
		started.stop()
		return nil, fmt.Errorf("wait for docker-registry: %w", err)
	}
	return started, nil
}

func waitUntilListening(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return testbed.WaitUntil(ctx, 20*time.Millisecond, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// measureDiskUse returns the allocated bytes of one replica. It skips files that are deleted during the call.
func (r *registry) measureDiskUse() (size int64, err error) {
	err = filepath.Walk(r.contentDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Sys().(*syscall.Stat_t).Blocks * 512
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	return size, err
}
