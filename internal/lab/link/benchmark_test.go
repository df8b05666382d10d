package link

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkUnshapedLAN measures how fast the emulator forwards one TCP connection.
func BenchmarkUnshapedLAN(b *testing.B) {
	for _, mtu := range []int{1500, maxLANMTU} {
		b.Run(fmt.Sprintf("mtu=%d", mtu), func(b *testing.B) {
			const size = 100e6
			site := addSite(b, newTestNetwork(b), UplinkConfig{}, LANConfig{MTU: mtu})
			c := connectHosts(b, addHost(b, site), addHost(b, site))
			b.SetBytes(size)
			for b.Loop() {
				measureDownloads(b, size, c)
			}
		})
	}
}

// BenchmarkAccuracy compares the observed delay and rate of one 2 Mbps, 600 ms
// uplink with their configured values, while TCP saturates other sites' uplinks.
func BenchmarkAccuracy(b *testing.B) {
	conditions := Conditions{BitsPerSecond: 2e6, Delay: 300 * time.Millisecond, Queue: 10 * time.Second}
	for _, busySiteCount := range []int{0, 300} {
		b.Run(fmt.Sprintf("busy_sites=%d", busySiteCount), func(b *testing.B) {
			network := newTestNetwork(b)
			server := addHost(b, network.DataCenter())
			for range busySiteCount {
				site := addSite(b, network, UplinkConfig{}, LANConfig{})
				c := connectHosts(b, addHost(b, site), server)
				require.NoError(b, site.Uplink().SetConditions(conditions, conditions))
				go repeatUntilError(c.server.Write)
				go repeatUntilError(c.client.Read)
			}
			robot := addHost(b, addSite(b, network, UplinkConfig{Down: conditions}, LANConfig{}))
			for b.Loop() {
				reportAccuracy(b, server, robot, conditions)
			}
		})
	}
}

func repeatUntilError(transfer func([]byte) (int, error)) {
	buffer := make([]byte, 1<<16)
	for err := error(nil); err == nil; {
		_, err = transfer(buffer)
	}
}

// reportAccuracy queues 9 s of datagrams and compares each arrival with its ideal time.
func reportAccuracy(b *testing.B, source, destination *Host, conditions Conditions) {
	b.Helper()
	const packetCount, packetSize, headerSize = 1500, 1500, 28
	sender, receiver := openDatagramPath(b, source, destination, destination.Address())
	require.NoError(b, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
	buffer := make([]byte, packetSize-headerSize)
	startCPU, start := readCPUTime(b), time.Now()
	for range packetCount {
		_, err := sender.Write(buffer)
		require.NoError(b, err)
	}
	var delayErrors []float64
	for index := range int64(packetCount) {
		_, err := receiver.Read(buffer)
		require.NoError(b, err)
		expected := conditions.Delay + conditions.TransmissionTime((index+1)*packetSize)
		delayErrors = append(delayErrors, 1000*(time.Since(start)-expected).Seconds())
	}
	elapsed := time.Since(start)
	slices.Sort(delayErrors)
	b.ReportMetric(packetCount*packetSize*8/1e6/(elapsed-conditions.Delay).Seconds(), "Mbps")
	b.ReportMetric(delayErrors[packetCount/2], "p50-late-ms")
	b.ReportMetric(delayErrors[packetCount*99/100], "p99-late-ms")
	b.ReportMetric((readCPUTime(b)-startCPU).Seconds()/elapsed.Seconds(), "cores")
}

func readCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
