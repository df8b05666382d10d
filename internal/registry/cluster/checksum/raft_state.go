package checksum

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/mod/semver"
)

// RaftChecksumKey is the key in schema.Meta of the result of EncodeRaftChecksum.
var RaftChecksumKey = []byte("wispRaftChecksum")

// oldestEtcdVersion is a lower bound of the etcd versions that have written a node's database.
const oldestEtcdVersion = "v3.0.0"

// RaftState is what an etcd database records about Raft.
type RaftState struct {
	// Term and Index identify the last applied entry.
	Term, Index uint64
	// CheckedIndex is a lower bound of Index that a checksum covers, or 0.
	CheckedIndex uint64
	Members      []membership.Member
	// HaveMembersChanged reports that Members do not match the checksum of CheckedIndex.
	HaveMembersChanged bool
	RemovedMemberCount int
	// Settings has the entries of schema.Meta.
	Settings map[string][]byte

	compactedRevision int64
}

// EncodeRaftChecksum covers the members after the entry index was applied.
func EncodeRaftChecksum(index uint64, members []membership.Member) []byte {
	var membersHash uint64
	for _, member := range members {
		membersHash += xxhash.Sum64(fmt.Appendln(nil, member.ID, member.IsLearner, member.Name, member.PeerURLs))
	}

	return appendHash(binary.BigEndian.AppendUint64(encodeNumber(index), membersHash))
}

func appendHash(encoded []byte) []byte {
	return binary.BigEndian.AppendUint64(encoded, xxhash.Sum64(encoded))
}

// isHashedPair reports whether encoded is the result of appendHash for two numbers.
func isHashedPair(encoded []byte) bool {
	return len(encoded) == 24 && xxhash.Sum64(encoded[:16]) == binary.BigEndian.Uint64(encoded[16:])
}

// readRaftState also refuses the values at which etcd would panic when it starts.
func readRaftState(read Reader) (state RaftState, err error) {
	meta := map[string][]byte{}
	state.Settings = meta
	err = errors.Join(
		read(schema.Meta, func(key, value []byte) error {
			meta[string(key)] = bytes.Clone(value)
			return validateSetting(key, value)
		}),
		read(schema.Cluster, validateSetting),
		read(schema.Members, state.addMember),
		read(schema.MembersRemoved, state.addRemovedMember))
	if err != nil {
		return state, err
	}

	index, term := meta[string(schema.MetaConsistentIndexKeyName)], meta[string(schema.MetaTermKeyName)]
	if len(index) != 8 || len(term) != 8 || len(state.Members) == 0 {
		return state, errors.New("the Raft index, term or members are missing")
	}
	state.Index, state.Term = binary.BigEndian.Uint64(index), binary.BigEndian.Uint64(term)
	state.compactedRevision = max(decodeRevision(meta[string(schema.ScheduledCompactKeyName)]), decodeRevision(meta[string(schema.FinishedCompactKeyName)]))

	err = state.verifyChecksum(meta[string(RaftChecksumKey)])
	return state, err
}

func (s *RaftState) addMember(key, value []byte) error {
	var member membership.Member
	if err := json.Unmarshal(value, &member); err != nil || !bytes.Equal(key, schema.BackendMemberKey(member.ID)) {
		return fmt.Errorf("member %.16q is malformed", key)
	}

	s.Members = append(s.Members, member)
	return nil
}

func (s *RaftState) addRemovedMember(key, _ []byte) error {
	s.RemovedMemberCount++
	_, err := types.IDFromString(string(key))
	return err
}

// verifyChecksum can verify the members only if no entry was applied after the checksum was stored.
func (s *RaftState) verifyChecksum(encoded []byte) error {
	if encoded == nil {
		return nil
	}
	if !isHashedPair(encoded) {
		return errors.New("the checksum of the Raft state is malformed")
	}

	s.CheckedIndex = binary.BigEndian.Uint64(encoded)
	s.HaveMembersChanged = !bytes.Equal(encoded, EncodeRaftChecksum(s.CheckedIndex, s.Members))
	if s.HaveMembersChanged && s.CheckedIndex == s.Index {
		return fmt.Errorf("the members at Raft index %d do not match their checksum", s.Index)
	}
	return nil
}

func validateSetting(key, value []byte) error {
	isOneOf := func(names ...[]byte) bool {
		return slices.ContainsFunc(names, func(name []byte) bool { return bytes.Equal(name, key) })
	}

	isValid := true
	switch {
	case isOneOf(schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName):
		isValid = decodeRevision(value) > 0
	case isOneOf(schema.MetaConfStateName):
		isValid = json.Unmarshal(value, new(raftpb.ConfState)) == nil
	case isOneOf(schema.MetaStorageVersionName) && len(value) == 0: // etcd's schema migration writes this before the version.
	case isOneOf(schema.MetaStorageVersionName, schema.ClusterClusterVersionKeyName):
		stored := "v" + string(value)
		isValid = strings.HasSuffix(stored, ".0") && semver.Compare(stored, oldestEtcdVersion) >= 0 && semver.Compare(stored, "v"+version.Version) <= 0
	}

	if !isValid {
		return fmt.Errorf("setting %s has the invalid value %.40q", key, value)
	}
	return nil
}
