package protocol

import (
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

// Contradicts reports whether i and other prove that they come from different machines.
func (i HardwareID) Contradicts(other HardwareID) bool { return i != 0 && other != 0 && i != other }

// Machine describes the hardware of a robot, which outlives its disk.
type Machine struct {
	HardwareID HardwareID `cbor:"1,keyasint,omitempty"`
	// Adapters are the lowest globally unique MAC addresses, in order.
	Adapters [][6]byte `cbor:"2,keyasint,omitempty"`
}

// IsZero reports whether nothing is known about the machine.
func (m Machine) IsZero() bool { return m.HardwareID == 0 && len(m.Adapters) == 0 }

// Equal reports whether m and other are the same description.
func (m Machine) Equal(other Machine) bool {
	return m.HardwareID == other.HardwareID && slices.Equal(m.Adapters, other.Adapters)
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
