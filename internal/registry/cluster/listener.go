package cluster

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

// nodeAuthorizer is Member.authorizeForInstance.
type nodeAuthorizer func(instance *etcdInstance, name string, keyNumber int) error

// listenForRaft serves Raft traffic, and lets etcd dial members, until the returned function is called. etcd's own listener is not used: it stops
// accepting for good after a temporary error such as EMFILE, and it installs snapshots without verifying them.
func (i *etcdInstance) listenForRaft(config Config, authorizeNode nodeAuthorizer) (closeListener func(), err error) {
	tlsConfig, err := buildListenerTLSInfo(config.TLS).ServerConfig()
	if err != nil {
		return nil, err
	}
	tlsConfig.NextProtos = nil // Raft uses HTTP/1.1.

	authorize := func(certificate *x509.Certificate) error { return i.authorizeMember(certificate, authorizeNode) }
	closeIdleConnections, err := authorizeDialedMembers(i.EtcdServer, authorize)
	if err != nil {
		return nil, err
	}
	listener, err := transport.NewListenerWithOpts(config.ListenAddress, "http", transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, err
	}

	handler, router := etcdhttp.NewPeerHandler(i.Logger(), i.EtcdServer), http.NewServeMux()
	router.Handle("/", handler)
	router.Handle(rafthttp.RaftSnapshotPrefix, verifySnapshots(handler, i.path, config.Logger))
	server := &http.Server{Handler: authorizeRequests(router, authorize), ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)}

	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(tls.NewListener(listener, tlsConfig)) }) // It returns when the server is closed.
	return func() { _ = server.Close(); serving.Wait(); closeIdleConnections() }, nil
}

func (i *etcdInstance) hasMember(name string) bool {
	return i != nil && slices.ContainsFunc(i.Cluster().Members(), func(member *membership.Member) bool { return member.Name == name })
}

// authorizeMember applies to both ends of a Raft connection. It accepts the instance's members also before Member has stored it.
func (i *etcdInstance) authorizeMember(certificate *x509.Certificate, authorizeNode nodeAuthorizer) error {
	if protocol.ParseNodeRole(certificate) != protocol.RoleCore {
		return errors.New("the certificate of an edge gives no access to Raft")
	}
	return authorizeNode(i, certificate.Subject.CommonName, protocol.ParseKeyNumber(certificate))
}

func authorizeRequests(next http.Handler, authorize func(*x509.Certificate) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := authorize(request.TLS.PeerCertificates[0]); err != nil {
			// A Raft member stops for good at status 403, also if this node's list is merely outdated.
			http.Error(writer, err.Error(), http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func buildListenerTLSInfo(files TLSFiles) transport.TLSInfo {
	info := files.toTLSInfo()
	info.ClientCertAuth, info.MinVersion = true, tls.VersionTLS13
	return info
}

// verifySnapshots passes a snapshot from the leader to next only if its database is intact. etcd replaces the member's
// own database with it. The leader repeats a refused snapshot until it has noticed its damage.
func verifySnapshots(next http.Handler, directory string, logger *slog.Logger) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		file, err := os.CreateTemp(directory, "snapshot-*")
		if err == nil {
			defer func() { _, _ = file.Close(), os.Remove(file.Name()) }()
			request.Body, err = receiveSnapshot(request.Body, file)
		}

		if err != nil {
			logger.Warn("refused a snapshot from the Raft leader", "error", err)
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// receiveSnapshot reads a length-prefixed Raft message and a database from body, and returns a reader of the same bytes.
func receiveSnapshot(body io.Reader, file *os.File) (io.ReadCloser, error) {
	const maxMessageSize = 64 << 20
	var message bytes.Buffer
	var messageSize uint64
	if err := binary.Read(io.TeeReader(body, &message), binary.BigEndian, &messageSize); err != nil {
		return http.NoBody, err
	}

	_, err := io.CopyN(&message, body, int64(min(messageSize, maxMessageSize)))
	if err := errors.Join(err, raftlog.ReceiveDatabase(file.Name(), body)); err != nil {
		return http.NoBody, err
	}

	_, err = raftlog.ScanDatabase(file.Name())
	return io.NopCloser(io.MultiReader(&message, file)), err
}
