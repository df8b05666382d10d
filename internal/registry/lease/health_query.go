package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

const (
	// healthQueryTimeout and healthQueryRetryDelay let two rounds fit in fleet.MaxAskDuration.
	healthQueryTimeout = 8 * time.Second
	// healthQueryRetryDelay lets the sessions of a failed node move to another.
	healthQueryRetryDelay = 2 * time.Second
	// maxHealthRequestSize allows for 100,000 sites with the longest names.
	maxHealthRequestSize = 8 << 20
	// maxAnswerRobotCount limits what one leader adds to a node's response.
	maxAnswerRobotCount = 1024
)

var healthRoute = protocol.NewRoute[healthRequest, map[string]rollout.SiteAnswer]("node/health-query", protocol.ScopeNode).WithRequestLimit(maxHealthRequestSize)

type healthRequest struct {
	// Sites is sorted.
	Sites []string `cbor:"1,keyasint"`
	// A zero Query asks only for the result of queryRobotNames.
	Query protocol.HealthQuery `cbor:"2,keyasint"`
}

// AskSites implements fleet.AskFunc. sites must be sorted. Only those without an answer are asked a second time.
func (s *Service) AskSites(ctx context.Context, sites []string, query protocol.HealthQuery) (map[string]rollout.SiteAnswer, error) {
	answers := map[string]rollout.SiteAnswer{}
	for _, delay := range []time.Duration{0, healthQueryRetryDelay} {
		missing := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return answers[site].RobotNames != nil })
		if len(missing) == 0 {
			break
		}
		if err := notify.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		results, err := callNodes(ctx, s, nil, healthRoute, healthRequest{Sites: missing, Query: query}, healthQueryTimeout+nodeTimeout)
		if err != nil {
			return nil, err
		}
		// A site may have several leases, so the answers of all nodes count.
		for result := range results {
			for site, answer := range result {
				answers[site] = mergeAnswers(answers[site], answer)
			}
		}
	}
	return answers, nil
}

func mergeAnswers(left, right rollout.SiteAnswer) rollout.SiteAnswer {
	merged := rollout.SiteAnswer{RobotNames: slices.Concat(left.RobotNames, right.RobotNames), Health: left.Health}
	if merged.Health == nil {
		merged.Health = right.Health
	} else if right.Health != nil {
		merged.Health = new(slices.Concat(*left.Health, *right.Health))
	}
	return merged
}

// askLocalSessions asks the leaders whose sessions are on this node.
func (s *Service) askLocalSessions(ctx context.Context, request healthRequest) (map[string]rollout.SiteAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, healthQueryTimeout)
	defer cancel()
	answers := map[string]rollout.SiteAnswer{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for key, current := range s.sessions.Range {
		leader := key.(robotID)
		if _, isAsked := slices.BinarySearch(request.Sites, leader.Site); !isAsked {
			continue
		}
		group.Go(func() {
			if answer, err := current.(*session).sendHealthQuery(ctx, request.Query); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[leader.Site] = mergeAnswers(answers[leader.Site], answer)
			}
		})
	}
	group.Wait()
	return answers, nil
}

// sendHealthQuery uses a probe, which a leader of release 3 answers too.
func (s *session) sendHealthQuery(ctx context.Context, query protocol.HealthQuery) (rollout.SiteAnswer, error) {
	if query == (protocol.HealthQuery{}) {
		names, err := s.queryRobotNames(ctx)
		return rollout.SiteAnswer{RobotNames: names}, err
	}
	reply, err := s.exchangeProbe(ctx, &query)
	if err != nil {
		return rollout.SiteAnswer{}, err
	}
	if reply.Health != nil {
		return rollout.SiteAnswer{RobotNames: []string{s.caller.Robot}, Health: new(truncateAnswer(*reply.Health, func(robot protocol.RobotHealth) string { return robot.Name }))}, nil
	}
	followers := truncateAnswer(reply.Followers, func(name string) string { return name })
	return rollout.SiteAnswer{RobotNames: append(followers, s.caller.Robot)}, nil
}

// exchangeProbe returns a reply that the leader has made after the call. query may be nil.
func (s *session) exchangeProbe(ctx context.Context, query *protocol.HealthQuery) (protocol.ProbeReply, error) {
	probeID, replies := s.lastProbeID.Add(1), make(chan protocol.ProbeReply, 1)
	s.awaitedReplies.Store(probeID, replies)
	defer s.awaitedReplies.Delete(probeID)
	if err := s.sendMessage(ctx, protocol.RegistryMessage{Probe: probeID, HealthQuery: query}); err != nil {
		return protocol.ProbeReply{}, err
	}

	select {
	case reply := <-replies:
		return reply, nil
	case <-ctx.Done():
		return protocol.ProbeReply{}, context.Cause(ctx)
	}
}

// truncateAnswer keeps one leader from exceeding the size of the response that has the answers of other sites.
func truncateAnswer[Robot any](robots []Robot, getName func(Robot) string) []Robot {
	robots = slices.Clone(robots[:min(len(robots), maxAnswerRobotCount)])
	return append([]Robot{}, slices.DeleteFunc(robots, func(robot Robot) bool { return protocol.ValidateName("robot", getName(robot)) != nil })...)
}

// deliverReply passes reply to the exchangeProbe that waits for it, if any does.
func (s *session) deliverReply(reply protocol.ProbeReply) {
	if replies, found := s.awaitedReplies.LoadAndDelete(reply.ID); found {
		replies.(chan protocol.ProbeReply) <- reply
	}
}
