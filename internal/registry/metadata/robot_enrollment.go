package metadata

import (
	"context"
	"hash/crc32"
	"slices"
	"strconv"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	nameLockTableName = "robot-name-locks"
	// nameLockCount is the number of records in that table. Unrelated names that share one cost only a retry.
	nameLockCount = 1024
	// maxKeyRecordCount limits the records of one key that a transaction replaces.
	maxKeyRecordCount = 16
	// maxSupersededCount limits the active robots that one new store supersedes.
	maxSupersededCount = 4
	// maxFormerNameCount limits Robot.FormerNames.
	maxFormerNameCount = 32
)

// ErrKeyOfOtherMachine refuses the enrollment or renewal of a copy of a disk, whose hardware IDs contradict those of its key.
var ErrKeyOfOtherMachine = protocol.Errorf(protocol.CodeConflict, "the robot's key is enrolled with another hardware ID")

// enrollment is one attempt to write the record of a key.
type enrollment struct {
	transaction kv.Transaction
	// robot is the new record.
	robot Robot
	// previous is the key's current record, or zero. It is the first of records, which are all that the key has.
	previous kv.Record[Robot]
	records  []kv.Record[Robot]
	token    kv.Record[tokenState]
	// replacesStore reports that the stores of the other keys at the robot's location no longer exist.
	replacesStore bool
	// indexRevision is a revision that the index had reached before the attempt read it.
	indexRevision int64
}

// EnrollRobot records a robot and returns it with its token. The same request yields the same result. If another active
// robot holds the name, the name gets a suffix, unless the request is for a new store at the location of that robot.
func (s *RobotStore) EnrollRobot(ctx context.Context, siteToken protocol.TokenInfo, request protocol.EnrollRequest) (robot Robot, token string, err error) {
	token, err = kv.RetryOnConflict(func() (string, error) {
		e := &enrollment{robot: NewRobot(siteToken.Site, request)}
		e.robot.Repositories = siteToken.Repositories
		if err := s.beginEnrollment(ctx, e); err != nil {
			return "", err
		}
		if err := s.checkSiteDataMove(e, request.FeatureLevel); err != nil {
			return "", err
		}
		// Without a move or rename, two running robots with one store location would supersede each other indefinitely.
		previous := e.previous.Value
		hasNewSettings := previous.Site != e.robot.Site || previous.StoreLocation != e.robot.StoreLocation
		isReturningDisk := e.previous.Exists() && !previous.IsActive() && hasNewSettings
		e.replacesStore = (request.IsNewStore || isReturningDisk) && !s.isLocationShared(e.robot)
		e.robot.Name = s.chooseRobotName(e)
		if err := s.derivePatternsVersion(ctx, &e.robot, e.previous); err != nil {
			return "", err
		}

		if err := s.prepareReturnedLists(ctx, e); err != nil {
			return "", err
		}

		token := s.deriveRobotToken(e.robot, request.TokenSeed)
		if e.token, err = s.getRobotToken(ctx, &e.transaction, e.robot, protocol.HashToken(token)); err != nil {
			return "", err
		}
		isDuplicate, err := s.commitEnrollment(ctx, e)
		if isDuplicate && (!e.token.Exists() || e.token.Value.IsRetired) {
			// The enrollment was replaced, or a node with another key derived its token, or it followed the reads above.
			return "", protocol.Errorf(protocol.CodeUnavailable, "another attempt of this request has enrolled robot %s", e.robot.Name)
		}
		robot = e.robot
		return token, err
	})
	if err == nil {
		err = s.takeOverScopes(ctx, robot)
	}
	return robot, token, err
}

// checkSiteDataMove refuses to move an agent of release 3, which keeps the site data that it has relayed, and would serve it to its new peers.
func (s *RobotStore) checkSiteDataMove(e *enrollment, featureLevel int) error {
	formerSite := e.previous.Value.Site
	if isMove := e.previous.Exists() && formerSite != e.robot.Site; !isMove || featureLevel > 0 || !s.store.Sites.HasSiteData() {
		return nil
	}
	return protocol.Errorf(protocol.CodeConflict, "the robot runs release 3, which would carry the data of its former site to site %s: "+
		"install the current package on it, or delete its data directory", e.robot.Site)
}

// isLocationShared reports whether so many active robots have the store location of robot that it identifies no machine.
func (s *RobotStore) isLocationShared(robot Robot) bool {
	return len(s.listActiveRecordsAtStore(robot)) > maxSupersededCount
}

func (s *RobotStore) listActiveRecordsAtStore(robot Robot) []kv.Record[Robot] {
	return slices.DeleteFunc(s.identities.listRecordsAtStore(robot), func(record kv.Record[Robot]) bool { return !record.Value.IsActive() })
}

// beginEnrollment reads the records of the key of e.robot. It fails if that key is revoked, or is another machine's.
func (s *RobotStore) beginEnrollment(ctx context.Context, e *enrollment) error {
	if err := s.SyncRobots(ctx); err != nil {
		return err
	}
	if s.isKeyRevoked(e.robot) {
		return newRevokedError(e.robot)
	}
	e.indexRevision = s.robotMirror.Revision()
	records := s.identities.listRecords(e.robot.PublicKey)
	if e.records = records[:min(len(records), maxKeyRecordCount)]; len(records) > 0 {
		e.previous = records[0]
	}
	switch stored, reported := e.previous.Value.Machine, e.robot.Machine; {
	case stored.HardwareIDs.Contradicts(reported.HardwareIDs):
		return ErrKeyOfOtherMachine
	case reported.IsZero():
		e.robot.Machine = stored
	default:
		e.robot.Machine.HardwareIDs = stored.HardwareIDs.MergeWith(reported.HardwareIDs)
	}
	return nil
}

