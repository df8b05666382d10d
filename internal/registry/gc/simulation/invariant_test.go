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

func listTable[Value any](s *simulation, name string) (values []Value) {
	for _, stored := range s.etcd.readRange(clientv3.OpGet(tablePrefix+name+"/", clientv3.WithPrefix())).Kvs {
		if s.decodedValues[stored] == nil {
			var value Value
			assert.NoError(s.t, protocol.Unmarshal(stored.Value, &value))
			s.decodedValues[stored] = value
		}
		values = append(values, s.decodedValues[stored].(Value))
	}
	return values
}

// checkWrites checks the invariants on the true state of etcd and the disks, after every transaction.
func (s *simulation) checkWrites(events []*clientv3.Event) {
	for _, event := range events {
		if key, isTable := bytes.CutPrefix(event.Kv.Key, []byte(tablePrefix)); isTable && !bytes.HasPrefix(key, []byte("requests/")) {
			s.trace = append(s.trace, fmt.Sprintf("%s %s %s", time.Now().Format("04:05.000000"), event.Type, key))
		}
	}
	if violation := s.findViolation(); violation != "" && !s.t.Failed() {
		s.t.Errorf("%s with seed %d: %s\n%s", violationPrefix, s.seed, violation, strings.Join(s.trace, "\n"))
		s.stopActors()
	}
}

// findViolation requires that every tag names a version, and that every object of every version is in listed
// replicas of readable packs in 2 failure domains, or in 1 after the loss of the disks of one.
func (s *simulation) findViolation() string {
	for _, tag := range listTable[tagState](s, "tags") {
		version := protocol.Reference{Repository: tag.Event.Repository, Digest: tag.Event.Version}
		if !tag.Event.IsDeletion && s.etcd.values[tablePrefix+"versions/"+version.String()] == nil {
			return fmt.Sprintf("tagged version %s was deleted", version)
		}
	}
	holders := s.findHolders()
	for _, version := range listTable[metadata.Version](s, "versions") {
		for _, digest := range s.workload.storedObjects[version.Reference().Digest] {
			if len(holders[digest]) < 2-s.lostDiskCount {
				return fmt.Sprintf("object %s of version %s is in failure domains %v", digest, version.Reference(), holders[digest])
			}
		}
	}
	return ""
}

// findHolders returns the failure domains that hold each object.
func (s *simulation) findHolders() map[object.Digest][]string {
	holders := map[object.Digest][]string{}
	for _, value := range listTable[catalog.Pack](s, "packs") {
		for _, listed := range value.Replicas {
			if !value.State.IsReadable() {
				continue
			}
			for _, entry := range s.readEntries(value, listed) {
				if domain := s.getFailureDomain(listed.Node); !slices.Contains(holders[entry.Digest], domain) {
					holders[entry.Digest] = append(holders[entry.Digest], domain)
				}
			}
		}
	}
	return holders
}

// readEntries returns the entries of a replica, or none if its file is absent.
func (s *simulation) readEntries(value catalog.Pack, listed catalog.Replica) []pack.Entry {
	path := filepath.Join(s.directory, listed.Node, "replicas", value.GetFile(listed).Name())
	if _, err := os.Stat(path); err != nil {
		return nil
	}
	if s.packEntries[value.ID] == nil {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil
		}
		s.packEntries[value.ID], err = value.Summary.DecodeTable(content[value.Summary.TableOffset:][:value.Summary.TableSize()])
		assert.NoError(s.t, err)
	}
	return s.packEntries[value.ID]
}
