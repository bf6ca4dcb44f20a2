// Package dashboard serves a gateway's web pages. It is a client of the public API like any other, and
// calls it with the viewer's own token, so a page can show nothing that the token could not fetch.
package dashboard

import (
	"bytes"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

//go:embed pages style.css
var files embed.FS

// maxViewers bounds the tokens whose recent samples are remembered.
const maxViewers = 256

type dashboard struct {
	gateway string
	cookie  string
	pages   *template.Template

	mutex   sync.Mutex
	viewers map[string]*viewer // by token
}

// A viewer is one token's client, and the samples taken while it watched.
type viewer struct {
	cluster *client.Client
	trend   trend
}

// Mount adds the pages to mux. They call the API at the gateway's own address.
func Mount(mux *http.ServeMux, gateway string) {
	d := &dashboard{
		gateway: gateway, viewers: map[string]*viewer{},
		// Cookies ignore ports, so the name keeps two gateways on one host apart.
		cookie: "branchyard-" + gateway[strings.LastIndexByte(gateway, ':')+1:],
		pages:  template.Must(template.New("").Funcs(formats).ParseFS(files, "pages/*.html")),
	}
	mux.Handle("GET /style.css", http.FileServerFS(files))
	mux.Handle("GET /{$}", d.page("overview.html", overviewOf))
	mux.Handle("GET /run", d.page("run.html", runOf))
	sameOrigin := http.NewCrossOriginProtection()
	mux.Handle("POST /login", sameOrigin.Handler(http.HandlerFunc(d.login)))
	mux.Handle("POST /logout", sameOrigin.Handler(http.HandlerFunc(d.logout)))
}

// page serves a template filled by load, or the login form to someone with no valid token.
func (d *dashboard) page(name string, load func(*http.Request, *viewer, *api.Caller) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		cookie, err := r.Cookie(d.cookie)
		if err != nil {
			d.render(w, http.StatusUnauthorized, "login.html", "")
			return
		}
		v, caller, err := d.authenticate(r, cookie.Value)
		if err != nil {
			d.render(w, http.StatusUnauthorized, "login.html", err.Error())
			return
		}
		switch data, err := load(r, v, caller); {
		case errors.Is(err, client.ErrNotFound):
			d.render(w, http.StatusNotFound, "error.html", err.Error())
		case err != nil:
			d.render(w, http.StatusServiceUnavailable, "error.html", err.Error())
		default:
			d.render(w, http.StatusOK, name, data)
		}
	}
}

func (d *dashboard) authenticate(r *http.Request, token string) (*viewer, *api.Caller, error) {
	d.mutex.Lock()
	v := d.viewers[token]
	d.mutex.Unlock()
	if v != nil {
		caller, err := v.cluster.Ping(r.Context())
		return v, caller, err
	}
	cluster, err := client.New(client.Options{Addresses: []string{d.gateway}, Token: token, Patience: patience})
	if err != nil {
		return nil, nil, err
	}
	caller, err := cluster.Ping(r.Context())
	if err != nil {
		cluster.Close()
		return nil, nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for other, evicted := range d.viewers {
		if other == token || len(d.viewers) >= maxViewers {
			evicted.cluster.Close()
			delete(d.viewers, other)
		}
	}
	d.viewers[token] = &viewer{cluster: cluster}
	return d.viewers[token], caller, nil
}

func (d *dashboard) login(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 4<<10)
	token := strings.TrimSpace(r.PostFormValue("token"))
	if _, _, err := d.authenticate(r, token); err != nil {
		d.render(w, http.StatusUnauthorized, "login.html", err.Error())
		return
	}
	d.remember(w, r, token, 0)
}

func (d *dashboard) logout(w http.ResponseWriter, r *http.Request) { d.remember(w, r, "", -1) }

func (d *dashboard) remember(w http.ResponseWriter, r *http.Request, token string, maxAge int) {
	http.SetCookie(w, &http.Cookie{Name: d.cookie, Value: token, Path: "/", MaxAge: maxAge, HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode})
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (d *dashboard) render(w http.ResponseWriter, status int, name string, data any) {
	var page bytes.Buffer
	if err := d.pages.ExecuteTemplate(&page, name, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	// Pages show what agents wrote, so they allow no script at all.
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'")
	w.WriteHeader(status)
	_, _ = page.WriteTo(w) // fails only if the viewer has gone
}
