//go:build !robot

package cli

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// smallNodeMemoryLimit holds the planner's caches and encoders. A lower limit keeps the garbage collector busy.
const smallNodeMemoryLimit = 3 << 30

// measureMachineMemory returns the bytes of the machine, or those of this process's control group if that has fewer.
func measureMachineMemory() int64 {
	machineBytes := uint64(math.MaxInt64)
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := getLimit(); err == nil { // Most processes have no limit of a control group.
			machineBytes = min(machineBytes, limit)
		}
	}
	return int64(machineBytes)
}

// computeNodeMemoryLimit leaves half of a machine to the page cache, which holds the metadata database, the index and hot packs.
func computeNodeMemoryLimit(machineBytes int64) int64 {
	return max(machineBytes/2, min(smallNodeMemoryLimit, machineBytes/10*9))
}
