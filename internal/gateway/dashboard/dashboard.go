// Package dashboard serves a gateway's web pages. It is a client of the public API like any other, and
// calls it with the viewer's own token, so a page can show nothing that the token could not fetch.
package dashboard

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

//go:embed pages static
var files embed.FS

const (
	// maxViewers bounds the tokens whose clients are kept.
	maxViewers = 256
	// patience is how long a part of a page waits for the cluster before it says that it does not know.
	patience = 3 * time.Second
)

type dashboard struct {
	gateway string
	cookie  string
	pages   *template.Template

	mutex   sync.Mutex
	viewers map[string]*viewer // by token
}

// A viewer is one token's client, and the advice that was lately worked out for it.
type viewer struct {
	cluster *client.Client
	adviser adviser
}

// A view is what every template is given.
type view struct {
	Caller *api.Caller
	Page   any
	// Problem stands in place of the page. Retry says that it may pass.
	Problem string
	Retry   bool
	// Wanted is the page to show after signing in.
	Wanted string
}

// Mount adds the pages to mux. They call the API at the gateway's own address.
func Mount(mux *http.ServeMux, gateway string) {
	d := &dashboard{
		gateway: gateway, viewers: map[string]*viewer{},
		// Cookies ignore ports, so the name keeps two gateways on one host apart.
		cookie: "branchyard-" + gateway[strings.LastIndexByte(gateway, ':')+1:],
		pages:  template.Must(template.New("").Funcs(formats).ParseFS(files, "pages/*.html")),
	}
	mux.Handle("GET /static/{file}", http.FileServerFS(files))
	mux.Handle("GET /{$}", d.page("overview.html", overviewOf))
	mux.Handle("GET /runs", d.page("runs.html", runsOf))
	mux.Handle("GET /run", d.page("run.html", runOf))
	mux.Handle("GET /campaigns", d.page("campaigns.html", campaignsOf))
	mux.Handle("GET /campaign", d.page("campaign.html", campaignOf))
	mux.Handle("GET /login", http.RedirectHandler("/", http.StatusSeeOther))
	mux.HandleFunc("/", d.noSuchPage)
	sameOrigin := http.NewCrossOriginProtection()
	mux.Handle("POST /login", sameOrigin.Handler(http.HandlerFunc(d.login)))
	mux.Handle("POST /logout", sameOrigin.Handler(http.HandlerFunc(d.logout)))
}

func (d *dashboard) noSuchPage(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet { // it may be a call to the API
		http.NotFound(w, r)
		return
	}
	d.render(w, http.StatusNotFound, "error.html", view{Problem: fmt.Sprintf("There is no page %q.", r.URL.Path)})
}

// page serves a template filled by load, or the login form to someone with no valid token.
func (d *dashboard) page(name string, load func(*http.Request, *viewer, *api.Caller) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		cookie, err := r.Cookie(d.cookie)
		if err != nil {
			d.render(w, http.StatusUnauthorized, "login.html", view{Wanted: r.URL.RequestURI()})
			return
		}
		var page any
		v, caller, err := d.authenticate(r, cookie.Value)
		if err == nil {
			page, err = load(r, v, caller)
		} else if !errors.Is(err, client.ErrUnavailable) {
			d.render(w, http.StatusUnauthorized, "login.html", view{Wanted: r.URL.RequestURI(), Problem: err.Error()})
			return
		}
		switch {
		case err == nil:
			d.render(w, http.StatusOK, name, view{Caller: caller, Page: page})
		case errors.Is(err, client.ErrNotFound):
			d.render(w, http.StatusNotFound, "error.html", view{Caller: caller, Problem: err.Error(), Retry: true}) // it may be queued
		case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrDenied):
			d.render(w, http.StatusBadRequest, "error.html", view{Caller: caller, Problem: err.Error()})
		default:
			d.render(w, http.StatusServiceUnavailable, "error.html", view{Caller: caller, Problem: problem(err), Retry: true})
		}
	}
}

// problem says why something is not known, or nothing if it is.
func problem(err error) string {
	switch {
	case err == nil:
		return ""
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded):
		return "Unknown: the cluster does not answer. This will update when it does."
	}
	return "Unknown: " + err.Error()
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
	if v := d.viewers[token]; v != nil { // another request was quicker, and may be using its client
		cluster.Close()
		return v, caller, nil
	}
	for other, evicted := range d.viewers {
		if len(d.viewers) >= maxViewers {
			evicted.cluster.Close()
			delete(d.viewers, other)
		}
	}
	d.viewers[token] = &viewer{cluster: cluster, adviser: adviser{cluster: cluster}}
	return d.viewers[token], caller, nil
}

func (d *dashboard) login(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 64<<10)
	token, wanted := strings.TrimSpace(r.PostFormValue("token")), ownPage(r.PostFormValue("wanted"))
	if _, _, err := d.authenticate(r, token); err != nil {
		d.render(w, http.StatusUnauthorized, "login.html", view{Wanted: wanted, Problem: err.Error()})
		return
	}
	d.remember(w, r, token, 0)
	http.Redirect(w, r, wanted, http.StatusSeeOther)
}

// ownPage keeps a form from sending its user anywhere but to the dashboard.
func ownPage(wanted string) string {
	link, err := url.Parse(wanted)
	if err != nil || !slices.Contains([]string{"/run", "/runs", "/campaign", "/campaigns"}, link.Path) {
		return "/"
	}
	return (&url.URL{Path: link.Path, RawQuery: link.Query().Encode()}).String()
}

func (d *dashboard) logout(w http.ResponseWriter, r *http.Request) {
	d.remember(w, r, "", -1)
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (d *dashboard) remember(w http.ResponseWriter, r *http.Request, token string, maxAge int) {
	http.SetCookie(w, &http.Cookie{Name: d.cookie, Value: token, Path: "/", MaxAge: maxAge, HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode})
}

func (d *dashboard) render(w http.ResponseWriter, status int, name string, data view) {
	var page bytes.Buffer
	if err := d.pages.ExecuteTemplate(&page, name, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	// Pages show what agents wrote, so they allow no script but the dashboard's own file.
	w.Header().Set("Content-Security-Policy",
		"default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
	w.WriteHeader(status)
	_, _ = page.WriteTo(w) // fails only if the viewer has gone
}
