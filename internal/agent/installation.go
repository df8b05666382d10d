package agent

import (
	"cmp"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxHardwareAddressCount limits installation.HardwareAddresses.
const maxHardwareAddressCount = 32

// installation is the machine and the data directory of an identity. Cloned system images share host names and
// /etc/machine-id, so the machine is identified by its hardware ID and its globally unique MAC addresses.
type installation struct {
	Directory         string               `cbor:"1,keyasint"`
	HardwareAddresses []string             `cbor:"2,keyasint,omitempty"`
	HardwareIDs       protocol.HardwareIDs `cbor:"4,keyasint,omitzero"`
}

func inspectInstallation(config Config) (installation, error) {
	directory, pathError := filepath.Abs(config.DataDirectory)
	interfaces, listError := net.Interfaces()

	const macSize, locallyAdministeredBit = 6, 2
	current := installation{Directory: directory, HardwareIDs: readHardwareID(config)}
	for _, adapter := range interfaces {
		if address := adapter.HardwareAddr; len(address) == macSize && address[0]&locallyAdministeredBit == 0 {
			current.HardwareAddresses = append(current.HardwareAddresses, address.String())
		}
	}
	slices.Sort(current.HardwareAddresses)
	return current, cmp.Or(pathError, listError)
}

// updateInstallation records that i is used at current. If i is a copy of another robot's identity, it becomes a duplicate.
func (i *identity) updateInstallation(current installation) {
	previous := i.Installation
	if !i.isCopiedTo(current) {
		// Adapters come and go, and drivers load late, so earlier addresses still identify the machine.
		addresses := slices.Concat(previous.HardwareAddresses, slices.DeleteFunc(slices.Clone(current.HardwareAddresses), previous.hasAddress))
		i.Installation.Directory, i.Installation.HardwareAddresses = current.Directory, addresses[max(0, len(addresses)-maxHardwareAddressCount):]
		i.Installation.HardwareIDs = previous.HardwareIDs.MergeWith(current.HardwareIDs) // Only root can read some sources.
		return
	}

	i.Installation = current
	if i.isEnrolled() {
		i.NextKeySeed, i.IsKeyChangeOptional = generateKeySeed(), false
	} else {
		i.KeySeed = generateKeySeed()
	}
}

func (n installation) hasAddress(address string) bool {
	return slices.Contains(n.HardwareAddresses, address)
}

// isCopiedTo reports whether current is another machine, or another directory while the previous one still has the key.
func (i *identity) isCopiedTo(current installation) bool {
	previous := i.Installation
	if current.HardwareIDs.Contradicts(previous.HardwareIDs) {
		return true
	}
	if len(previous.HardwareAddresses) > 0 && len(current.HardwareAddresses) > 0 && !slices.ContainsFunc(current.HardwareAddresses, previous.hasAddress) {
		return true
	}
	if previous.Directory == "" || isSameFile(previous.Directory, current.Directory) {
		return false
	}

	original, err := readIdentity(getIdentityPath(previous.Directory))
	return err == nil && slices.Equal(original.KeySeed, i.KeySeed)
}

func isSameFile(leftPath, rightPath string) bool {
	left, leftErr := os.Stat(leftPath)
	right, rightErr := os.Stat(rightPath)
	return leftErr == nil && rightErr == nil && os.SameFile(left, right)
}

// computeStoreLocation returns protocol.EnrollRequest.StoreLocation, or zero if it is unknown. A machine without a
// globally unique MAC address is identified by its boot ID. Its hardware ID may be that of a whole series, whose
// robots would then replace each other's entries.
func computeStoreLocation(config Config) object.Digest {
	current, inspectError := inspectInstallation(config)
	bootID, readError := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if cmp.Or(inspectError, readError) != nil {
		return object.Digest{}
	}

	return current.computeLocation(config.Name, string(bootID))
}

func (n installation) computeLocation(robotName, bootID string) object.Digest {
	machine := cmp.Or(strings.Join(n.HardwareAddresses, ","), bootID)
	return object.ComputeDigest(protocol.Marshal([]string{machine, getDefaultName(), robotName, n.Directory}))
}

// describeMachine returns protocol.EnrollRequest.Machine, without the parts that cannot be read.
func describeMachine(config Config) (machine protocol.Machine) {
	current, _ := inspectInstallation(config) // After an error, it has the other parts.
	machine.HardwareIDs = current.HardwareIDs
	for _, address := range slices.Compact(current.HardwareAddresses) {
		if parsed, err := net.ParseMAC(address); err == nil && len(machine.Adapters) < protocol.MaxAdapterCount {
			machine.Adapters = append(machine.Adapters, [6]byte(parsed))
		}
	}
	return machine
}

// isDescriptionOutdated reports whether the registry lacks the robot's present store location or machine.
func (i *identity) isDescriptionOutdated(config Config) bool {
	machine := describeMachine(config)
	return i.StoreLocation != computeStoreLocation(config) || (!machine.IsZero() && !machine.Equal(i.Machine))
}

// getDefaultName returns the host name. The registry appends a suffix to a name that another robot holds.
func getDefaultName() string {
	if name, err := os.Hostname(); err == nil && protocol.ValidateName("robot", name) == nil {
		return name
	}
	return "robot"
}
