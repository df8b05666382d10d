package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Saver writes archives.
type Saver struct {
	Registry *client.Client
	Platform string
	// Bases are images that the site holds. The archive omits their content.
	Bases []protocol.Reference
	// ReportProgress is called after each part.
	ReportProgress func(savedCount, partCount int)
}

// Result describes a saved archive.
type Result struct {
	Digest object.Digest `json:"digest"`
	Size   int64         `json:"size"`
	// Platform is that of the saved image, which may be a lower variant than the requested one.
	Platform string `json:"platform"`
}

// Save writes the archive of reference to directory. The index is written last, and a repeated call keeps the
// parts that an interrupted one saved.
func (s Saver) Save(ctx context.Context, reference protocol.Reference, directory string) (result Result, err error) {
	if err := durable.CheckLocalPath(directory); err != nil {
		return result, err
	}
	indexPath := filepath.Join(directory, indexFileName)
	if _, err := os.Stat(indexPath); err == nil {
		return result, fmt.Errorf("%s already holds an archive", directory)
	}
	stored := index{FormatVersion: formatVersion, Reference: reference}
	plan, err := s.requestPlan(ctx, &stored)
	if err != nil {
		return result, err
	}
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return result, err
	}
	result.Digest = object.ComputeDigest(stored.Resolution.Version)
	version, err := manifest.DecodeVersion(stored.Resolution.Version)
	if err != nil {
		return result, err
	}
	selected, err := version.MatchPlatform(s.Platform)
	if result.Platform = selected.Platform; err != nil {
		return result, err
	}

	for partIndex := range plan.PartCount {
		signed, err := client.Call(ctx, s.Registry, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: partIndex})
		if err != nil {
			return result, err
		}
		size, err := s.savePart(ctx, directory, signed)
		if err != nil {
			return result, err
		}
		stored.Descriptors, result.Size = append(stored.Descriptors, signed), result.Size+size
		s.ReportProgress(partIndex+1, plan.PartCount)
	}
	// A node of release 3 lacks the route, and its cluster has no key of a single node.
	stored.RevokedNodes, err = client.Call(ctx, s.Registry, protocol.GetRevokedNodes, protocol.Empty{})
	if err != nil && !errors.Is(err, protocol.ErrUnknownRoute) {
		return result, err
	}
	stored.PolicyRevisions, err = client.Call(ctx, s.Registry, protocol.GetPolicyRevisions, protocol.Empty{})
	if err != nil && !errors.Is(err, protocol.ErrUnknownRoute) { // Nodes of releases 3 and 4 lack the route.
		return result, err
	}
	// The chain is read last, so that it has the key of every signature.
	if stored.TrustChain, err = client.Call(ctx, s.Registry, protocol.GetTrustChain, protocol.Empty{}); err != nil {
		return result, err
	}
	return result, durable.WriteFile(indexPath, protocol.Marshal(stored), 0o600)
}

// requestPlan sets the resolution and plan of stored.
func (s Saver) requestPlan(ctx context.Context, stored *index) (_ protocol.Plan, err error) {
	request := protocol.PlanRequest{Repository: stored.Reference.Repository, Bases: make([]object.Digest, len(s.Bases))}
	if stored.Resolution, request.Manifest, err = s.resolveManifest(ctx, stored.Reference); err != nil {
		return protocol.Plan{}, err
	}
	request.Version = object.ComputeDigest(stored.Resolution.Version)
	if stored.Reference.IsTag() { // The tag's resolution lacks the signatures that were added after its move.
		version, err := client.Call(ctx, s.Registry, protocol.Resolve, protocol.Reference{Repository: request.Repository, Digest: request.Version})
		if err != nil {
			return protocol.Plan{}, err
		}
		stored.Resolution.Signatures = version.Signatures
	}
	for baseIndex, base := range s.Bases {
		if _, request.Bases[baseIndex], err = s.resolveManifest(ctx, base); err != nil {
			return protocol.Plan{}, err
		}
	}
	request.Codecs = protocol.ListCodecIDs(bundle.ListPortableCodecs()) // The release of the loading robot is unknown.
	response, err := client.Call(ctx, s.Registry, protocol.CreatePlan, request)
	if err != nil {
		return protocol.Plan{}, err
	}
	if len(response.UnknownBases) > 0 {
		return protocol.Plan{}, fmt.Errorf("base manifest %s was deleted", response.UnknownBases[0])
	}
	stored.Plan = response.Plan
	return response.Plan.DecodeUnverified()
}

func (s Saver) resolveManifest(ctx context.Context, reference protocol.Reference) (resolution protocol.Resolution, root object.Digest, err error) {
	if resolution, err = client.Call(ctx, s.Registry, protocol.Resolve, reference); err != nil {
		return resolution, root, err
	}
	version, err := manifest.DecodeVersion(resolution.Version)
	if err == nil {
		root, err = version.SelectPlatform(s.Platform)
	}
	return resolution, root, err
}

func (s Saver) savePart(ctx context.Context, directory string, signed protocol.Signed[protocol.Descriptor]) (size int64, err error) {
	descriptor, err := signed.DecodeUnverified()
	if err != nil {
		return 0, err
	}
	if _, err := readPart(directory, descriptor.Part); err == nil {
		return descriptor.Part.Size, nil
	}
	var content []byte
	err = s.Registry.ReadCredit(ctx, client.Credit{Descriptor: descriptor, SegmentCount: descriptor.SegmentCount()}, func(_ int, segment []byte) error {
		content = append(content, segment...)
		return nil
	})
	if err != nil {
		return 0, err
	}
	return descriptor.Part.Size, durable.WriteFile(getPartPath(directory, descriptor.Part), content, 0o600)
}
