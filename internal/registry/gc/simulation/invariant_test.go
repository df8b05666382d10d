package simulation

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	tablePrefix = "/wisp/v1/" + metadatatest.ClusterID + "/tables/"
	// violationPrefix starts the report of a violated safety invariant.
	violationPrefix = "invariant violated"
)

// tagState has the fields of the stored tag record that the checker reads.
type tagState struct {
	Event protocol.TagEvent `cbor:"1,keyasint"`
}

func listTable[Value any](w *world, name string) (values []Value) {
	for _, stored := range w.etcd.readRange(clientv3.OpGet(tablePrefix+name+"/", clientv3.WithPrefix())).Kvs {
		if w.decodedValues[stored] == nil {
			var value Value
			assert.NoError(w.t, protocol.Unmarshal(stored.Value, &value))
			w.decodedValues[stored] = value
		}
		values = append(values, w.decodedValues[stored].(Value))
	}
	return values
}

// checkWrites checks the invariants on the true state of etcd and the disks, after every transaction.
func (w *world) checkWrites(events []*clientv3.Event) {
	for _, event := range events {
		if key, isTable := bytes.CutPrefix(event.Kv.Key, []byte(tablePrefix)); isTable && !bytes.HasPrefix(key, []byte("requests/")) {
			w.trace = append(w.trace, fmt.Sprintf("%s %s %s", time.Now().Format("04:05.000000"), event.Type, key))
		}
	}
	if violation := w.findViolation(); violation != "" && !w.t.Failed() {
		w.t.Errorf("%s with seed %d: %s\n%s", violationPrefix, w.seed, violation, strings.Join(w.trace, "\n"))
		w.stopActors()
	}
}

// findViolation requires that every tag names a version, and that every object of every version is in listed
// replicas of readable packs on 2 nodes, or on 1 node after the loss of a disk.
func (w *world) findViolation() string {
	for _, tag := range listTable[tagState](w, "tags") {
		version := protocol.Reference{Repository: tag.Event.Repository, Digest: tag.Event.Version}
		if !tag.Event.IsDeletion && w.etcd.values[tablePrefix+"versions/"+version.String()] == nil {
			return fmt.Sprintf("tagged version %s was deleted", version)
		}
	}
	holders := w.findHolders()
	for _, version := range listTable[metadata.Version](w, "versions") {
		for _, digest := range w.workload.storedObjects[version.Reference().Digest] {
			if len(holders[digest]) < 2-w.lostDiskCount {
				return fmt.Sprintf("object %s of version %s is on nodes %v", digest, version.Reference(), holders[digest])
			}
		}
	}
	return ""
}

func (w *world) findHolders() map[object.Digest][]string {
	holders := map[object.Digest][]string{}
	for _, value := range listTable[catalog.Pack](w, "packs") {
		for _, listed := range value.Replicas {
			if !value.State.IsReadable() {
				continue
			}
			for _, entry := range w.readEntries(value, listed) {
				if !slices.Contains(holders[entry.Digest], listed.Node) {
					holders[entry.Digest] = append(holders[entry.Digest], listed.Node)
				}
			}
		}
	}
	return holders
}

// readEntries returns the entries of a replica, or none if its file is absent.
func (w *world) readEntries(value catalog.Pack, listed catalog.Replica) []pack.Entry {
	path := filepath.Join(w.directory, listed.Node, "replicas", value.GetFile(listed).Name())
	if _, err := os.Stat(path); err != nil {
		return nil
	}
	if w.packEntries[value.ID] == nil {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil
		}
		w.packEntries[value.ID], err = value.Summary.DecodeTable(content[value.Summary.TableOffset:][:value.Summary.TableSize()])
		assert.NoError(w.t, err)
	}
	return w.packEntries[value.ID]
}
