package load_test

import (
	"context"
	"crypto/rand"
	"flag"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/testenv"
)

var siteCount = flag.Int("sites", 200, "number of sites in BenchmarkSiteDownloads")

const (
	startDuration, warmupDuration, measuredDuration = 8 * time.Second, 16 * time.Second, 10 * time.Second
	clockTicksPerSecond                             = 100
)

// launcherScript pins a node, and the kernel's processing of its received packets, to the cores of NODE_CPU_MASK.
const launcherScript = `#!/bin/sh -e
[ "$1" != load ] || exec wisp-lab "$@" --registry "$WISP_REGISTRY" --ca-file "$WISP_CA_FILE" --token-file "${WISP_CA_FILE%/*}/admin-token"
[ -n "$NODE_CPU_MASK" ] || exec wisp "$@"
unshare --mount sh -ec 'mount -t sysfs sysfs /sys; echo $NODE_CPU_MASK > /sys/class/net/lan0/queues/rx-0/rps_cpus'
echo $$ > "$WISP_DATA_DIR.pid"
exec taskset "$NODE_CPU_MASK" wisp "$@"
`

// BenchmarkSiteDownloads measures two 4-core nodes of three, on cores 0 to 7, while site leaders download over
// 5 Mbit/s links with 300 to 800 ms and 0 to 3% loss. It takes wisp and wisp-lab from PATH. Run it on other cores.
func BenchmarkSiteDownloads(b *testing.B) {
	testenv.RequireRoot(b)
	bed := startDegradedRegistry(b)
	ctx, cancel := context.WithCancel(bed.Context())
	var leaders sync.WaitGroup
	defer leaders.Wait()
	defer cancel()
	var uplinks []*link.Uplink
	for index := range *siteCount {
		conditions := link.Conditions{BitsPerSecond: 5e6, Delay: time.Duration(150+index%11*25) * time.Millisecond, Loss: float64(index%4) / 100}
		lan, err := bed.Network.AddSite(link.UplinkConfig{Down: conditions, Up: conditions}, link.LANConfig{})
		require.NoError(b, err)
		host, err := lan.AddHost()
		require.NoError(b, err)
		uplinks = append(uplinks, lan.Uplink())
		leaders.Go(func() {
			_, err := bed.NewClient(host, bed.AdminToken).WithEnvironment("GOMAXPROCS=1").
				RunCommand(ctx, "load", "app:load", "--site-leaders", "--clients=1", "--content-bytes=64000000")
			if ctx.Err() == nil {
				b.Errorf("site %d ended before the measurement: %v", index, err)
			}
		})
		time.Sleep(startDuration / time.Duration(*siteCount))
	}
	time.Sleep(warmupDuration)
	initial, startTime := readCounters(b, bed.Nodes[:2], uplinks), time.Now()
	time.Sleep(measuredDuration)
	for unit, value := range readCounters(b, bed.Nodes[:2], uplinks) {
		b.ReportMetric((value-initial[unit])/time.Since(startTime).Seconds(), unit)
	}
	readerContext, cancelReader := context.WithTimeout(ctx, measuredDuration)
	defer cancelReader()
	output, err := bed.Admin.RunCommand(readerContext, "load", "app:load", "--clients=1", "--content-bytes=1", "--client-mbps=12")
	b.Logf("a client in the data center: %s (error: %v)", output, err)
}

func startDegradedRegistry(b *testing.B) *testbed.Testbed {
	b.Helper()
	launcher, rootfs, content := filepath.Join(b.TempDir(), "launcher"), b.TempDir(), make([]byte, 4e6)
	require.NoError(b, os.WriteFile(launcher, []byte(launcherScript), 0o700))
	masks := map[string]string{"node1": "f", "node2": "f0", "node3": "ff"}
	bed, err := testbed.Start(b.Context(), testbed.Config{Executable: launcher, Directory: b.TempDir(), NodeCount: 3, PrepareNode: func(node *testbed.Process) error {
		node.Client = node.WithEnvironment("NODE_CPU_MASK=" + masks[node.Name])
		return nil
	}})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, bed.Close()) })
	for index := range 16 {
		_, _ = rand.Read(content)
		require.NoError(b, os.WriteFile(filepath.Join(rootfs, strconv.Itoa(index)), content, 0o600))
	}
	for _, arguments := range [][]string{{"push", "rootfs:" + rootfs, "app:load"}, {"load", "app:load", "--clients=8", "--content-bytes=64000000"}} {
		_, err = bed.Admin.RunCommand(b.Context(), arguments...)
		require.NoError(b, err)
	}
	require.NoError(b, bed.Nodes[2].Kill(b.Context()))
	return bed
}

// readCounters returns cumulative values, keyed by the unit of their rate. busy-cores includes the kernel's packet
// processing and any other process on the nodes' cores.
func readCounters(b *testing.B, nodes []*testbed.Process, uplinks []*link.Uplink) map[string]float64 {
	b.Helper()
	counters := map[string]float64{}
	for _, uplink := range uplinks {
		counters["Gbit/s"] += 8e-9 * float64(uplink.Traffic().Down.PayloadBytes)
	}
	for _, node := range nodes {
		status := readLines(b, "/proc/"+readLines(b, node.DataDirectory+".pid")[0]+"/stat")[0]
		counters["process-cores"] += sumSeconds(b, strings.Fields(status)[13:15]) // utime and stime
	}
	for _, core := range readLines(b, "/proc/stat")[1:9] {
		counters["busy-cores"] += float64(time.Now().UnixMilli())/1000 - sumSeconds(b, strings.Fields(core)[4:6]) // idle and iowait
	}
	return counters
}

func readLines(b *testing.B, path string) []string {
	b.Helper()
	content, err := os.ReadFile(path)
	require.NoError(b, err)
	return strings.Split(string(content), "\n")
}

func sumSeconds(b *testing.B, tickCounts []string) (seconds float64) {
	b.Helper()
	for _, text := range tickCounts {
		tickCount, err := strconv.ParseFloat(text, 64)
		require.NoError(b, err)
		seconds += tickCount / clockTicksPerSecond
	}
	return seconds
}
