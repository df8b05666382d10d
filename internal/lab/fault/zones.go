package fault

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
)

// splitByZone returns the machines in the zone of group[0], and the others.
func (group machines) splitByZone() (inside, outside machines) {
	isInside := func(m *machine) bool { return m.Zone == group[0].Zone }
	return slices.DeleteFunc(slices.Clone(group), func(m *machine) bool { return !isInside(m) }), slices.DeleteFunc(slices.Clone(group), isInside)
}

// destroyZone erases the disks of the targets. They stay off until every version has been read from the other zones.
func (i *injection) destroyZone(ctx context.Context) error {
	wipeDisk := func(m *machine, ctx context.Context) error { return m.powerOff(ctx, (*disk.Disk).WipeFilesystem) }
	return runSteps(ctx, i.targets.bindStep(wipeDisk), i.holdFault, i.auditStorage, i.targets.bindStep((*machine).restartDaemon))
}
