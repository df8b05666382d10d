// Package monitor makes the counters and profiles of a registry node, and the counters of its machine, available to the controller
// of a fleet run. None of them waits for the node's handshakes, authentication or metadata, so an overloaded node is measured too.
package monitor

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const samplePath = "/v1/sample"

// Names that a Sample has besides the node's metrics.
const (
	HostBusySeconds  = "host_busy_seconds_total"
	HostStealSeconds = "host_steal_seconds_total"
	HostIdleSeconds  = "host_idle_seconds_total"
	// DroppedDatagrams found the receive buffer of the node's UDP socket full.
	DroppedDatagrams = "host_dropped_datagrams_total"
	// DroppedPackets were sent by the node, and found the queue of an interface full, such as that of a gateway's tunnel.
	DroppedPackets = "host_dropped_packets_total"
	// UnixTime is in seconds.
	UnixTime = "unix_time"
)

// Sample maps names to values, as testbed.ParseMetrics does.
type Sample map[string]float64

// Serve measures the node with the debug socket at socketPath until ctx ends. Requests are not authenticated.
func Serve(ctx context.Context, listener net.Listener, socketPath string) error {
	node := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}
	defer node.CloseIdleConnections()
	mux := http.NewServeMux()
	mux.Handle("GET /debug/pprof/", &httputil.ReverseProxy{
		Transport: node,
		Rewrite:   func(request *httputil.ProxyRequest) { request.Out.URL.Scheme, request.Out.URL.Host = "http", "node" },
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			http.Error(writer, err.Error(), http.StatusBadGateway)
		},
	})
	mux.HandleFunc("GET "+samplePath, func(writer http.ResponseWriter, request *http.Request) {
		sample, err := readSample(request.Context(), node, request.FormValue("port"))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		_ = json.NewEncoder(writer).Encode(sample) // The client reports a truncated response.
	})

	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func readSample(ctx context.Context, node http.RoundTripper, udpPort string) (Sample, error) {
	content, err := fetchURL(ctx, node, "http://node/metrics")
	if err != nil {
		return nil, err
	}
	sample, err := testbed.ParseMetrics(content)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(sample, func(_ string, value float64) bool { return math.IsNaN(value) || math.IsInf(value, 0) }) // JSON has neither.
	sample[UnixTime] = float64(time.Now().UnixMilli()) / 1000
	busy, steal, idle, err := ReadCPUSeconds()
	sample[HostBusySeconds], sample[HostStealSeconds], sample[HostIdleSeconds] = busy, steal, idle
	return sample, errors.Join(err, addDrops(sample, udpPort))
}

// ReadCPUSeconds returns the sums over all cores since the machine started.
func ReadCPUSeconds() (busy, steal, idle float64, err error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, 0, err
	}
	stat, err := filesystem.Stat()
	cpu := stat.CPUTotal
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, cpu.Steal, cpu.Idle + cpu.Iowait, err
}

func addDrops(sample Sample, udpPort string) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	ipv4Sockets, ipv4Err := filesystem.NetUDP()
	ipv6Sockets, ipv6Err := filesystem.NetUDP6()
	if errors.Is(ipv6Err, fs.ErrNotExist) {
		ipv6Err = nil
	}
	for _, socket := range slices.Concat(ipv4Sockets, ipv6Sockets) {
		if strconv.FormatUint(socket.LocalPort, 10) == udpPort && socket.Drops != nil {
			sample[DroppedDatagrams] += float64(*socket.Drops)
		}
	}
	devices, err := filesystem.NetDev()
	sample[DroppedPackets] = float64(devices.Total().TxDropped)
	return errors.Join(ipv4Err, ipv6Err, err)
}
