package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	sharedRepository = "lab/shared"
	sharedTagCount   = 6
	anchorCount      = 2
)

func getSharedTag(index int) protocol.Reference {
	return protocol.Reference{Repository: sharedRepository, Tag: fmt.Sprintf("tag%d", index)}
}

func (w *worker) drawTag() protocol.Reference {
	return getSharedTag(drawZipfIndex(w.random, sharedTagCount))
}

func (r *Registry) pushAnchors(ctx context.Context) error {
	w := r.newWorker("setup", 0)
	for index := range anchorCount {
		anchor, err := w.pushUntilAcknowledged(ctx, image{"anchor": drawFile(w.random, smallFileSize)}, nil, getSharedTag(index))
		if err != nil {
			return err
		}
		r.anchors = append(r.anchors, anchor)
	}
	return nil
}

// AuditAnchors audits the versions that NewRegistry pushed.
func (r *Registry) AuditAnchors(ctx context.Context) error {
	return testbed.RunForEach(ctx, 1, r.anchors, r.newWorker("auditor", 0).auditVersion)
}

func (w *worker) runTagReader(ctx, load context.Context) error {
	return RepeatUntilDone(load, w.random, 80*time.Millisecond, func() error {
		w.getTag(ctx, w.drawTag())
		return nil
	})
}

func (w *worker) runTagWriter(ctx, load context.Context) error {
	return RepeatUntilDone(load, w.random, 150*time.Millisecond, func() error {
		tag, anchor := w.drawTag(), w.anchors[w.random.IntN(anchorCount)]
		switch choice := w.random.IntN(10); {
		case choice == 0:
			w.deleteReference(ctx, tag)
		case choice < 4:
			w.setTag(ctx, anchor, tag, new(w.getTag(ctx, tag).Sequence))
		default:
			w.setTag(ctx, anchor, tag, nil)
		}
		return nil
	})
}

// finalizeTags writes each tag, which reveals its final sequence, and reads it through every node.
func (w *worker) finalizeTags(ctx context.Context) error {
	for index := range sharedTagCount {
		tag := getSharedTag(index)
		if err := requireSuccess(w.setTag(ctx, w.anchors[index%anchorCount], tag, nil)); err != nil {
			return err
		}
		for range w.endpoints {
			w.selectNextNode()
			if err := w.repeatUntilSuccess(ctx, func(ctx context.Context) history.Operation { return w.getTag(ctx, tag) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *worker) getTag(ctx context.Context, tag protocol.Reference) history.Operation {
	return w.recordRequest(history.Operation{Kind: history.KindGetTag, Reference: tag.String()}, func(operation *history.Operation) error {
		resolution, err := invokeOnce(ctx, w, protocol.Resolve, tag)
		if err != nil {
			return err
		}
		record, err := resolution.Record.DecodeUnverified()
		operation.Digest, operation.Sequence = record.Version.String(), record.Sequence
		return err
	})
}

func (w *worker) setTag(ctx context.Context, version, tag protocol.Reference, ifSequence *uint64) history.Operation {
	return w.recordTagWrite(ctx, history.Operation{IfSequence: ifSequence}, version, tag)
}

func (w *worker) recordTagWrite(ctx context.Context, operation history.Operation, version, tag protocol.Reference) history.Operation {
	operation.Kind, operation.Reference, operation.Digest = history.KindSetTag, tag.String(), version.Digest.String()
	return w.recordRequest(operation, func(operation *history.Operation) error {
		request := protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: version, Target: tag, IfSequence: operation.IfSequence}
		record, err := invokeUntilDefinite(ctx, w, protocol.SetTag, request)
		operation.Sequence = record.Sequence
		return err
	})
}

// deleteReference deletes a tag, or a version if reference is by digest.
func (w *worker) deleteReference(ctx context.Context, reference protocol.Reference) history.Operation {
	kind, route := history.KindDeleteVersion, protocol.DeleteImage
	if reference.IsTag() {
		kind, route = history.KindDeleteTag, protocol.DeleteTag
	}
	return w.recordRequest(history.Operation{Kind: kind, Reference: reference.String()}, func(*history.Operation) error {
		_, err := invokeUntilDefinite(ctx, w, route, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: reference})
		return err
	})
}
