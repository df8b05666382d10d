package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/updater"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// statusTimeout limits the wait for a paused agent.
const statusTimeout = 3 * time.Second

var statusRoute = protocol.NewRoute[protocol.Empty, Status]("agent/status", "")

// Status is the state of a robot.
type Status struct {
	IsAgentRunning bool   `cbor:"-" json:"is_agent_running"`
	Name           string `cbor:"1,keyasint" json:"name,omitempty"`
	Site           string `cbor:"2,keyasint" json:"site,omitempty"`
	IsSiteLeader   bool   `cbor:"3,keyasint" json:"is_site_leader"`
	SiteLeader     string `cbor:"4,keyasint" json:"site_leader,omitempty"`
	PeerCount      int    `cbor:"5,keyasint" json:"peer_count"`
	// Images lists the ready images, and the damaged ones of references whose active image is complete. It is read from
	// the store, so it needs no agent.
	Images []protocol.ImageStatus `cbor:"-" json:"images"`
	// WithdrawnReferences lists the references whose active image is withdrawn.
	WithdrawnReferences []string `cbor:"-" json:"withdrawn_references,omitempty"`
	// UnsignedReferences lists the references whose active image does not start, because it lacks a required signature.
	UnsignedReferences []string `cbor:"-" json:"unsigned_references,omitempty"`
	// PartlySignedVersions lists, as REPOSITORY@DIGEST, the ready, active and fallback images that only some of their keys have signed.
	PartlySignedVersions []string `cbor:"-" json:"partly_signed_versions,omitempty"`
	// DamagedReferences lists the references whose ready or active image lacks an object.
	DamagedReferences []string           `cbor:"-" json:"damaged_references,omitempty"`
	Updates           []updater.Progress `cbor:"6,keyasint" json:"updates,omitempty"`
	StallReason       string             `cbor:"7,keyasint" json:"stall_reason,omitempty"`
	// Addresses are the LAN addresses of the agent.
	Addresses []string `cbor:"8,keyasint" json:"addresses,omitempty"`
	// RepeatedBytes is the payload that this agent has downloaded after a holder timeout since it started.
	RepeatedBytes int64 `cbor:"9,keyasint" json:"repeated_bytes"`
	// NameConflicts describes the names in container runtimes that more than one reference needs.
	NameConflicts []string `cbor:"10,keyasint,omitempty" json:"name_conflicts,omitempty"`
	// RuntimeFailures states, by reference, why a container runtime cannot start its image.
	RuntimeFailures map[string]string `cbor:"20,keyasint,omitempty" json:"runtime_failures,omitempty"`
	// Transport is that of a site leader's downloads.
	Transport protocol.Transport `cbor:"42,keyasint,omitzero" json:"transport,omitzero"`
}

// GetStatus returns the state of dataDirectory, with or without an agent. It uses no network.
func GetStatus(ctx context.Context, dataDirectory string) (Status, error) {
	if _, err := os.Stat(dataDirectory); err != nil {
		return Status{}, fmt.Errorf("open data directory: %w", err)
	}
	status := queryAgentStatus(ctx, dataDirectory)
	status.Images = []protocol.ImageStatus{}
	imageStore, err := store.OpenExisting(dataDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return status, nil
	}
	if err != nil {
		return Status{}, err
	}
	references, err := imageStore.ListCheckedReferences(ctx)
	for _, name := range slices.Sorted(maps.Keys(references)) {
		err = errors.Join(err, status.addReference(imageStore, name, references[name]))
	}
	statements, statementsErr := imageStore.ListPartlySignedStatements()
	for _, statement := range statements {
		status.PartlySignedVersions = append(status.PartlySignedVersions, statement.String())
	}
	return status, cmp.Or(err, statementsErr)
}

func (s *Status) addReference(imageStore *store.Store, name string, reference store.ReferenceStatus) error {
	if reference.IsDamaged {
		s.DamagedReferences = append(s.DamagedReferences, name)
	}
	if errors.Is(reference.ActiveRefusal, store.ErrWithdrawn) {
		s.WithdrawnReferences = append(s.WithdrawnReferences, name)
	}
	if reference.IsUnsigned(reference.Active) {
		s.UnsignedReferences = append(s.UnsignedReferences, name)
	}

	image, err := updater.DescribeImage(imageStore, reference.Current, reference)
	image.Status.IsDamaged = errors.Is(reference.CurrentRefusal, store.ErrIncomplete)
	if !image.Status.IsDamaged || !errors.Is(reference.ActiveRefusal, store.ErrIncomplete) {
		s.Images = append(s.Images, image.Status)
	}
	return err
}

// findFailure returns the stall reason that the site reports for this robot, which includes a failed activation, or else a runtime failure.
func (s Status) findFailure() string {
	failure := s.StallReason
	for _, image := range s.Images {
		failure = cmp.Or(failure, image.HealthFailure, s.RuntimeFailures[image.Reference.String()])
	}
	return failure
}

func queryAgentStatus(ctx context.Context, dataDirectory string) Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := callAgent(ctx, dataDirectory, statusRoute, protocol.Empty{})
	if status.IsAgentRunning = !isAgentAbsent(err); status.IsAgentRunning && err != nil {
		status.StallReason = err.Error()
	}
	return status
}

func (r *robot) getStatus() Status {
	snapshot := r.coordinator.Snapshot()
	leader, _ := snapshot.View.FindLeader()
	return Status{
		Name:          r.enrollment.Robot,
		Site:          r.enrollment.Site,
		IsSiteLeader:  snapshot.Decision.Lease.Role == site.RoleLeader,
		SiteLeader:    leader.Name,
		PeerCount:     len(snapshot.View) - 1,
		Updates:       r.updater.ListProgress(),
		StallReason:   cmp.Or(snapshot.View[0].Agent.DescribeDuplicate(), snapshot.Decision.StallReason, r.trustStore.describeRefusal()),
		RepeatedBytes: r.updater.GetRepeatedBytes(),
		Transport:     r.getSiteTransport(snapshot.Decision.Lease),
	}
}

func (r *robot) getSiteTransport(lease site.LeaseState) protocol.Transport {
	if lease.Role != site.RoleLeader {
		return protocol.Transport{}
	}
	return r.registry.GetTransport()
}
