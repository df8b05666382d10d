package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxDownloadConnections applies to a registry that sets protocol.ParallelHeader.
	maxDownloadConnections = 8
	// extraConnectionTimeout closes the additional connections after a download, so that they send no pings.
	extraConnectionTimeout = 10 * time.Second
)

// downloadPool spreads the range requests of a Client over additional clients, each with its own connection
// and failover. A client is added only when all others are busy. The zero value is ready.
type downloadPool struct {
	mutex sync.Mutex
	// clients starts with the pool's owner. requestCounts has the running requests of each.
	clients       []*Client
	requestCounts []int
	idleTimer     *time.Timer
}

// acquireClient returns the client for one range request of owner, and the function that ends the request.
func (p *downloadPool) acquireClient(owner *Client) (selected *Client, release func()) {
	owner.mutex.Lock()
	current, addressIndex := owner.current, owner.addressIndex
	owner.mutex.Unlock()
	if current == nil || !current.needsParallelism.Load() {
		return owner, func() {}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clients == nil {
		p.clients, p.requestCounts, p.idleTimer = []*Client{owner}, []int{0}, time.AfterFunc(extraConnectionTimeout, p.closeIdleConnections)
	}
	index := slices.Index(p.requestCounts, slices.Min(p.requestCounts))
	if p.requestCounts[index] > 0 && len(p.clients) < maxDownloadConnections {
		// It dials the node of the owner's session, which takes range requests as a sign of life.
		added := &Client{config: owner.config, addresses: owner.addresses, addressIndex: addressIndex - 1}
		index, p.clients, p.requestCounts = len(p.clients), append(p.clients, added), append(p.requestCounts, 0)
	}
	p.requestCounts[index]++
	return p.clients[index], func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.requestCounts[index]--
		p.idleTimer.Reset(extraConnectionTimeout)
	}
}

func (p *downloadPool) closeIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, client := range p.clients {
		if index > 0 && p.requestCounts[index] == 0 {
			client.Close()
		}
	}
}
