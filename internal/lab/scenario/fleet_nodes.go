package scenario

import (
	"context"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/lab/monitor"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxTimelineRowCount limits the rows of one step in the table of the nodes' use over time.
const maxTimelineRowCount = 12

// NodeResult is what one registry process did during a step.
type NodeResult struct {
	IsEdge bool `json:"is_edge,omitempty"`
	// Usage is the sum of Timeline.
	Usage NodeUsage `json:"usage"`
	// Timeline has one element for each second from the move of the tags. The first includes a push.
	Timeline         []NodeUsage `json:"timeline"`
	MaxResidentBytes float64     `json:"max_resident_bytes"`
	DatabaseBytes    float64     `json:"database_bytes"`
}

// NodeUsage has the increases of the counters in usageCounters, by column.
type NodeUsage map[string]float64

// The keys of NodeUsage.
const (
	usageCPU              = "cpu_seconds"
	usageHostBusy         = "host_busy_seconds"
	usageHostSteal        = "host_steal_seconds"
	usageHostIdle         = "host_idle_seconds"
	usageSegmentBytes     = "segment_bytes"
	usageUDPBytes         = "udp_segment_bytes"
	usageTransactions     = "metadata_transactions"
	usagePuts             = "metadata_puts"
	usagePutBytes         = "metadata_put_bytes"
	usageEndedSessions    = "ended_sessions"
	usageDroppedDatagrams = "dropped_datagrams"
	usageDroppedPackets   = "dropped_packets"
)

var usageCounters = map[string]string{
	usageCPU: "process_cpu_seconds_total", usageHostBusy: monitor.HostBusySeconds, usageHostSteal: monitor.HostStealSeconds, usageHostIdle: monitor.HostIdleSeconds,
	usageSegmentBytes: "wisp_registry_segment_bytes_total", usageUDPBytes: "wisp_registry_udp_segment_bytes_total",
	usageTransactions: "etcd_server_proposals_applied_total", usagePuts: "etcd_mvcc_put_total", usagePutBytes: "etcd_debugging_mvcc_total_put_size_in_bytes",
	usageEndedSessions:    "wisp_registry_request_duration_seconds_count " + protocol.OpenSession.Pattern(),
	usageDroppedDatagrams: monitor.DroppedDatagrams, usageDroppedPackets: monitor.DroppedPackets,
}

func (u NodeUsage) addUsage(other NodeUsage) {
	for key, value := range other {
		u[key] += value
	}
}

// startRecordings records all nodes into directory. finish returns their results by name, such as core1 or edge2.
func (c *controller) startRecordings(ctx context.Context, directory string) (finish func(moveTime time.Time) (map[string]NodeResult, error), err error) {
	if c.ProfileDirectory == "" {
		return func(time.Time) (map[string]NodeResult, error) { return map[string]NodeResult{}, nil }, nil
	}
	endpoints, coreCount := slices.Concat(c.registry.Endpoints, c.registry.EdgeEndpoints), len(c.registry.Endpoints)
	names, recordings := make([]string, len(endpoints)), make([]*monitor.Recording, len(endpoints))
	var group errgroup.Group
	for index, endpoint := range endpoints {
		if names[index] = fmt.Sprint("core", index+1); index >= coreCount {
			names[index] = fmt.Sprint("edge", index-coreCount+1)
		}
		group.Go(func() (err error) {
			target := monitor.Target{Endpoint: endpoint, MonitorPort: strconv.Itoa(int(c.MonitorPort)), Directory: filepath.Join(directory, names[index])}
			recordings[index], err = monitor.StartRecording(ctx, target)
			return err
		})
	}
	return func(moveTime time.Time) (map[string]NodeResult, error) {
		samples := make([][]monitor.Sample, len(recordings))
		for index, recording := range recordings {
			group.Go(func() (err error) {
				samples[index], err = recording.Finish()
				return err
			})
		}
		err := group.Wait()
		results := map[string]NodeResult{}
		for index, name := range names {
			if len(samples[index]) == 0 { // A fault may have preceded the step.
				c.Logger.Warn("a monitor has delivered no sample", "endpoint", endpoints[index], "port", c.MonitorPort)
			}
			results[name] = newNodeResult(samples[index], moveTime, index >= coreCount)
		}
		return results, err
	}, group.Wait()
}

// newNodeResult divides the increase between two samples evenly among the seconds between them.
func newNodeResult(samples []monitor.Sample, moveTime time.Time, isEdge bool) NodeResult {
	result := NodeResult{IsEdge: isEdge, Usage: NodeUsage{}}
	getSecond := func(sample monitor.Sample) int {
		return max(0, int(math.Round(sample[monitor.UnixTime]-float64(moveTime.UnixMilli())/1000)))
	}
	for index, sample := range samples {
		result.MaxResidentBytes = max(result.MaxResidentBytes, sample["process_resident_memory_bytes"])
		result.DatabaseBytes = sample["etcd_mvcc_db_total_size_in_bytes"]
		if index == 0 {
			continue
		}
		first := getSecond(samples[index-1])
		end := max(first+1, getSecond(sample))
		for len(result.Timeline) < end {
			result.Timeline = append(result.Timeline, NodeUsage{})
		}
		for key, counter := range usageCounters {
			increase := monitor.SumIncreases(samples[index-1:index+1], counter)
			result.Usage[key] += increase
			for _, usage := range result.Timeline[first:end] {
				usage[key] += increase / float64(end-first)
			}
		}
	}
	return result
}

// sumUsage returns the totals of the core nodes and of the edges, from firstSecond up to endSecond.
func (s FleetStepResult) sumUsage(firstSecond, endSecond int) (cores, edges NodeUsage) {
	cores, edges = NodeUsage{}, NodeUsage{}
	for _, node := range s.Nodes {
		for _, usage := range node.Timeline[min(firstSecond, len(node.Timeline)):min(endSecond, len(node.Timeline))] {
			if node.IsEdge {
				edges.addUsage(usage)
			} else {
				cores.addUsage(usage)
			}
		}
	}
	return cores, edges
}

// computeRatio returns zero if divisor is zero.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func computePercent(part, total float64) float64 { return 100 * computeRatio(part, total) }

func (u NodeUsage) computeBusyPercent() float64 {
	busySeconds := u[usageHostBusy] + u[usageHostSteal]
	return computePercent(busySeconds, busySeconds+u[usageHostIdle])
}

const nodeHeader = "STEP\tCORE CPU, S\tEDGE CPU, S\tEDGE CORES PER GBIT/S\tLAB ON EDGES\tSTEAL ON EDGES\tCORE RSS, MIB\tEDGE RSS, MIB\tTRANSACTIONS\tPUTS PER SITE\tPUT BYTES PER SITE\tDATABASE, MB"

// writeNodeRow writes totals for CPU time, and otherwise the largest value of one node.
func (s FleetStepResult) writeNodeRow(w io.Writer) {
	cores, edges := s.sumUsage(0, math.MaxInt)
	var databaseBytes float64
	largest, residentBytes := NodeUsage{}, map[bool]float64{}
	for _, node := range s.Nodes {
		databaseBytes, residentBytes[node.IsEdge] = max(databaseBytes, node.DatabaseBytes), max(residentBytes[node.IsEdge], node.MaxResidentBytes)
		for key, value := range node.Usage {
			largest[key] = max(largest[key], value)
		}
	}
	siteCount := float64(max(1, len(s.Sites)))
	fmt.Fprintf(w, "%q\t%.0f\t%.0f\t%.2f\t%.0f%%\t%.0f%%\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\n", s.Name, cores[usageCPU], edges[usageCPU], computeRatio(edges[usageCPU], 8e-9*edges[usageSegmentBytes]),
		computePercent(edges[usageHostBusy]-edges[usageCPU], edges[usageHostBusy]), computePercent(edges[usageHostSteal], edges[usageHostBusy]+edges[usageHostSteal]+edges[usageHostIdle]),
		residentBytes[false]/(1<<20), residentBytes[true]/(1<<20), largest[usageTransactions], largest[usagePuts]/siteCount, largest[usagePutBytes]/siteCount, databaseBytes/1e6)
}

const timelineHeader = "STEP\tSECONDS\tCORES OF CORE NODES\tTHEIR MACHINES\tCORES OF EDGES\tTHEIR MACHINES\tSHARDS\tGBIT/S\tON UDP\tDROPPED DATAGRAMS\tDROPPED BY THE LAB\tENDED SESSIONS\tPUTS"

// writeTimelineRows writes the use of all nodes until the last robot was ready.
func (s FleetStepResult) writeTimelineRows(w io.Writer) {
	endSecond := int(math.Ceil(max(s.Summary.ReadySeconds.Max, s.IdleSeconds)))
	width := (endSecond + maxTimelineRowCount - 1) / maxTimelineRowCount
	for first := 0; first < endSecond; first += width {
		cores, edges := s.sumUsage(first, first+width)
		total := NodeUsage{}
		total.addUsage(cores)
		total.addUsage(edges)
		var shardPercents []float64
		for _, host := range s.Hosts {
			// A shard's samples start when the commands that move the tags have ended.
			getIndex := func(second int) int {
				return min(max(0, second-int(math.Round(s.MoveSeconds))), len(host.BusyPercents))
			}
			shardPercents = append(shardPercents, host.BusyPercents[getIndex(first):getIndex(first+width)]...)
		}
		fmt.Fprintf(w, "%q\t%d-%d\t%.1f\t%.0f%%\t%.1f\t%.0f%%\t%.0f%%\t%.2f\t%.0f%%\t%.0f\t%.0f\t%.0f\t%.0f\n", s.Name, first, first+width,
			cores[usageCPU]/float64(width), cores.computeBusyPercent(), edges[usageCPU]/float64(width), edges.computeBusyPercent(), NewDistribution(shardPercents).Median,
			8e-9*total[usageSegmentBytes]/float64(width), computePercent(total[usageUDPBytes], total[usageSegmentBytes]),
			total[usageDroppedDatagrams], total[usageDroppedPackets], cores[usageEndedSessions], cores[usagePuts]/float64(s.countCoreNodes()))
	}
}

func (s FleetStepResult) countCoreNodes() (count int) {
	for _, node := range s.Nodes {
		if !node.IsEdge {
			count++
		}
	}
	return max(1, count)
}
