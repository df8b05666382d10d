package workload

import (
	"context"
	"errors"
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
	"github.com/google/go-containerregistry/pkg/v1/validate"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// runOCIPusher pushes each image to a new tag through the OCI API, and later audits and deletes it.
func (w *worker) runOCIPusher(ctx, load context.Context) error {
	var retained []pushedVersion
	push := func(ctx context.Context) history.Operation {
		tag := protocol.Reference{Repository: "lab/" + w.name, Tag: fmt.Sprintf("build%x", w.random.Uint64())}
		files := w.drawImage()
		operation := w.pushOCIImage(ctx, files, tag)
		if operation.Outcome == history.OutcomeOK {
			retained = append(retained, pushedVersion{files, tag})
		}
		return operation
	}
	err := RepeatUntilDone(load, w.random, 2*time.Second, func() error {
		if push(ctx); len(retained) <= retainedVersionCount {
			return nil
		}
		oldest := retained[0]
		retained = retained[1:]
		return w.auditAndDelete(ctx, oldest)
	})
	if err == nil {
		err = w.repeatUntilSuccess(ctx, push)
	}
	for ; err == nil && len(retained) > 0; retained = retained[1:] {
		err = w.auditOCIImage(ctx, retained[0])
	}
	return err
}

// auditOCIImage audits pushed with "wisp pull", and also requires its original manifest and blobs from the OCI API.
func (w *worker) auditOCIImage(ctx context.Context, pushed pushedVersion) error {
	if err := w.auditVersion(ctx, pushed.reference); err != nil {
		return err
	}
	expected, err := buildOCIImage(pushed.files.generateFiles(nil))
	if err != nil {
		return err
	}
	audit := history.Operation{Kind: history.KindAudit, Client: w.name, Reference: pushed.reference.String()}
	return RecordWait(ctx, w.Recorder, audit, func(ctx context.Context) error {
		target, options, err := w.selectOCITarget(ctx, pushed.reference)
		if err != nil {
			return err
		}
		actual, err := remote.Image(target, options...)
		if err != nil {
			return err
		}
		return errors.Join(compareDigests(expected, actual), validate.Image(actual))
	})
}

func compareDigests(expected, actual v1.Image) error {
	expectedDigest, expectedErr := expected.Digest()
	actualDigest, actualErr := actual.Digest()
	if err := errors.Join(expectedErr, actualErr); err != nil || expectedDigest == actualDigest {
		return err
	}
	return fmt.Errorf("expected manifest digest %s, actual digest %s", expectedDigest, actualDigest)
}

func (w *worker) selectOCITarget(ctx context.Context, tag protocol.Reference) (name.Tag, []remote.Option, error) {
	w.selectNextNode()
	target, err := name.NewTag(strings.TrimPrefix(w.endpoints[w.nodeIndex], "https://") + "/" + tag.String())
	credentials := &authn.Basic{Username: w.name, Password: w.Admin.GetVariable("WISP_TOKEN")}
	return target, []remote.Option{remote.WithContext(ctx), remote.WithTransport(w.transport), remote.WithAuth(credentials)}, err
}

func (w *worker) auditAndDelete(ctx context.Context, pushed pushedVersion) error {
	if err := w.auditOCIImage(ctx, pushed); err != nil {
		return err
	}
	tag := pushed.reference
	if version, err := protocol.ParseReference(tag.Repository + "@" + w.getTag(ctx, tag).Digest); err == nil {
		w.deleteReference(ctx, tag)
		w.deleteReference(ctx, version)
	}
	return nil
}

func (w *worker) pushOCIImage(ctx context.Context, files image, tag protocol.Reference) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	contents := files.generateFiles(nil)
	operation := history.Operation{Kind: history.KindOCIPush, Reference: tag.String(), Content: hashFiles(contents)}
	return w.recordRequest(operation, func(*history.Operation) error {
		target, options, err := w.selectOCITarget(ctx, tag)
		if err != nil {
			return err
		}
		built, err := buildOCIImage(contents)
		if err != nil {
			return err
		}
		return remote.Write(target, built, options...)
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
