package hiddenkey

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"

	"github.com/branchyard/branchyard/internal/workspace/access"
)

// exchange passes requests to one destination. Its transport reaches no other, and follows no redirect.
type exchange struct {
	keys      *Keys
	to        access.Destination
	transport http.RoundTripper
}

func (e exchange) ServeHTTP(client http.ResponseWriter, request *http.Request) {
	usable, masked := e.keys.take(e.to)
	request = request.WithContext(request.Context()) // a copy, since the server keeps its own
	request.Header = request.Header.Clone()
	reply := &maskedReply{client: client, masker: masker{forms: masked}, hasBody: request.Method != http.MethodHead}
	defer reply.maskHeaders() // by then they are its trailers
	if status, err := e.check(request); err != nil {
		refuse(reply, status, err)
	} else if encoded, err := putIn(request.Header, usable); err != nil {
		refuse(reply, http.StatusBadRequest, err)
	} else {
		if len(encoded) > 0 {
			for _, key := range usable {
				encoded = append(encoded, basicEchoesOf(key.Value)...)
			}
			reply.forms = reply.forms.with(encoded...)
		}
		// Otherwise the server would take the rest of the request's body away as soon as the reply began.
		_ = http.NewResponseController(client).EnableFullDuplex() // every writer of net/http can
		defer request.Body.Close()
		proxy := httputil.ReverseProxy{
			Transport: e.transport, FlushInterval: -1, ErrorLog: quiet(), ModifyResponse: decompress,
			Rewrite: func(r *httputil.ProxyRequest) {
				r.Out.URL = &url.URL{
					Scheme: "https", Host: e.address(), Path: r.In.URL.Path, RawPath: r.In.URL.RawPath, RawQuery: r.In.URL.RawQuery,
				}
				askForWholeReply(r.Out.Header)
			},
			ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
				refuse(reply, http.StatusBadGateway, e.explain(err))
			},
		}
		proxy.ServeHTTP(reply, request) // if the host breaks off, this panics, and the client's connection is cut too
	}
	reply.finish()
}

func (e exchange) address() string {
	return net.JoinHostPort(hostOf(e.to), strconv.Itoa(int(e.to.Port)))
}

// check refuses a request that a server which fronts several names could pass to another, or whose reply could not be masked.
func (e exchange) check(request *http.Request) (status int, err error) {
	host := url.URL{Host: request.Host}
	named, err := access.ParseDestination(net.JoinHostPort(host.Hostname(), strconv.Itoa(int(e.to.Port))))
	switch {
	case err != nil, named != e.to, host.Port() != "" && host.Port() != strconv.Itoa(int(e.to.Port)), request.URL.Opaque != "":
		return http.StatusMisdirectedRequest, fmt.Errorf("this connection serves only %s, which has a hidden key", e.address())
	case request.Method == http.MethodConnect:
		return http.StatusMethodNotAllowed, errors.New("a host that has a hidden key serves no tunnel")
	case request.Header.Get("Upgrade") != "": // this status has Codex go on over HTTP at once
		return http.StatusUpgradeRequired, errors.New("a host that has a hidden key serves only HTTP/1.1, and no WebSocket")
	}
	return 0, nil
}

// notConnected is an error from before anything was sent.
type notConnected struct{ error }

// explain passes on only errors that cannot quote a reply, since no mask would match a part of a key.
func (e exchange) explain(err error) error {
	if _, before := errors.AsType[notConnected](err); before || errors.Is(err, errEncoding) {
		return err
	}
	return fmt.Errorf("%s closed the connection, or did not answer in HTTP/1.1", e.address())
}

func refuse(reply http.ResponseWriter, status int, reason error) {
	http.Error(reply, "branchyard proxy: "+reason.Error(), status)
}
