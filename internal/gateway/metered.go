package gateway

import (
	"context"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/internal/cluster/codec"
)

// mostInflation is how many bytes one byte of gzip can stand for.
const mostInflation = 1032

// metered gives each authenticated call an account, and counts its request as that arrives.
func metered(p *pools, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, a := withAccount(r.Context(), p, callerOf(r.Context()).owner())
		defer a.release(forRequests)
		body := &meteredBody{ReadCloser: r.Body, account: a, use: forRequests, announced: r.ContentLength, inflation: 1}
		for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
			if r.Header.Get(header) == "gzip" {
				body.inflation = mostInflation
			}
		}
		r.Body = body
		next.ServeHTTP(&yieldingWriter{ResponseWriter: w, account: a}, r.WithContext(context.WithValue(ctx, bodyKey{}, body)))
	})
}

type bodyKey struct{}

// A meteredBody counts the most that the message which is arriving can come to.
type meteredBody struct {
	io.ReadCloser
	account                    *account
	use                        use
	announced, read, inflation int64
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += int64(n)
	if n == 0 {
		return 0, err
	} else if err := b.account.hold(b.use, min(max(min(b.announced, codec.MaxMessage), b.read)*b.inflation, codec.MaxMessage)); err != nil {
		// Some clients read no answer until they have sent it all.
		_, _ = io.CopyN(io.Discard, b.ReadCloser, min(b.announced, codec.MaxMessage))
		return 0, err
	}
	return n, err
}

// decoded counts a message at its true size.
func (b *meteredBody) decoded(size int) error {
	b.announced, b.read = 0, 0
	return b.account.hold(b.use, int64(size))
}

func sizeOf(message any) int { return message.(interface{ SizeVT() int }).SizeVT() }

// meter counts the messages of metered calls. Those that a stream sends are counted by its handler.
type meter struct{}

func (meter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := ctx.Value(bodyKey{}).(*meteredBody).decoded(sizeOf(request.Any())); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		return response, accountOf(ctx).holdAnswer(sizeOf(response.Any()))
	}
}

func (meter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		body := ctx.Value(bodyKey{}).(*meteredBody)
		if conn.Spec().StreamType&connect.StreamTypeClient != 0 {
			body.use = forStreams
		}
		return next(ctx, meteredStream{conn, body})
	}
}

func (meter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type meteredStream struct {
	connect.StreamingHandlerConn
	body *meteredBody
}

// Receive counts a message until the next arrives.
func (s meteredStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return s.body.decoded(sizeOf(message))
}
