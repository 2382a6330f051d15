package serve

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/harborline/slipway/internal/serve/pages"
)

var errorTitles = map[int]string{
	http.StatusNotFound:                   "Not found",
	http.StatusConflict:                   "Not on this server",
	http.StatusGone:                       "No longer kept",
	http.StatusUnavailableForLegalReasons: "Taken down",
	http.StatusServiceUnavailable:         "Not available just now",
}

// wantsErrorPage reports whether a browser asks. Tools such as pip accept HTML too, but only a browser names it first.
func wantsErrorPage(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Accept"), "text/html,application/xhtml+xml")
}

// sendErrorPage explains a refusal to a browser, and reports whether it did.
func (s *Server) sendErrorPage(w *reply, r *http.Request, reason error) bool {
	if !wantsErrorPage(r) {
		return false
	}
	home, path := s.urls.locate(r)
	title := cmp.Or(errorTitles[w.status], http.StatusText(w.status))
	data := pages.ErrorData{Frame: pageFrame(s.Board, title, home), Status: w.status, Reason: reason.Error(), WaysOn: waysOn(w.status, reason, home, path)}
	if s.urls.onlyTree {
		data.OnlyTree = true
		data.WaysOn = []pages.Link{{Text: "Look in this folder", URL: "./"}, {Text: "Browse the newest version", URL: home}}
	}
	page, err := pages.Render("error.html", data)
	if err != nil {
		return false
	}
	asPage(w.Header())
	_ = w.send(w.Header()["Content-Type"], page) // the client has left
	return true
}

// waysOn suggests where to go after a refusal. home and path are from [urlLayout.locate].
func waysOn(status int, reason error, home, path string) (links []pages.Link) {
	if status == http.StatusServiceUnavailable {
		return []pages.Link{{Text: "See this server's status", URL: home}}
	}
	if e, ok := errors.AsType[notPinned](reason); ok {
		links = append(links, pages.Link{Text: "Go to that address", URL: home + e.target})
	}
	if steps := strings.SplitN(strings.TrimSuffix(path, "/"), "/", 3); len(steps) == 3 && steps[0] == "v" {
		above := steps[2][:strings.LastIndexByte(steps[2], '/')+1]
		if status == http.StatusNotFound || status == http.StatusUnavailableForLegalReasons {
			links = append(links, pages.Link{Text: "Go up a folder", URL: home + "v/" + steps[1] + "/" + above})
		}
		folder := above
		if strings.HasSuffix(path, "/") {
			folder = steps[2] + "/"
		}
		if folder != "" {
			links = append(links, pages.Link{Text: "Look in this folder of the newest version", URL: home + "latest/" + folder})
		}
	}
	return append(links, pages.Link{Text: "Browse the newest version", URL: home + "latest/"})
}
