package link

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

const (
	minMTU = 576
	// maxUplinkMTU is the MTU of the path between the data center and any site.
	maxUplinkMTU = 1500
	// maxLANMTU is also the default: the emulator's CPU cost is per packet.
	maxLANMTU = 65000
	// minDefaultQueue keeps the default queue useful on a link without delay.
	minDefaultQueue = 50 * time.Millisecond
)

// Conditions describe one direction of a link. The zero value is an unshaped link.
type Conditions struct {
	// BitsPerSecond limits the rate of IP bytes. Zero means unlimited.
	BitsPerSecond float64
	// Delay is the one-way propagation delay.
	Delay time.Duration
	// Jitter is the upper bound of a uniformly distributed extra delay. It never reorders packets.
	Jitter time.Duration
	// Queue is the depth of the drop-tail queue, as transmission time. Zero
	// selects twice Delay, and at least 50 ms.
	Queue time.Duration
	// Loss is the probability that a packet is lost, independently of other packets.
	Loss float64
	// BurstLoss is the long-run fraction of packets that are lost in bursts, at most 0.5.
	BurstLoss float64
	// BurstLength is the mean number of consecutive packets in a burst.
	BurstLength float64
	// Reordering is the probability that a packet is delayed by ReorderDelay, so that later ones overtake it.
	Reordering   float64
	ReorderDelay time.Duration
	// PolicerBytes, unless zero, replaces the queue with a token bucket of that size, which drops and never delays.
	PolicerBytes int64
	// Phases repeat in order. The queue then holds a constant number of bytes: Queue at BitsPerSecond.
	Phases []Phase
}

// Validate returns an error if a value is out of range or NaN.
func (c Conditions) Validate() error {
	switch {
	case c.BitsPerSecond != 0 && !isInRange(c.BitsPerSecond, 1, 1e12):
		return fmt.Errorf("rate %g bit/s is not between 1 and 1e12", c.BitsPerSecond)
	case min(c.Delay, c.Jitter, c.Queue) < 0:
		return fmt.Errorf("delay %s, jitter %s and queue %s must not be negative", c.Delay, c.Jitter, c.Queue)
	case !isInRange(c.Loss, 0, 1):
		return fmt.Errorf("loss %g%% is not between 0%% and 100%%", 100*c.Loss)
	case !isInRange(c.Reordering, 0, 1) || c.ReorderDelay < 0:
		return fmt.Errorf("reordering %g%% is not between 0%% and 100%%, or its delay %s is negative", 100*c.Reordering, c.ReorderDelay)
	case !isInRange(c.BurstLoss, 0, 0.5):
		return fmt.Errorf("burst loss %g%% is not between 0%% and 50%%", 100*c.BurstLoss)
	case c.BurstLoss > 0 && !isInRange(c.BurstLength, 1, 1e6):
		return fmt.Errorf("burst length %g is not between 1 and 1e6 packets", c.BurstLength)
	case c.PolicerBytes != 0 && (c.PolicerBytes < maxUplinkMTU || c.BitsPerSecond == 0 || len(c.Phases) > 0):
		return fmt.Errorf("a policer of %d bytes needs at least %d bytes and a rate without phases", c.PolicerBytes, maxUplinkMTU)
	}
	return c.validatePhases()
}

func isInRange(value, low, high float64) bool {
	return value >= low && value <= high
}

// TransmissionTime returns how long byteCount bytes occupy the link on average, or zero if its rate is unlimited.
func (c Conditions) TransmissionTime(byteCount int64) time.Duration {
	if c.BitsPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) * 8 * float64(time.Second) / c.computeMeanRate())
}

func (c Conditions) getQueueDepth() time.Duration {
	return cmp.Or(c.Queue, max(2*c.Delay, minDefaultQueue))
}

// UplinkConfig describes the bottleneck that all hosts of a site share.
type UplinkConfig struct {
	// Down is the direction from the data center to the site, and Up the reverse.
	Down, Up Conditions
	// MTU defaults to 1500, which is also its maximum.
	MTU int
	UDP UDPConfig
}

// UDPConfig describes how a carrier treats UDP. The zero value treats it like TCP.
type UDPConfig struct {
	IsBlocked bool
	// BitsPerSecond, unless zero, polices the datagrams toward the site.
	BitsPerSecond float64
	// MappingTimeout, unless zero, expires a NAT mapping without an outbound datagram.
	MappingTimeout time.Duration
}

func (c UDPConfig) buildPolicer() Conditions {
	return Conditions{BitsPerSecond: c.BitsPerSecond, PolicerBytes: 32_000}
}

// Validate returns an error if a value is out of range.
func (c UplinkConfig) Validate() error {
	udp := Conditions{BitsPerSecond: c.UDP.BitsPerSecond, Delay: c.UDP.MappingTimeout}
	return cmp.Or(c.Down.Validate(), c.Up.Validate(), udp.Validate(), validateMTU(c.MTU, maxUplinkMTU))
}

// LANConfig describes the network between the hosts of one site.
type LANConfig struct {
	Conditions
	// IsShared applies the rate to the sum of all traffic, as on one Wi-Fi channel.
	// Otherwise each host sends and receives at that rate, as on a switch.
	IsShared bool
	// MTU defaults to 65000, which is also its maximum.
	MTU int
}

// Validate returns an error if a value is out of range.
func (c LANConfig) Validate() error {
	return errors.Join(c.Conditions.Validate(), validateMTU(c.MTU, maxLANMTU))
}

func validateMTU(mtu, maxMTU int) error {
	if mtu != 0 && (mtu < minMTU || mtu > maxMTU) {
		return fmt.Errorf("MTU %d is not between %d and %d", mtu, minMTU, maxMTU)
	}
	return nil
}
