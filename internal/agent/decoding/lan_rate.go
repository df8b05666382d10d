package decoding

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// rateTopic is the mesh topic whose value is the LAN's rate in bytes per second.
	rateTopic = "lan-rate"
	// One robot measures that rate every probeInterval, as the best of probeCount responses of probeSize bytes.
	probeInterval, probeCount, probeSize = 10 * time.Minute, 2, 192 << 10
	// probeDelay lets the handshakes of a new site end first.
	probeDelay = 3 * time.Second
)

var probeRoute = protocol.NewRoute[protocol.Empty, protocol.Stream]("decoding/probe", "")

// Run measures the LAN while this robot is the first by name, until ctx ends. All robots use that rate, so they agree
// on what to share.
func (p *Pool) Run(ctx context.Context) {
	for delay := probeDelay; p.mesh != nil && notify.Sleep(ctx, delay) == nil; {
		members := p.mesh.Members()
		if delay = probeDelay; len(members) == 0 || members[0].Name < p.mesh.Name() {
			continue
		}

		var rate int64
		for range probeCount {
			rate = max(rate, p.measureRate(ctx, members[rand.N(len(members))].Name))
		}
		if rate > 0 {
			p.publishRate(rate)
			delay = probeInterval
		}
	}
}

func (p *Pool) publishRate(rate int64) {
	p.ownRate.Store(rate)
	p.mesh.SetStateLazily(rateTopic, protocol.Marshal(rate), func(string) bool { return true })
}

// measureRate returns zero if the member fails. The first third of the response measures slow start, and is not timed.
func (p *Pool) measureRate(ctx context.Context, member string) int64 {
	response, err := peer.OpenStream(ctx, p.mesh, member, probeRoute, protocol.Empty{})
	if err != nil {
		return 0
	}
	defer response.Close()

	_, _ = io.CopyN(io.Discard, response, probeSize/3) // The next read repeats an error.
	startTime := time.Now()
	byteCount, err := io.Copy(io.Discard, io.LimitReader(response, probeSize))
	if err != nil {
		return 0
	}
	return byteCount * int64(time.Second) / int64(max(time.Since(startTime), time.Microsecond))
}

func serveProbe(_ context.Context, _ protocol.Empty, output *protocol.ResponseStream) error {
	_, err := output.Write(make([]byte, probeSize))
	return err
}

// getLANRate returns the rate that the first robot by name has published. It is zero if there is none, or if copying
// is known to be slow now.
func (p *Pool) getLANRate() int64 {
	if !p.isLANFast() || p.mesh.IsCongested() {
		return 0
	}

	ownRate := p.ownRate.Load()
	for _, member := range p.mesh.Members() {
		var rate int64
		if (ownRate == 0 || member.Name < p.mesh.Name()) && protocol.Unmarshal(member.States[rateTopic], &rate) == nil {
			return max(rate, 0)
		}
	}
	return ownRate
}

// IsCopyFaster reports whether robotCount robots get the files of a bundle sooner from a peer than by decoding it.
func (p *Pool) IsCopyFaster(descriptor protocol.Descriptor, robotCount int) bool {
	return float64(robotCount)*float64(descriptor.Content.Size)/compressionRatio < float64(p.getLANRate())*p.estimateDuration(descriptor).Seconds()/bundleConcurrency
}