// chooseRobotName returns the suffixed name that the key already holds, or else the first available of the requested
// name and its suffixed forms.
func (s *RobotStore) chooseRobotName(e *enrollment) string {
	isAvailable := func(name string) bool {
		holder := s.identities.findNameHolder(e.robot.Site, name)
		isReplaced := e.replacesStore && holder.Value.hasStoreOf(e.robot)
		return !holder.Exists() || !holder.Value.IsActive() || holder.Value.hasKeyOf(e.robot) || isReplaced
	}
	suffixedName, previous := e.robot.findSuffixedName(isAvailable), e.previous.Value
	holdsSuffixedName := previous.IsActive() && previous.Site == e.robot.Site && previous.Name == suffixedName
	if !holdsSuffixedName && isAvailable(e.robot.Name) {
		return e.robot.Name
	}
	return suffixedName
}

// commitEnrollment makes e.robot and e.token the only record and the only valid token of their key, unless the request of
// ctx is a duplicate.
func (s *RobotStore) commitEnrollment(ctx context.Context, e *enrollment) (isDuplicate bool, err error) {
	token := e.token.Value
	token.IsRetired, token.Info.Robot, token.Info.Repositories = false, e.robot.Name, e.robot.Repositories
	e.robot.TokenID, e.robot.FormerNames = token.Info.ID, s.listFormerNames(e)
	e.transaction.Then = append(e.transaction.Then, s.store.Tokens.tokens.Put(token.Info.ID, token))
	if err := s.retireFormerTokens(ctx, e); err != nil {
		return false, err
	}

	format, err := s.store.Format.getFormatTable().Get(ctx, formatVersionKey)
	if err != nil {
		return false, err
	}
	if format.Value >= Release4FormatVersion {
		err = s.prepareRecord(ctx, e)
	} else {
		e.transaction.If = append(e.transaction.If, s.store.Format.getFormatTable().IfUnchanged(format))
		err = s.prepareRelease3Records(ctx, e)
	}
	if err != nil {
		return false, err
	}
	return s.commitRobotRequest(ctx, e.transaction, e.robot)
}

func (s *RobotStore) retireFormerTokens(ctx context.Context, e *enrollment) error {
	for _, record := range e.records {
		if record.Value.TokenID == e.robot.TokenID {
			continue
		}
		isRevoked, err := s.retireToken(ctx, &e.transaction, record.Value.TokenID)
		if err != nil {
			return err
		}
		if isRevoked && record.Key == e.previous.Key { // The revocation followed beginEnrollment.
			return newRevokedError(e.robot)
		}
	}
	return nil
}

// prepareRecord adds the write of e.robot under its key.
func (s *RobotStore) prepareRecord(ctx context.Context, e *enrollment) error {
	e.robot.CreationTime = e.previous.Value.CreationTime
	if !e.previous.Exists() {
		e.robot.CreationTime = s.store.Clock.getTime().Unix()
	}
	s.identities.assignGenerations(&e.robot, e.previous.Value, e.replacesStore)
	s.prepareReplacement(&e.transaction, e.records, e.robot.getRecordKey(), e.robot)

	// Every write that takes a name also writes the name's lock, so the index has all that precede this one.
	locks := kv.NewTable[bool](s.db, nameLockTableName)
	lockIndex := crc32.ChecksumIEEE([]byte(formatRobotName(e.robot.Site, e.robot.Name))) % nameLockCount
	lock, err := kv.GetForUpdate(ctx, &e.transaction, locks, strconv.Itoa(int(lockIndex)))
	if err == nil && lock.Revision > e.indexRevision {
		return kv.ErrConflict
	}
	e.transaction.Then = append(e.transaction.Then, locks.Put(lock.Key, true))
	return err
}

// prepareReplacement adds the writes that replace records, all of one key, with robot under recordKey. The deletions come last, so
// that no index lacks the robot in between.
func (s *RobotStore) prepareReplacement(transaction *kv.Transaction, records []kv.Record[Robot], recordKey string, robot Robot) {
	transaction.Then = append(transaction.Then, s.robots.Put(recordKey, robot))
	for _, record := range records {
		transaction.If = append(transaction.If, s.robots.IfUnchanged(record))
		if record.Key != recordKey {
			transaction.Then = append(transaction.Then, s.robots.Delete(record.Key))
		}
	}
	if len(records) == 0 {
		transaction.If = append(transaction.If, s.robots.IfRevision(robot.getRecordKey(), 0))
	}
}

// listFormerNames returns protocol.Enrollment.FormerNames.
func (s *RobotStore) listFormerNames(e *enrollment) (names []string) {
	replaced := e.records
	if e.replacesStore {
		replaced = slices.Concat(replaced, s.listActiveRecordsAtStore(e.robot))
	}
	for _, record := range replaced {
		switch previous := record.Value; {
		case previous.Site != e.robot.Site:
		case previous.Name == e.robot.Name: // A repeated request returns the same names.
			names = append(names, previous.FormerNames...)
		case !previous.IsSuperseded: // Otherwise the name may be another robot's.
			names = append(names, previous.Name)
		}
	}
	return names[:min(len(names), maxFormerNameCount)]
}
