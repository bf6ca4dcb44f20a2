package hiddenkey

import (
	"bufio"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"net/http"
	"strings"
)

// maskedReply is the only way from a key's host to a sandbox. It cannot be hijacked or unwrapped.
type maskedReply struct {
	client  http.ResponseWriter
	hasBody bool
	masker
}

func (r *maskedReply) Header() http.Header { return r.client.Header() }

func (r *maskedReply) WriteHeader(status int) {
	if r.maskHeaders(); r.hasBody {
		r.Header().Del("Content-Length") // a mask would change it
	}
	r.Header().Del("Accept-Ranges") // see askForWholeReply
	r.client.WriteHeader(status)
}

func (r *maskedReply) maskHeaders() {
	mask := r.forms.mask
	for name, values := range r.Header() {
		if lower := strings.ToLower(name); mask(lower) != lower {
			delete(r.Header(), name)
		}
		for i, value := range values {
			if values[i] = mask(value); name == "Trailer" { // it lists names, whose case net/http has changed
				values[i] = mask(strings.ToLower(value))
			}
		}
	}
}

func (r *maskedReply) Write(text []byte) (int, error) {
	_, err := r.client.Write(r.pass(text, true))
	return len(text), err
}

// FlushError serves http.ResponseController.
func (r *maskedReply) FlushError() error { return http.NewResponseController(r.client).Flush() }

// finish ends a body that is whole.
func (r *maskedReply) finish() {
	if len(r.held) > 0 {
		_, _ = r.client.Write(r.pass(nil, false)) // it fails only if the client has gone
	}
}

// askForWholeReply keeps a host to replies in which a key can be found: whole, and in an encoding that decompress undoes.
// HTTP lets any server ignore what it takes out.
func askForWholeReply(header http.Header) {
	encoding := "identity"
	if strings.Contains(header.Get("Accept-Encoding"), "gzip") {
		encoding = "gzip"
	}
	for name, values := range header {
		inBytes := name == "Range" && strings.Contains(strings.ToLower(strings.Join(values, ",")), "bytes") // other units number records
		if inBytes || name == "Accept-Charset" || strings.HasSuffix(name, "-Accept-Encoding") {
			delete(header, name)
		}
	}
	header.Set("Accept-Encoding", encoding)
}

var errEncoding = errors.New("the reply has a Content-Encoding that was not asked for, in which a key cannot be masked")

// decompress makes a reply's body plain, or fails.
func decompress(response *http.Response) error {
	var open func(io.Reader) (io.Reader, error)
	switch strings.ToLower(strings.Join(response.Header.Values("Content-Encoding"), ",")) {
	case "", "identity":
		return nil
	case "gzip", "x-gzip":
		open = func(body io.Reader) (io.Reader, error) { return gzip.NewReader(body) }
	case "deflate":
		open = func(body io.Reader) (io.Reader, error) { return zlib.NewReader(body) }
	default:
		return errEncoding
	}
	response.Header.Del("Content-Encoding")
	response.Header.Del("Content-Length")
	response.Body = &decompressed{ReadCloser: response.Body, open: open}
	return nil
}

// decompressed reads nothing until it is read, so that a stream's headers do not wait for its first event.
type decompressed struct {
	io.ReadCloser
	open  func(io.Reader) (io.Reader, error)
	plain io.Reader
}

func (d *decompressed) Read(into []byte) (int, error) {
	if d.plain == nil {
		packed := bufio.NewReader(d.ReadCloser)
		if _, err := packed.Peek(1); err != nil {
			return 0, err // an empty body stays empty
		}
		plain, err := d.open(packed)
		if err != nil {
			return 0, err
		}
		d.plain = plain
	}
	return d.plain.Read(into)
}
