package replica

import (
	"bufio"
	"context"
	"io"
	"net/http"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// MaxRangeLength limits one read.
const MaxRangeLength = 64 << 20

var (
	// pingRoute has no request body, so HTTP/2 flow control cannot queue it behind uploads.
	pingRoute = protocol.NewRoute[protocol.Stream, protocol.Stream]("replicas/ping", protocol.ScopeNode)
	// writeRoute takes a WriteRequest frame followed by the pack.
	writeRoute        = protocol.NewRoute[protocol.Stream, protocol.Stream]("replicas/write", protocol.ScopeNode)
	readRoute         = protocol.NewRoute[Range, protocol.Stream]("replicas/read", protocol.ScopeNode)
	spaceRoute        = protocol.NewRoute[protocol.Empty, Space]("replicas/measure-space", protocol.ScopeNode)
	checkRoute        = protocol.NewRoute[checkRequest, checkResponse]("replicas/check", protocol.ScopeNode)
	contentCheckRoute = protocol.NewRoute[contentCheckRequest, bool]("replicas/check-content", protocol.ScopeNode)
	// writableRoute returns Space.IsWritable. Releases 3 and 4 lack spaceRoute.
	writableRoute = protocol.NewRoute[protocol.Empty, bool]("replicas/space", protocol.ScopeNode)
)

type contentCheckRequest struct {
	File    File         `cbor:"1,keyasint"`
	Summary pack.Summary `cbor:"2,keyasint"`
	// RequestDigest is that of the argument of WithRequestID.
	RequestDigest object.Digest `cbor:"3,keyasint,omitzero"`
	// A node of release 3 ignores Selection, and reads the whole file.
	Selection Selection `cbor:"4,keyasint,omitzero"`
}

type checkRequest struct {
	Files []File `cbor:"1,keyasint"`
}

type checkResponse struct {
	IsPresent []bool `cbor:"1,keyasint"`
}

// RegisterRoutes serves d to the Clients of other nodes.
func (d *Directory) RegisterRoutes(router *access.Router) {
	router.Handle(pingRoute.Pattern(), pingRoute.Scope, protocol.NewRawHandler(d.handlePing))
	router.Handle(writeRoute.Pattern(), writeRoute.Scope, protocol.NewRawHandler(d.handleWrite))
	router.Handle(readRoute.Pattern(), readRoute.Scope, readRoute.NewStreamHandler(d.handleRead))
	access.Register(router, checkRoute, d.handleCheck)
	access.Register(router, contentCheckRoute, func(ctx context.Context, request contentCheckRequest) (bool, error) {
		return d.CheckContent(withRequestDigest(ctx, request.RequestDigest), request.File, request.Summary, request.Selection)
	})
	access.Register(router, spaceRoute, func(ctx context.Context, _ protocol.Empty) (Space, error) { return d.MeasureSpace(ctx) })
	access.Register(router, writableRoute, func(ctx context.Context, _ protocol.Empty) (bool, error) {
		space, err := d.MeasureSpace(ctx)
		return space.IsWritable, err
	})
}

func (d *Directory) handlePing(ctx context.Context, _ io.Reader, _ *protocol.ResponseStream) error {
	return d.Ping(ctx)
}

func (d *Directory) handleWrite(_ context.Context, input io.Reader, _ *protocol.ResponseStream) error {
	buffered := bufio.NewReader(input)
	var header WriteRequest
	if err := protocol.ReadFrame(buffered, &header); err != nil {
		return err
	}
	return d.writeFile(header, buffered) // The sender would take ErrDiskHung for a refusal.
}

func (d *Directory) handleRead(ctx context.Context, selected Range, output *protocol.ResponseStream) error {
	content, err := d.ReadRange(ctx, selected)
	if err == nil {
		_, err = output.Write(content)
	}
	return err
}

func (d *Directory) handleCheck(ctx context.Context, request checkRequest) (checkResponse, error) {
	isPresent, err := d.CheckFiles(ctx, request.Files)
	return checkResponse{IsPresent: isPresent}, err
}

// IsTransferRequest reports whether request or its response carries the content of a pack.
func IsTransferRequest(request *http.Request) bool {
	return request.URL.Path == writeRoute.Path || request.URL.Path == readRoute.Path
}
