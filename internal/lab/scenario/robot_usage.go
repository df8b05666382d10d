package scenario

import (
	"github.com/prometheus/procfs"

	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// RobotUsage is what the robots of a site used during a step. It omits those whose agents were restarted or stopped.
type RobotUsage struct {
	// IPBytes counts both directions of a robot's network device. Except on the leader, that is LAN traffic.
	IPBytes    Distribution `json:"ip_bytes"`
	CPUSeconds Distribution `json:"cpu_seconds"`
	// ResidentBytes is the agent's memory at the end of the step.
	ResidentBytes Distribution `json:"resident_bytes"`
}

type processUsage struct{ ipBytes, cpuSeconds, residentBytes float64 }

// readProcessUsages returns the totals of the running agents, by process ID.
func readProcessUsages(robots []*testbed.Robot) map[int]processUsage {
	usages := map[int]processUsage{}
	for _, robot := range robots {
		process, err := procfs.NewProc(robot.GetProcessID())
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		devices, devicesErr := process.NetDev()
		if statErr != nil || devicesErr != nil {
			continue
		}
		delete(devices, "lo")
		total := devices.Total()
		usages[process.PID] = processUsage{float64(total.RxBytes + total.TxBytes), stat.CPUTime(), float64(stat.ResidentMemory())}
	}
	return usages
}

// startUsageMeter returns a function that reports what robots have used since this call.
func startUsageMeter(robots []*testbed.Robot) (readUsage func() RobotUsage) {
	initialUsages := readProcessUsages(robots)
	return func() RobotUsage {
		var ipBytes, cpuSeconds, residentBytes []float64
		for processID, usage := range readProcessUsages(robots) {
			if initial, found := initialUsages[processID]; found {
				ipBytes = append(ipBytes, usage.ipBytes-initial.ipBytes)
				cpuSeconds = append(cpuSeconds, usage.cpuSeconds-initial.cpuSeconds)
				residentBytes = append(residentBytes, usage.residentBytes)
			}
		}
		return RobotUsage{NewDistribution(ipBytes), NewDistribution(cpuSeconds), NewDistribution(residentBytes)}
	}
}
