package api

import (
	"net/http"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var operations = []operation{
	newOperation(http.MethodGet, "fleet", "getFleet", "wisp fleet status", protocol.GetFleetStatus, fleetQuery.buildRequest),
	newOperation(http.MethodGet, "usage", "listUsage", "wisp uplink usage", protocol.ListUplinkUsage, keepInput[protocol.UsageQuery]),
	newOperation(http.MethodGet, "cluster", "getCluster", "wisp cluster status", protocol.GetClusterStatus, keepInput[protocol.Empty]),
	newOperation(http.MethodGet, "images", "listImages", "wisp image list", protocol.ListImages, keepInput[protocol.ListRequest]),
	newOperation(http.MethodGet, "tags", "listTags", "wisp tag list", protocol.ListTags, keepInput[protocol.ListRequest]),
	newOperation(http.MethodGet, "tags/history", "listTagHistory", "wisp tag history", protocol.GetTagHistory, tagQuery.buildRequest),
	newOperation(http.MethodPost, "tags", "setTag", "wisp tag set", protocol.SetTag, tagMove.buildRequest),
	newOperation(http.MethodGet, "rollouts", "getRollout", "wisp rollout status", protocol.GetRolloutStatus, tagQuery.buildRequest),
	newOperation(http.MethodPost, "rollouts", "changeRollout", "wisp rollout start, expand, pause, resume, rollback, pin and unpin", protocol.ChangeRollout, protocol.RolloutRequest.BuildChange),
	newOperation(http.MethodPost, "labels", "changeLabels", "wisp site label and wisp robot label", protocol.ChangeLabels, labelChange.buildRequest),
	newOperation(http.MethodPost, "uplinks", "changeUplink", "wisp uplink set, pause and resume", protocol.ChangeUplinkSettings, keepInput[protocol.UplinkChange]),
	newOperation(http.MethodGet, "activation", "listActivationPolicies", "wisp activation list", protocol.ListActivationPolicies, keepInput[protocol.Empty]),
	newOperation(http.MethodPost, "activation", "changeActivationPolicy", "wisp activation set", protocol.ChangeActivationPolicy, keepInput[protocol.ActivationChange]),
	newOperation(http.MethodGet, "events", "listEvents", "The events that webhooks send, oldest first", protocol.ListEvents, keepInput[protocol.EventQuery]),
	newOperation(http.MethodGet, "audit", "listAuditEntries", "wisp audit", protocol.ListAuditEntries, keepInput[protocol.Empty]),
}

type fleetQuery struct {
	Sites     []string `json:"site,omitempty"`
	Selector  string   `json:"selector,omitempty"`
	IsSummary bool     `json:"summary,omitempty"`
	PageSize  int      `json:"limit,omitempty"`
	AfterSite string   `json:"after,omitempty"`
}

func (q fleetQuery) buildRequest(string) (protocol.FleetQuery, error) {
	query := protocol.FleetQuery{Sites: q.Sites, Selector: q.Selector, PageSize: q.PageSize, AfterSite: q.AfterSite}
	if q.IsSummary {
		query.Detail = protocol.DetailTotals
	}
	return query, nil
}

type tagQuery struct {
	Tag string `json:"tag"`
}

func (q tagQuery) buildRequest(string) (protocol.Reference, error) {
	return protocol.ParseReference(q.Tag)
}

type tagMove struct {
	Source     protocol.Reference `json:"source"`
	Target     protocol.Reference `json:"target"`
	IfSequence *uint64            `json:"if_sequence,omitempty"`
	IsForced   bool               `json:"force,omitempty"`
}

func (m tagMove) buildRequest(requestID string) (protocol.SetTagRequest, error) {
	if m.Source == (protocol.Reference{}) {
		return protocol.SetTagRequest{}, protocol.Errorf(protocol.CodeInvalid, "invalid request: expected a source")
	}
	return protocol.SetTagRequest{RequestID: requestID, Source: m.Source, Target: m.Target, IfSequence: m.IfSequence, IsForced: m.IsForced}, nil
}

type labelChange struct {
	Site        string            `json:"site"`
	Robot       *string           `json:"robot,omitempty"`
	Added       map[string]string `json:"add,omitempty"`
	RemovedKeys []string          `json:"remove,omitempty"`
}

// buildRequest refuses an empty robot name, which would change the labels of the whole site.
func (c labelChange) buildRequest(string) (protocol.LabelChange, error) {
	change := protocol.LabelChange{Site: c.Site, Added: c.Added, RemovedKeys: c.RemovedKeys}
	if c.Robot == nil {
		return change, nil
	}
	change.Robot = *c.Robot
	return change, protocol.ValidateName("robot", change.Robot)
}
