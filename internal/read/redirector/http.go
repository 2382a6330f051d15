package redirector

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/pages"
	"github.com/harborline/slipway/internal/serve/uplink"
)

const (
	// surveyWait is how long a request waits for a survey, at a start or after a takedown.
	surveyWait   = 5 * time.Second
	metalinkURLs = 8
)

var (
	errNoServer = errors.New("no server holds the version and has every takedown")
	errBusy     = errors.New("the server is busy")

	noStore = []string{"no-store"}
)

// ServeHTTP answers one request.
func (r *Redirector) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	h := w.Header()
	h["Cache-Control"] = noStore
	client := r.Proxies.ClientAddress(request)
	if request.TransferEncoding != nil || !request.ProtoAtLeast(1, 1) { // see serve.Server.ServeHTTP
		h.Set("Connection", "close")
	}
	conn := conns.Of(request.Context())
	request = conn.UntilGone(request)
	var err error
	switch {
	case !conn.Admit(request, client, uplink.Reading, r.Proxies.IsProxy(conns.AddressOf(request.RemoteAddr))):
		h.Set("Connection", "close")
		err = errBusy
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		h.Set("Allow", "GET, HEAD")
		http.Error(w, "this URL takes GET, HEAD", http.StatusMethodNotAllowed)
	case request.URL.Path == "/healthz" || request.URL.Path == wire.PathStatus:
		r.sendStatus(w)
	default:
		err = r.answer(w, request, r.geo.find(client))
	}
	switch {
	case err == nil:
	case errors.Is(err, errNoSuchFile):
		r.refuse(w, request, http.StatusNotFound, "there is no such download")
	case errors.Is(err, fail.ErrTakenDown):
		r.refuse(w, request, http.StatusUnavailableForLegalReasons, err.Error())
	case errors.Is(err, errChanged):
		status := http.StatusPreconditionFailed
		if isWget2(request) {
			status = http.StatusNotFound // after any other 4xx it exits 0, and the partial file passes for whole
		}
		http.Error(w, "this file has changed, so a resumed download could mix versions: fetch it whole", status)
	default:
		quoted := fmt.Sprintf("%+.200q", err.Error())
		h.Set(wire.HeaderReason, quoted[1:len(quoted)-1])
		h.Set("Retry-After", "1")
		http.Error(w, "no mirror can give this now; please try again", http.StatusServiceUnavailable)
	}
}

// refuse gives a browser a page that leads on to a mirror's listings, and anything else a line of text.
func (r *Redirector) refuse(w http.ResponseWriter, request *http.Request, status int, reason string) {
	var page []byte
	if t := r.table.Load(); serve.WantsErrorPage(request) && !t.empty() && !r.lacksOrders(t) {
		home := strings.TrimRight(t.choose(r.geo.find(r.Proxies.ClientAddress(request))), "/") + "/"
		folder, _ := path.Split(request.URL.EscapedPath())
		page = serve.ErrorPage(w.Header(), pages.ErrorData{
			Frame:  pages.Frame{Site: r.Session.Repo.Name, Home: home},
			Status: status,
			Reason: reason,
			WaysOn: []pages.Link{{Text: "Look in this folder of the newest version", URL: home + "latest" + folder}},
		})
	}
	if page == nil {
		http.Error(w, reason, status)
		return
	}
	w.WriteHeader(status)
	_, _ = w.Write(page) // the client has left
}

func (r *Redirector) sendStatus(w http.ResponseWriter) {
	t := r.table.Load()
	w.Header().Set("Content-Type", "application/json")
	if t.empty() {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"role": "redirector", "version": t.version(), "mirrors": t.mirrors}) // the client has left
}

func (r *Redirector) answer(w http.ResponseWriter, request *http.Request, client place) error {
	path := strings.TrimPrefix(request.URL.Path, "/")
	if request.URL.RawQuery == "" || !request.URL.Query().Has("metalink") {
		return r.redirect(w, request, path, client)
	}
	t, f, query, err := r.lookUpWhole(request.Context(), path)
	if err != nil {
		return err
	}
	w.Header().Set(wire.HeaderVersion, strconv.FormatUint(f.version, 10))
	sendMetalink(w, f, query != "", t.chooseSeveral(client, metalinkURLs))
	return nil
}

// lookUpWhole is lookUp for a client that asks here for the whole file. It may still resume at the mirror, as aria2
// and wget do. So unless the path is soon shown to have had no other content, the query tells the mirror to refuse that.
func (r *Redirector) lookUpWhole(ctx context.Context, path string) (t *table, f *file, query string, err error) {
	t, f, err = r.lookUp(ctx, path, func(ctx context.Context, f *file) error {
		query = ""
		if !r.soonShownUnchanged(ctx, f) {
			query = "?" + serve.QueryNoResume
		}
		return nil
	})
	return t, f, query, err
}

