package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// pushDefect defines one value of a step's defect key. Exactly one field is set.
type pushDefect struct {
	// damageLayer returns the bytes that replace the image's last layer.
	damageLayer func(content []byte) []byte
	// getVariable returns an environment variable for the push, as NAME=VALUE.
	getVariable func(*testbed.Testbed) string
}

var pushDefects = map[string]pushDefect{
	"truncated-source": {damageLayer: func(content []byte) []byte { return content[:len(content)/2] }},
	"corrupt-source": {damageLayer: func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	}},
	// The token keeps its prefix, length and alphabet, so only the registry can refuse it.
	"wrong-token": {getVariable: func(t *testbed.Testbed) string {
		token := []byte(t.AdminToken)
		slices.Reverse(token[len(token)*3/4 : len(token)-1])
		return "WISP_TOKEN=" + string(token)
	}},
	// Nothing listens on loopback in the network namespace of the pushing host.
	"unreachable-registry": {getVariable: func(*testbed.Testbed) string { return "WISP_REGISTRY=https://127.0.0.1:1" }},
}

// runFailingPush checks that a defective push to followedReference fails with the
// expected message and leaves the tag unchanged. It returns the message.
func (r *runner) runFailingPush(ctx context.Context, step Step) (string, error) {
	defect, client, source := pushDefects[step.Defect], r.testbed.Admin, formatSource(r.Layout, step.Tag)
	if defect.getVariable != nil {
		client = client.WithEnvironment(defect.getVariable(r.testbed))
	} else {
		directory := filepath.Join(r.Directory, "source")
		defer os.RemoveAll(directory)
		if err := writeDamagedLayout(r.Layout, step.Tag, directory, defect.damageLayer); err != nil {
			return "", err
		}
		source = formatSource(directory, copiedTag)
	}

	_, err := client.RunCommand(ctx, "push", source, followedReference)
	if err == nil {
		return "", errors.New("the push succeeded, expected a failure")
	}
	failure, isCommandError := errors.AsType[*testbed.CommandError](err)
	if _, hasExited := errors.AsType[*exec.ExitError](err); !isCommandError || !hasExited {
		return "", err
	}
	return failure.Stderr, errors.Join(step.checkOutput(failure.Stderr), r.verifyTagUnchanged(ctx))
}

func (r *runner) verifyTagUnchanged(ctx context.Context) error {
	actual, err := testbed.RunJSON[testbed.Tag](ctx, r.testbed.Admin, "tag", "get", followedReference)
	if expected := r.getCurrentRelease().image.Tag; err == nil && actual != expected {
		return fmt.Errorf("the failed push changed %s from %v to %v", followedReference, expected, actual)
	}
	return err
}

func writeDamagedLayout(layoutDirectory, tag, outputDirectory string, damageLayer func([]byte) []byte) error {
	image, err := copyImage(layoutDirectory, tag, outputDirectory)
	if err != nil {
		return err
	}
	manifest, err := image.Manifest()
	if err != nil {
		return err
	}
	for _, layer := range slices.Backward(manifest.Layers) {
		path := filepath.Join(outputDirectory, "blobs", layer.Digest.Algorithm, layer.Digest.Hex)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if len(content) > 0 {
			return os.WriteFile(path, damageLayer(content), 0o600)
		}
	}
	return fmt.Errorf("tag %q has no layer to damage", tag)
}
