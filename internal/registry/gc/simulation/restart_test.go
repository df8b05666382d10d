package simulation

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
)

// maxStartAttempts allows for starts that fail because of a lost or delayed message.
const maxStartAttempts = 10

// createDisk returns an empty directory. Each process has its own, so the goroutines of a killed one change nothing.
func (s *simulation) createDisk() string {
	parent, err := os.MkdirTemp(s.directory, "disk")
	assert.NoError(s.t, err)
	return filepath.Join(parent, "packs")
}

func (n *node) copyDisk() string {
	directory := n.simulation.createDisk()
	assert.NoError(n.simulation.t, os.CopyFS(directory, os.DirFS(n.directory)))
	return directory
}

// losePower restarts the node without its index, and undoes its recent deletions, which it does not sync.
func (n *node) losePower(random *rand.Rand) {
	earlier := n.copyDisk()
	time.Sleep(drawDuration(random, 500*time.Millisecond))
	current := n.copyDisk()
	names, _ := fs.Glob(os.DirFS(earlier), "replicas/*") // The pattern is valid.
	for _, name := range names {
		if err := os.Link(filepath.Join(earlier, name), filepath.Join(current, name)); !errors.Is(err, fs.ErrExist) {
			assert.NoError(n.simulation.t, err)
		}
	}
	n.restartProcess(current, random)
}

// rollBackDisk restarts the node without its recent writes, even synced ones. That counts as the loss of a disk,
// so after an earlier loss it only restarts the node.
func (n *node) rollBackDisk(random *rand.Rand) {
	earlier := n.copyDisk()
	if n.simulation.reserveDiskLoss() {
		time.Sleep(drawDuration(random, 500*time.Millisecond))
	}
	n.restartProcess(earlier, random)
}

// restartProcess kills n and starts its successor on directory. Messages that n has sent can still arrive.
func (n *node) restartProcess(directory string, random *rand.Rand) {
	s := n.simulation
	n.kill()
	successor := s.newNode(n.index, directory)
	var err error
	for range maxStartAttempts {
		time.Sleep(drawDuration(random, 200*time.Millisecond))
		if err = successor.startServices(); err == nil {
			s.nodes[n.index].Store(successor)
			totals.restartCount.Add(1)
			return
		}
	}
	s.t.Errorf("seed %d: %s failed to start %d times: %v", s.seed, n.name, maxStartAttempts, err)
}
