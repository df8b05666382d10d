// Package archive stores one signed plan in a directory, to carry an image to a site on a USB drive.
//
// The directory has an index file and one file per part, named by its digest. A bundle is far smaller than the
// 4 GiB limit of FAT32. Everything is covered by the registry's signatures, so the drive need not be trusted.
package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	indexFileName = "index.wisp"
	formatVersion = 1
)

type index struct {
	FormatVersion   int                                    `cbor:"1,keyasint"`
	Reference       protocol.Reference                     `cbor:"2,keyasint"`
	Resolution      protocol.Resolution                    `cbor:"3,keyasint"`
	Plan            protocol.Signed[protocol.Plan]         `cbor:"4,keyasint"`
	Descriptors     []protocol.Signed[protocol.Descriptor] `cbor:"5,keyasint"`
	TrustChain      protocol.TrustChain                    `cbor:"6,keyasint,omitempty"`
	RevokedNodes    protocol.Signed[protocol.RevokedNodes] `cbor:"7,keyasint,omitzero"`
	PolicyRevisions protocol.PolicyRevisions               `cbor:"8,keyasint,omitempty"`
}

// Archive is an archive whose plan and descriptors are verified.
type Archive struct {
	Reference protocol.Reference
	// Resolution, TrustUpdate and PolicyRevisions are not verified.
	Resolution      protocol.Resolution
	TrustUpdate     protocol.TrustUpdate
	PolicyRevisions protocol.PolicyRevisions
	directory       string
	plan            protocol.Plan
	parts           []object.Info
}

// Open reads the index of the archive in directory. It verifies it with trust, after the valid rotations that the index lists.
func Open(directory string, trust protocol.Trust) (*Archive, error) {
	file, err := os.Open(filepath.Join(directory, indexFileName))
	if err != nil {
		return nil, fmt.Errorf("%s is not a complete archive: %w", directory, err)
	}
	defer file.Close()
	var stored index
	err = protocol.ReadMessage(file, &stored)
	if err := wire.CheckFormatVersion(formatVersion, stored.FormatVersion, err); err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	opened := &Archive{Reference: stored.Reference, Resolution: stored.Resolution, PolicyRevisions: stored.PolicyRevisions, directory: directory}
	opened.TrustUpdate = protocol.TrustUpdate{Chain: stored.TrustChain, RevokedNodes: stored.RevokedNodes}
	if err := opened.verifyIndex(stored, trust.ApplyChain(stored.TrustChain)); err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return opened, nil
}

func (a *Archive) verifyIndex(stored index, trust protocol.Trust) (err error) {
	if a.plan, err = stored.Plan.Verify(trust); err != nil {
		return err
	}
	if len(stored.Descriptors) != a.plan.PartCount {
		return fmt.Errorf("expected %d descriptors, actual count %d", a.plan.PartCount, len(stored.Descriptors))
	}
	for partIndex, signed := range stored.Descriptors {
		descriptor, err := signed.Verify(trust)
		if err != nil {
			return err
		}
		if descriptor.Plan != a.plan.ID || descriptor.Index != partIndex {
			return fmt.Errorf("descriptor %d is for part %d of plan %s", partIndex, descriptor.Index, descriptor.Plan)
		}
		a.parts = append(a.parts, descriptor.Part)
	}
	return nil
}

// Plan returns the archive's plan.
func (a *Archive) Plan() protocol.Plan { return a.plan }

// OpenPart returns the verified content of a part.
func (a *Archive) OpenPart(_ context.Context, partIndex int) (io.ReadCloser, error) {
	content, err := readPart(a.directory, a.parts[partIndex])
	return io.NopCloser(bytes.NewReader(content)), err
}

func getPartPath(directory string, part object.Info) string {
	return filepath.Join(directory, part.Digest.Hex())
}

func readPart(directory string, part object.Info) ([]byte, error) {
	file, err := os.Open(getPartPath(directory, part))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(object.NewVerifyingReader(file, part))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return content, nil
}
