package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/selfupdate"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

const progressInterval = 2 * time.Second

// operation is work that the agent performs if one runs, and the calling process otherwise.
type operation[Request, Response any] struct {
	route   protocol.Route[Request, Response]
	perform func(context.Context, *robot, Request) (Response, error)
}

var (
	pullOperation = operation[protocol.Reference, protocol.ImageStatus]{
		route: protocol.NewRoute[protocol.Reference, protocol.ImageStatus]("agent/pull", ""),
		perform: func(ctx context.Context, r *robot, reference protocol.Reference) (protocol.ImageStatus, error) {
			if err := r.checkSiteAccess(ctx, reference); err != nil {
				return protocol.ImageStatus{}, err
			}
			return r.updater.Pull(ctx, reference)
		},
	}
	repairOperation = operation[protocol.Empty, protocol.Empty]{
		route: protocol.NewRoute[protocol.Empty, protocol.Empty]("agent/repair", ""),
		perform: func(ctx context.Context, r *robot, _ protocol.Empty) (protocol.Empty, error) {
			return protocol.Empty{}, r.updater.RepairImages(ctx)
		},
	}
)

// checkSiteAccess keeps a standalone pull from adding an image to an enrolled data directory whose site may not read it.
func (r *robot) checkSiteAccess(ctx context.Context, reference protocol.Reference) error {
	if r.siteRegistry == nil {
		return nil
	}
	_, err := client.Call(ctx, r.siteRegistry, protocol.Resolve, reference)
	if protocol.HasCode(err, protocol.CodeForbidden) {
		return fmt.Errorf(`the data directory is enrolled at site %s, whose robots would get %s: use another --data-dir, or run "wisp site access": %w`,
			r.enrollment.Site, reference, err)
	}
	if coordinator.IsRefusal(err) { // A revoked robot shares nothing, and the pull reports an absent reference.
		return nil
	}
	return err
}

// Command operates on a data directory through its agent. Without an agent it works in this process: as a
// member of the site if the token is a site token, and directly otherwise.
type Command struct {
	DataDirectory string
	// LoadConfig is called only if no agent runs.
	LoadConfig func() (Config, error)
	// PublisherKeys are those of LoadConfig, and References adds keys for single repositories. A running agent must accept no other signer.
	PublisherKeys []publisher.Key
	References    []ReferenceConfig
	// ReportProgress is called periodically, with a Status that has no Images.
	ReportProgress func(Status)
}

// Pull makes a linearizable read of reference and waits until the image is ready.
func (c Command) Pull(ctx context.Context, reference protocol.Reference) (protocol.ImageStatus, error) {
	return pullOperation.executeCommand(ctx, c, reference)
}

// RepairImages restores the missing objects of damaged images.
func (c Command) RepairImages(ctx context.Context) error {
	_, err := repairOperation.executeCommand(ctx, c, protocol.Empty{})
	return err
}

func (o operation[Request, Response]) registerRoute(mux *http.ServeMux, d *daemon) {
	mux.Handle(o.route.Pattern(), o.route.NewHandler(func(ctx context.Context, request Request) (response Response, err error) {
		r, err := d.waitForRobot(ctx)
		if err != nil {
			return response, err
		}
		return o.perform(ctx, r, request)
	}))
}

// executeCommand repeats an operation that a self-update has interrupted.
func (o operation[Request, Response]) executeCommand(ctx context.Context, command Command, request Request) (Response, error) {
	for {
		response, err := o.executeOnce(ctx, command, request)
		if !errors.Is(err, errNoAnswer) || !selfupdate.IsLauncherRunning(command.DataDirectory) || notify.Sleep(ctx, lockPollInterval) != nil {
			return response, err
		}
	}
}

func (o operation[Request, Response]) executeOnce(ctx context.Context, command Command, request Request) (response Response, err error) {
	lock, err := lockDataDirectory(ctx, command.DataDirectory)
	if errors.Is(err, errAgentRunning) {
		if err := command.checkAgentKeys(); err != nil {
			return response, err
		}
		defer command.startProgress(ctx, func(ctx context.Context) Status { return queryAgentStatus(ctx, command.DataDirectory) })()
		return callAgent(ctx, command.DataDirectory, o.route, request)
	}
	if err != nil {
		return response, err
	}
	defer lock.Close()
	defer command.restoreStateOwner()
	r, err := command.newTransientRobot(ctx)
	if err != nil {
		return response, err
	}
	err = r.runTask(ctx, func(ctx context.Context) (err error) {
		defer command.startProgress(ctx, func(context.Context) Status { return r.getStatus() })()
		r.runSealed(ctx, func() { response, err = o.perform(ctx, r, request) })
		return err
	})
	return response, err
}

// restoreStateOwner lets an agent without root use the files that a command of root has created.
func (c Command) restoreStateOwner() {
	if imageStore, err := store.OpenExisting(c.DataDirectory); err == nil {
		if err := imageStore.ApplyOwnerToTree(getStateDirectory(c.DataDirectory)); err != nil {
			slog.Warn("cannot give the agent's files to the owner of the store", "error", err)
		}
	}
}

func (c Command) newTransientRobot(ctx context.Context) (*robot, error) {
	config, err := c.LoadConfig()
	if err != nil {
		return nil, err
	}
	config.References = c.References
	enrollmentConfig := config
	enrollmentConfig.Registry.IsCommand = true
	enrolled, err := establishIdentity(ctx, enrollmentConfig)
	if err != nil && !protocol.HasCode(err, protocol.CodeForbidden) {
		return nil, err
	}
	return newRobot(ctx, config, enrolled, true)
}

func (c Command) startProgress(ctx context.Context, getStatus func(context.Context) Status) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		for notify.Sleep(ctx, progressInterval) == nil {
			if status := getStatus(ctx); ctx.Err() == nil {
				c.ReportProgress(status)
			}
		}
	})
}
