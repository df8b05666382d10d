package testbed

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	agentPort = 7450
	// statusConcurrency limits the concurrent "wisp status" processes of one site.
	statusConcurrency = 8
)

// Site is a LAN of robots behind one uplink. It is safe for concurrent use.
type Site struct {
	*link.LAN
	Name string

	testbed *Testbed
	token   string
	mutex   sync.Mutex
	robots  []*Robot
}

// AddSite creates a site and its token.
func (t *Testbed) AddSite(ctx context.Context, name string, uplink link.UplinkConfig, lanConfig link.LANConfig) (*Site, error) {
	lan, err := t.Network.AddSite(uplink, lanConfig)
	if err != nil {
		return nil, err
	}
	token, err := readOrCreateToken(t.getPath(name+"-token"), func(path string) error {
		token, err := t.Admin.RunCommand(ctx, "token", "create", "--site", name)
		if err != nil {
			return err
		}
		return os.WriteFile(path, []byte(token), 0o600)
	})
	if err != nil {
		return nil, err
	}
	return &Site{LAN: lan, Name: name, testbed: t, token: token}, nil
}

// AddRobot adds a host with an empty data directory. Its agent, which the caller
// starts, gets agentArguments and no list of peers, so it must discover them.
func (s *Site) AddRobot(agentArguments ...string) (*Robot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name := fmt.Sprintf("%s-robot%d", s.Name, len(s.robots)+1)
	robot := &Robot{s.testbed.newProcess(s.testbed.newRobotClient(s.token), name, append([]string{"agent", "--name", name}, agentArguments...)...)}
	if err := robot.ConnectTo(s.LAN); err != nil {
		return nil, err
	}
	s.robots = append(s.robots, robot)
	return robot, nil
}

// Token returns the token that enrolls robots at the site.
func (s *Site) Token() string { return s.token }

// Robots returns the robots in the order in which they were added.
func (s *Site) Robots() []*Robot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.robots)
}

// getStatuses returns the status of each active agent.
func (s *Site) getStatuses(ctx context.Context) (map[*Robot]Status, error) {
	var mutex sync.Mutex
	statuses := map[*Robot]Status{}
	active := slices.DeleteFunc(s.Robots(), func(robot *Robot) bool { return !robot.IsActive() })
	err := RunForEach(ctx, statusConcurrency, active, func(ctx context.Context, robot *Robot) error {
		status, err := robot.GetStatus(ctx)
		mutex.Lock()
		defer mutex.Unlock()
		statuses[robot] = status
		return err
	})
	return statuses, err
}

// WaitForLeader waits until exactly one active agent is the site leader and
// every active agent has at least minPeerCount peers. It returns the leader.
func (s *Site) WaitForLeader(ctx context.Context, minPeerCount int) (leader *Robot, err error) {
	err = WaitUntil(ctx, commandPollInterval, func() error {
		statuses, err := s.getStatuses(ctx)
		if err != nil {
			return err
		}
		leaderCount := 0
		for robot, status := range statuses {
			if status.PeerCount < minPeerCount {
				return fmt.Errorf("%s has %d peers, expected %d", robot.Name, status.PeerCount, minPeerCount)
			}
			if status.IsSiteLeader {
				leader = robot
				leaderCount++
			}
		}
		if leaderCount != 1 {
			return fmt.Errorf("site %s has %d leaders, expected 1", s.Name, leaderCount)
		}
		return nil
	})
	return leader, err
}

// WaitForIdleUplink waits until the uplink has carried no new TCP payload for idleDuration.
func (s *Site) WaitForIdleUplink(ctx context.Context, idleDuration time.Duration) error {
	lastPayload, lastChange := int64(0), time.Now()
	return WaitUntil(ctx, idleDuration/10, func() error {
		if payload := s.Uplink().Traffic().Total().PayloadBytes; payload != lastPayload {
			lastPayload, lastChange = payload, time.Now()
		}
		if time.Since(lastChange) < idleDuration {
			return fmt.Errorf("the uplink of site %s was never idle for %s", s.Name, idleDuration)
		}
		return nil
	})
}
