package workload

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	smallFileSize = 32 << 10
	// chunkedFileSize exceeds the size of a chunk in a pack.
	chunkedFileSize = 1500 << 10
	poolSize        = 200
	// retainedVersionCount is how many versions a pusher keeps before it audits and deletes the oldest.
	retainedVersionCount = 4
)

// pushedVersion is an acknowledged push that its pusher has not deleted.
type pushedVersion struct {
	files     image
	reference protocol.Reference
}

// runPusher audits every acknowledged version at the end of its lifetime. Half of its images reuse the files
// of the version that it has just deleted, which races with garbage collection.
func (w *worker) runPusher(ctx, load context.Context) error {
	var retained []pushedVersion
	err := RepeatUntilDone(load, w.random, 600*time.Millisecond, func() error {
		files, tag, shouldReuse := w.drawImage(), w.drawTag(), w.random.IntN(2) == 0
		for range len(retained) - retainedVersionCount {
			oldest := retained[0]
			if err := w.auditVersion(ctx, oldest.reference); err != nil {
				return err
			}
			retained = retained[1:]
			if w.deleteReference(ctx, oldest.reference).Outcome == history.OutcomeConflict {
				retained = append(retained, oldest)
			} else if shouldReuse {
				unique := files["unique"]
				files = maps.Clone(oldest.files)
				files["unique"] = unique
			}
		}
		pushContext, cancel := w.drawPushTimeout(ctx)
		defer cancel()
		if reference, err := getVersionReference(w.pushImage(pushContext, files, nil, tag)); err == nil {
			retained = append(retained, pushedVersion{files, reference})
		}
		return nil
	})
	for ; err == nil && len(retained) > 0; retained = retained[1:] {
		err = w.auditVersion(ctx, retained[0].reference)
	}
	return err
}

// drawPushTimeout interrupts one push in ten early.
func (w *worker) drawPushTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if w.random.IntN(10) == 0 {
		return context.WithTimeoutCause(ctx, DrawDuration(w.random, 200*time.Millisecond), ErrInterrupted)
	}
	return context.WithTimeout(ctx, commandTimeout)
}

// drawImage combines new files with Zipf-distributed files of a pool that all pushers share.
func (w *worker) drawImage() image {
	files := image{"unique": drawFile(w.random, smallFileSize)}
	for index := range 6 {
		name := fmt.Sprintf("pool%d", drawZipfIndex(w.random, poolSize))
		files[name] = drawFile(NewRandom(w.Seed, name), smallFileSize)
		files[fmt.Sprintf("new%d", index)] = drawFile(w.random, smallFileSize)
	}
	if w.random.IntN(12) == 0 {
		files["chunked"] = drawFile(w.random, chunkedFileSize)
	}
	return files
}

func (w *worker) pushImage(ctx context.Context, files image, shell []byte, tag protocol.Reference) history.Operation {
	directory := filepath.Join(w.Directory, w.name+"-push")
	defer os.RemoveAll(directory)
	contents := files.generateFiles(shell)
	err := writeRootfs(directory, contents)
	operation := history.Operation{Kind: history.KindPush, Reference: tag.String(), Content: hashFiles(contents)}
	return w.recordCall(operation, func(operation *history.Operation) error {
		if err != nil {
			return err
		}
		client := w.getCommandClient()
		client.Stderr = &w.Pushes
		result, err := testbed.RunJSON[testbed.Tag](ctx, client, "push", "rootfs:"+directory, tag.String())
		if operation.Digest, operation.Sequence = result.Digest, result.Sequence; err == nil {
			w.Pushes.publishPhase(PushAcknowledged)
		}
		return err
	})
}

func getVersionReference(push history.Operation) (protocol.Reference, error) {
	if err := getFailure(push); err != nil {
		return protocol.Reference{}, err
	}
	return protocol.ParseReference(push.VersionReference())
}

func (w *worker) pushUntilAcknowledged(ctx context.Context, files image, shell []byte, tag protocol.Reference) (version protocol.Reference, err error) {
	recovery := history.Operation{Kind: history.KindRecovery, Client: w.name, Reference: tag.String()}
	err = RecordWait(ctx, w.Recorder, recovery, func(ctx context.Context) (err error) {
		version, err = getVersionReference(w.pushImage(ctx, files, shell, tag))
		return err
	})
	return version, err
}

func (w *worker) auditVersion(ctx context.Context, reference protocol.Reference) error {
	audit := history.Operation{Kind: history.KindAudit, Client: w.name, Reference: reference.String()}
	return RecordWait(ctx, w.Recorder, audit, func(ctx context.Context) error { return getFailure(w.fetchVersion(ctx, reference.String())) })
}

func (w *worker) fetchVersion(ctx context.Context, reference string) history.Operation {
	directory := filepath.Join(w.Directory, w.name+"-fetch")
	defer immutable.RemoveAll(directory)
	client, outputDirectory := w.Admin.WithEnvironment("WISP_DATA_DIR="+directory), filepath.Join(directory, "export")
	return w.recordCall(history.Operation{Kind: history.KindFetch, Reference: reference}, func(operation *history.Operation) error {
		if _, err := client.RunCommand(ctx, "pull", reference); err != nil {
			return err
		}
		return exportImage(ctx, client, outputDirectory, operation)
	})
}