func (r *Redirector) redirect(w http.ResponseWriter, request *http.Request, path string, client place) (err error) {
	var t *table
	var f *file
	var query string
	if serve.ResumesBlindly(request) {
		t, f, err = r.lookUp(request.Context(), path, r.checkResume)
	} else {
		t, f, query, err = r.lookUpWhole(request.Context(), path)
	}
	if err != nil {
		return err
	}
	// "wget2 --chunk-size" keeps the chunks of any file that it has, and only its HEAD gives it away.
	// It goes on whatever the answer, but a refusal keeps it from exiting 0.
	if query != "" && request.Method == http.MethodHead && isWget2(request) {
		return errChanged
	}
	h := w.Header()
	h.Set(wire.HeaderVersion, strconv.FormatUint(f.version, 10))
	h["Digest"] = []string{f.digest}
	if query != "" && strings.HasPrefix(request.UserAgent(), "Wget/") {
		// wget resumes wherever its HEAD was answered, and a CDN may hide that range from the mirror.
		if request.Method == http.MethodHead {
			h.Set("Content-Length", strconv.FormatUint(f.Size, 10))
			h.Set("Content-Type", "application/octet-stream")
			return nil
		}
		// With --trust-server-names it would save the query in the file's name. Wget2 would ask for a refused chunk for ever.
		query = ""
	}
	h["Location"] = []string{f.urlOn(t.choose(client)) + query}
	w.WriteHeader(http.StatusFound)
	return nil
}

func isWget2(request *http.Request) bool { return strings.HasPrefix(request.UserAgent(), "Wget/2.") }

func (f *file) urlOn(server string) string { return strings.TrimRight(server, "/") + f.pinned }

// lookUp returns a file, and a table that was the latest after all of its waiting.
func (r *Redirector) lookUp(ctx context.Context, path string, checkHistory func(context.Context, *file) error) (*table, *file, error) {
	var patience <-chan time.Time
	for {
		t := r.table.Load()
		f, err := r.check(ctx, t, path, checkHistory)
		if errors.Is(err, errNoServer) {
			if patience == nil {
				patience = time.After(surveyWait)
			}
			select {
			case <-t.replaced:
				continue
			case <-patience:
			case <-ctx.Done():
			}
			return nil, nil, err
		}
		if outdated := r.table.Load() != t; !outdated || (err != nil && !errors.Is(err, fs.ErrClosed)) {
			return t, f, err
		}
	}
}

// check returns a file if the table has a server to which its reader may be sent.
func (r *Redirector) check(ctx context.Context, t *table, path string, checkHistory func(context.Context, *file) error) (*file, error) {
	if t.session == nil {
		return nil, errNoServer
	}
	f, err := r.find(ctx, t, path)
	if err != nil {
		return nil, err
	}
	if err := r.checkOrders(t, f); err != nil {
		return f, err
	}
	if err := checkHistory(ctx, f); err != nil {
		return nil, err
	}
	return f, r.checkOrders(t, f) // one may have come during the search
}

// checkOrders refuses a file that is taken down, and a table with no server that has every order.
func (r *Redirector) checkOrders(t *table, f *file) error {
	if err := r.reader.KnownTakedowns().Check(f.Sum); err != nil {
		return err
	}
	if t.empty() || r.lacksOrders(t) {
		return errNoServer
	}
	return nil
}

// sendMetalink sends a document of RFC 5854.
func sendMetalink(w http.ResponseWriter, f *file, mayHaveChanged bool, servers []string) {
	type link struct {
		Priority int    `xml:"priority,attr"`
		URL      string `xml:",chardata"`
	}
	var document struct {
		XMLName xml.Name `xml:"urn:ietf:params:xml:ns:metalink metalink"`
		File    struct {
			Name string `xml:"name,attr"`
			Size uint64 `xml:"size"`
			Hash struct {
				Type  string `xml:"type,attr"`
				Value string `xml:",chardata"`
			} `xml:"hash"`
			Links []link `xml:"url"`
		} `xml:"file"`
	}
	about := &document.File
	about.Name, about.Size = path.Base(f.Path), f.Size
	if mayHaveChanged {
		// aria2 asks for ranges even for a new download, so the servers can't refuse them. Each content gets a name of its own instead.
		about.Name = f.Sum.String()[:12] + "-" + about.Name
	}
	about.Hash.Type, about.Hash.Value = "sha-256", f.Sum.String()
	for i, server := range servers {
		about.Links = append(about.Links, link{i + 1, f.urlOn(server)})
	}
	body, _ := xml.MarshalIndent(document, "", "  ") // fails only for a type that it can't write
	h := w.Header()
	h.Set("Content-Type", "application/metalink4+xml")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": about.Name + ".meta4"}))
	_, _ = fmt.Fprintf(w, "%s%s\n", xml.Header, body) // the client has left
}
