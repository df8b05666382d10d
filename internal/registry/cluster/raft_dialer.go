package cluster

// etcd verifies only the CA and the host of a member that it dials, and its TLS settings take no callback. A replaced machine at
// its successor's address would receive snapshots, and could send Raft messages. So etcd's own transports accept no
// certificate at all, and pass their requests to transports that authorize the node. See journal/bugs/replaced-node-receives-raft-traffic.md.

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"reflect"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// etcdTransportPaths are the unexported fields, from etcdserver.EtcdServer on, with which etcd dials members. It sets each only once.
var etcdTransportPaths = [][]string{{"peerRt"}, {"r", "transport", "streamRt"}, {"r", "transport", "pipelineRt"}}

// buildRaftTLSInfo is for etcd. It refuses every server, because etcd dials before authorizeDialedMembers can run. It repeats those dials after 100 ms.
func buildRaftTLSInfo(files TLSFiles) transport.TLSInfo {
	info := buildListenerTLSInfo(files)
	info.AllowedCNs = []string{"no valid name of a node"}
	return info
}

// authorizeDialedMembers makes server use only connections whose certificate passes authorize.
func authorizeDialedMembers(server *etcdserver.EtcdServer, authorize func(*x509.Certificate) error) (closeIdleConnections func(), err error) {
	var transports []*http.Transport
	for _, path := range etcdTransportPaths {
		original, found := readUnexportedField(server, path).(*http.Transport)
		if !found {
			return nil, fmt.Errorf("this version of etcd has no HTTP transport in the field %v", path)
		}
		replacement := original.Clone()
		replacement.TLSClientConfig.VerifyPeerCertificate = nil // It applies AllowedCNs.
		original.RegisterProtocol("https", authorizingTransport{replacement, authorize})
		transports = append(transports, replacement)
	}
	return func() {
		for _, replacement := range transports {
			replacement.CloseIdleConnections()
		}
	}, nil
}

// readUnexportedField returns nil unless the struct that root points to has the fields of path.
func readUnexportedField(root any, path []string) any {
	value := reflect.ValueOf(root)
	for _, name := range path {
		for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
			value = value.Elem()
		}
		if value.Kind() != reflect.Struct {
			return nil
		}
		if value = value.FieldByName(name); !value.CanAddr() {
			return nil
		}
	}
	return reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Elem().Interface()
}

// authorizingTransport checks the connection of each request, because an idle one can outlast a replacement.
type authorizingTransport struct {
	next      *http.Transport
	authorize func(*x509.Certificate) error
}

// RoundTrip implements http.RoundTripper.
func (t authorizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var refusal atomic.Pointer[error]
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { // The request is written only afterwards.
		connection := info.Conn.(*tls.Conn)
		if err := t.authorize(connection.ConnectionState().PeerCertificates[0]); err != nil {
			refusal.Store(&err)
			_ = connection.NetConn().Close() // The request reports the failure.
		}
	}}
	response, err := t.next.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil {
		err = *cmp.Or(refusal.Load(), &err)
	}
	return response, err
}
