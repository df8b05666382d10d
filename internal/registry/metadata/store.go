// Package metadata keeps the registry's replicated records in the tables of package kv, with one type for each subject.
package metadata

import (
	"context"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// Options configures a Store.
type Options struct {
	// Signer signs tag records. Its ClusterID is part of every key.
	Signer protocol.Signer
	// InitialTrust is the Trust with which the node was started.
	InitialTrust protocol.Trust
	// KeyNumber is that of the node's certificate.
	KeyNumber int
	// RobotTokenKey derives the tokens of robots. A repeated enrollment returns the same token on all nodes that have the same key.
	RobotTokenKey []byte
	// NodeName must be unique among the open stores of a cluster.
	NodeName string
	Logger   *slog.Logger
}

// Store is one node's handle on the metadata. It and its fields are safe for concurrent use.
type Store struct {
	// KV holds the tables of all subjects, and those of other packages. Its commits pass through interceptCommit.
	KV *kv.Store

	Activation *ActivationStore

	Audit    *AuditLog
	Backups  *BackupStore
	Clock    *Clock
	Counters *CounterStore
	Events   *EventLog
	Format   *FormatStore
	Labels   *LabelStore
	Logins   *LoginStore
	Nodes    *NodeStore
	Robots   *RobotStore
	Sites    *SiteStore
	Tags     *TagStore
	Tokens   *TokenStore
	Trust    *TrustStore
	Versions *VersionStore
}

// subject has what the types of all subjects share. One transaction can write the records of several subjects.
type subject struct {
	store  *Store
	db     *kv.Store
	signer protocol.Signer
	logger *slog.Logger
}

// Open returns a Store on backend, which the caller closes after the Store.
func Open(ctx context.Context, backend kv.Backend, options Options) (*Store, error) {
	s := &Store{}
	db := kv.New(ctx, backend, kv.Options{
		ClusterID: options.Signer.ClusterID, NodeName: options.NodeName, InterceptCommit: s.interceptCommit, ShouldCompress: s.shouldCompress, Logger: options.Logger,
	})
	shared := subject{store: s, db: db, signer: options.Signer, logger: options.Logger}

	s.KV = db
	s.Activation = &ActivationStore{subject: shared, policies: kv.NewTable[protocol.ActivationPolicy](db, "site-activation")}
	s.Audit = &AuditLog{subject: shared}
	s.Backups = &BackupStore{subject: shared, restores: kv.NewTable[restoreState](db, "restore")}
	s.Clock = &Clock{subject: shared}
	s.Counters = &CounterStore{subject: shared, counters: kv.NewTable[uint64](db, "counters")}
	s.Events = &EventLog{subject: shared, events: kv.NewTable[protocol.Event](db, eventTableName)}
	s.Format = &FormatStore{subject: shared, finishedConversions: kv.NewTable[bool](db, "conversions")}
	s.Labels = newLabelStore(shared)
	s.Logins = &LoginStore{subject: shared, rules: kv.NewTable[LoginRule](db, loginRuleTableName)}
	s.Nodes = &NodeStore{subject: shared, nodes: kv.NewTable[Node](db, "nodes"), formerKeys: kv.NewTable[formerKey](db, formerKeyTableName)}
	s.Robots = &RobotStore{subject: shared, tokenKey: options.RobotTokenKey, robots: kv.NewTable[Robot](db, "robots")}
	s.Sites = &SiteStore{subject: shared, access: kv.NewTable[siteAccess](db, "site-access"), siteTokens: newSiteTokenIndex()}
	s.Tags = newTagStore(shared)
	s.Tokens = &TokenStore{subject: shared, tokens: kv.NewTable[tokenState](db, "tokens")}
	s.Trust = &TrustStore{
		subject: shared, initialTrust: options.InitialTrust, chains: kv.NewTable[protocol.TrustChain](db, "trust"),
		certificateNumber: protocol.ComputeCertificateNumber(options.NodeName, options.KeyNumber),
	}
	s.Versions = &VersionStore{subject: shared, versions: kv.NewTable[Version](db, "versions"), generation: kv.NewTable[uint64](db, "collection")}
	s.Format.conversions = listConversions(s)

	if err := s.openMirrors(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) openMirrors(ctx context.Context) (err error) {
	if s.Tags.tagMirror, err = kv.NewMirror(ctx, s.Tags.tags); err != nil {
		return err
	}
	if s.Tokens.tokenMirror, err = kv.NewMirror(ctx, s.Tokens.tokens); err != nil {
		return err
	}
	if s.Backups.restoreMirror, err = kv.NewMirror(ctx, s.Backups.restores); err != nil {
		return err
	}
	if s.Sites.accessMirror, err = kv.NewMirror(ctx, s.Sites.access); err != nil {
		return err
	}
	if s.Activation.mirror, err = kv.NewMirror(ctx, s.Activation.policies); err != nil {
		return err
	}
	if s.Events.mirror, err = kv.NewMirror(ctx, s.Events.events); err != nil {
		return err
	}
	if err := s.Logins.openMirror(ctx); err != nil {
		return err
	}
	if err := s.Labels.openMirrors(ctx); err != nil {
		return err
	}
	s.Tags.tagMirror.Observe(s.Tags.observePinExpiry)
	s.Tokens.tokenMirror.Observe(s.Tokens.observeDisabledToken)
	s.Tokens.tokenMirror.Observe(s.Sites.siteTokens.observeToken)
	if err := s.Robots.openIdentityIndex(ctx); err != nil {
		return err
	}
	return s.Nodes.openFormerKeyMirror(ctx)
}

// Close stops all mirrors and tasks of the store.
func (s *Store) Close() { s.KV.Close() }
