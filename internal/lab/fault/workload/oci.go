package workload

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/crane"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// runOCIPusher pushes each image to a new tag through the OCI API, and later audits and deletes it.
func (w *worker) runOCIPusher(ctx, load context.Context) error {
	var retained []protocol.Reference
	push := func(ctx context.Context) history.Operation {
		tag := protocol.Reference{Repository: "lab/" + w.name, Tag: fmt.Sprintf("build%x", w.random.Uint64())}
		operation := w.pushOCIImage(ctx, w.drawImage(), tag)
		if operation.Outcome == history.OutcomeOK {
			retained = append(retained, tag)
		}
		return operation
	}
	err := RepeatUntilDone(load, w.random, 2*time.Second, func() error {
		if push(ctx); len(retained) <= retainedVersionCount {
			return nil
		}
		oldest := retained[0]
		retained = retained[1:]
		return w.retireTag(ctx, oldest)
	})
	if err == nil {
		err = w.repeatUntilSuccess(ctx, push)
	}
	for ; err == nil && len(retained) > 0; retained = retained[1:] {
		err = w.auditVersion(ctx, retained[0])
	}
	return err
}

func (w *worker) retireTag(ctx context.Context, tag protocol.Reference) error {
	if err := w.auditVersion(ctx, tag); err != nil {
		return err
	}
	if version, err := protocol.ParseReference(tag.Repository + "@" + w.getTag(ctx, tag).Digest); err == nil {
		w.deleteReference(ctx, tag)
		w.deleteReference(ctx, version)
	}
	return nil
}

func (w *worker) pushOCIImage(ctx context.Context, files image, tag protocol.Reference) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	w.selectNextNode()
	contents := files.generateFiles(nil)
	operation := history.Operation{Kind: history.KindOCIPush, Reference: tag.String(), Content: hashFiles(contents)}
	return w.recordRequest(operation, func(*history.Operation) error {
		target, err := name.NewTag(strings.TrimPrefix(w.endpoints[w.nodeIndex], "https://") + "/" + tag.String())
		if err != nil {
			return err
		}
		built, err := buildOCIImage(contents)
		if err != nil {
			return err
		}
		credentials := &authn.Basic{Username: w.name, Password: w.Admin.GetVariable("WISP_TOKEN")}
		return remote.Write(target, built, remote.WithContext(ctx), remote.WithTransport(w.transport), remote.WithAuth(credentials))
	})
}

func buildOCIImage(contents map[string][]byte) (v1.Image, error) {
	layer, err := crane.Layer(contents)
	if err != nil {
		return nil, err
	}
	base, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: runtime.GOARCH, RootFS: v1.RootFS{Type: "layers"}})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}
