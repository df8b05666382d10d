package dockerimport

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const defaultACLName = "system.posix_acl_default"

// inspectExport verifies record where the storage driver exposes no layer directories. The engine builds an export from
// the stored files, so a damaged one changes its layer's diff ID, but remains unnamed.
func (i *Importer) inspectExport(ctx context.Context, record imageRecord, location storage) (findings, error) {
	imageBytes := layerPlan{lowerLayers: record.Layers}.sumOwnBytes(nil)
	space, err := location.measureSpace()
	if err != nil {
		return findings{}, err
	}
	if !location.usesContainerd() && space.freeBytes-i.config.Store.GetConfiguredMinFreeBytes() < (space.peakFactor-1)*imageBytes {
		return findings{}, fmt.Errorf("%w for the engine's temporary copy", store.ErrInsufficientSpace)
	}

	directories, err := i.engine.scanExport(ctx, record, imageBytes)
	if err != nil {
		if responseErr := i.engine.checkResponse(ctx); responseErr != nil || isEngineFull(err) {
			return findings{}, errors.Join(err, responseErr)
		}
		return findings{}, fmt.Errorf("%w: %w", layerdiff.ErrUnreadableStack, err)
	}

	// An export repeats the attributes that were loaded. Release 2 let files inherit default ACLs, also those that a later
	// layer has removed.
	var result findings
	for directory := range directories {
		if !record.HasExactACLs {
			result.condition, result.inexactDirectories = conditionInexact, append(result.inexactDirectories, []byte(directory))
		}
	}
	return result, nil
}

// scanExport returns the directories that have a default ACL in any layer of the export of record. It fails unless every
// layer matches its diff ID.
func (e engine) scanExport(ctx context.Context, record imageRecord, imageBytes int64) (ociimage.DefaultACLs, error) {
	ctx, cancel := context.WithTimeout(ctx, computeTransferTimeout(imageBytes))
	defer cancel()
	directories, unread := ociimage.DefaultACLs{}, slices.Clone(record.Layers)
	return directories, e.sendRequest(ctx, http.MethodGet, "/images/"+record.ID+"/get", nil, func(body io.Reader) error {
		for members := tar.NewReader(body); len(unread) > 0; {
			if _, err := members.Next(); err != nil {
				return fmt.Errorf("find layer %s in the export: %w", unread[0].DiffID, err)
			}
			hasher := object.NewHasher()
			addDefaultACLs(directories, io.TeeReader(members, hasher))
			if _, err := io.Copy(hasher, members); err != nil {
				return err
			}
			unread = slices.DeleteFunc(unread, func(layer layerRecord) bool { return layer.DiffID == hasher.Info().Digest })
		}
		return nil
	})
}

// addDefaultACLs adds nothing unless content is a tar archive.
func addDefaultACLs(directories ociimage.DefaultACLs, content io.Reader) {
	layer := tar.NewReader(content)
	for header, err := layer.Next(); err == nil; header, err = layer.Next() {
		if header.PAXRecords["SCHILY.xattr."+defaultACLName] != "" {
			directories[filepath.Clean(header.Name)] = true
		}
	}
}
