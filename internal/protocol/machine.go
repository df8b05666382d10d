package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// MaxAdapterCount limits Machine.Adapters.
const MaxAdapterCount = 4

// HardwareID abbreviates a firmware UUID or a serial number. Zero means that the machine has none. Faulty firmware gives
// several machines the same one, so equal IDs do not prove that two robots are one machine.
type HardwareID uint64

// ComputeHardwareID returns the nonzero ID of a normalized UUID or serial number.
func ComputeHardwareID(value string) HardwareID {
	digest := object.ComputeDigest([]byte("wisp.hardware-id.v1:" + value))
	return max(1, HardwareID(binary.BigEndian.Uint64(digest[:])))
}

// HardwareSource is where a HardwareID was read. IDs of different sources are not comparable.
type HardwareSource int

// The values are indexes in the encoding of HardwareIDs.
const (
	// HardwareSourceFile is the file that the operator has configured, whatever its path.
	HardwareSourceFile HardwareSource = iota
	HardwareSourceFirmware
	HardwareSourceDeviceTree
	HardwareSourceSoC
	hardwareSourceCount
)

// HardwareIDs has the ID of each HardwareSource, or zero if that is unknown.
type HardwareIDs [hardwareSourceCount]HardwareID

// Contradicts reports whether i and other come from different machines, because a source has given them different IDs.
func (i HardwareIDs) Contradicts(other HardwareIDs) bool {
	return i.MergeWith(other) != other.MergeWith(i)
}

// SharesID reports whether a source has given i and other the same ID.
func (i HardwareIDs) SharesID(other HardwareIDs) bool {
	for source, id := range i {
		if id != 0 && id == other[source] {
			return true
		}
	}
	return false
}

// MergeWith returns i with the IDs of other for the sources that i lacks.
func (i HardwareIDs) MergeWith(other HardwareIDs) HardwareIDs {
	for source := range i {
		i[source] = cmp.Or(i[source], other[source])
	}
	return i
}

// Machine describes the hardware of a robot, which outlives its disk.
type Machine struct {
	HardwareIDs HardwareIDs `cbor:"3,keyasint,omitzero"`
	// Adapters are the lowest globally unique MAC addresses, in order.
	Adapters [][6]byte `cbor:"2,keyasint,omitempty"`
}

// IsZero reports whether nothing is known about the machine.
func (m Machine) IsZero() bool { return m.Equal(Machine{}) }

// Equal reports whether m and other are the same description.
func (m Machine) Equal(other Machine) bool {
	return m.HardwareIDs == other.HardwareIDs && slices.Equal(m.Adapters, other.Adapters)
}

// SharesAdapter reports whether m and other have a MAC address in common.
func (m Machine) SharesAdapter(other Machine) bool {
	return slices.ContainsFunc(m.Adapters, func(address [6]byte) bool { return slices.Contains(other.Adapters, address) })
}

// Validate fails with CodeInvalid if m exceeds its limit.
func (m Machine) Validate() error {
	if len(m.Adapters) > MaxAdapterCount {
		return Errorf(CodeInvalid, "%d network adapters exceed the limit of %d", len(m.Adapters), MaxAdapterCount)
	}
	return nil
}

// RelatedRobot is an unrevoked enrollment that may be another disk of a robot.
type RelatedRobot struct {
	Site string `cbor:"1,keyasint"`
	// Name is the one that RobotRequest accepts.
	Name string `cbor:"2,keyasint"`
	// Key is the digest of the public key.
	Key object.Digest `cbor:"3,keyasint"`
	// SharedFacts names what the two have in common, such as "hardware ID".
	SharedFacts []string `cbor:"4,keyasint"`
	IsOnline    bool     `cbor:"5,keyasint,omitempty"`
}
