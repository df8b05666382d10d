package emulation

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Robot is an enrolled identity.
type Robot struct {
	protocol.Enrollment
	key ed25519.PrivateKey
}

// EnrollSite creates a site with robotCount robots, whose names are in ascending order. config has an admin token.
func EnrollSite(ctx context.Context, config client.Config, name string, robotCount int, followedTags ...protocol.Reference) ([]Robot, error) {
	admin, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	config.Token = protocol.GenerateToken()
	if _, err := client.Call(ctx, admin, protocol.CreateToken, protocol.CreateTokenRequest{Hash: protocol.HashToken(config.Token), Scope: protocol.ScopeSite, Site: name}); err != nil {
		return nil, fmt.Errorf("create site %s: %w", name, err)
	}

	registry, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	robots := make([]Robot, robotCount)
	for index := range robots {
		robot := &robots[index]
		if _, robot.key, err = ed25519.GenerateKey(nil); err != nil {
			return nil, err
		}
		request := protocol.EnrollRequest{Robot: fmt.Sprintf("%s-robot%03d", name, index+1), FollowedTags: followedTags}
		if robot.Enrollment, err = client.Call(ctx, registry, protocol.Enroll, request.Sign(robot.key, config.Token)); err != nil {
			return nil, fmt.Errorf("enroll %s: %w", request.Robot, err)
		}
	}
	return robots, nil
}
