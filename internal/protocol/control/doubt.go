package control

import (
	"encoding/json"
	"net/http"
	"net/url"
)

// doubtHeader holds a node's [Doubt] as of its reply, as escaped JSON.
const doubtHeader = "Slipway-Doubt"

// Doubting puts a node's doubt, if it has any, on each reply to some calls. A
// member may have gone missing, and been recovered, since the caller's ticket.
func Doubting(calls http.Handler, doubt func() *Doubt) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { calls.ServeHTTP(doubtingWriter{w, doubt}, r) })
}

type doubtingWriter struct {
	http.ResponseWriter
	doubt func() *Doubt
}

func (w doubtingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w doubtingWriter) WriteHeader(status int) {
	if status >= http.StatusOK {
		if doubt := w.doubt(); doubt != nil {
			text, _ := json.Marshal(doubt) // strings and numbers can't fail
			w.Header().Set(doubtHeader, url.QueryEscape(string(text)))
		}
	}
	w.ResponseWriter.WriteHeader(status)
}

// doubtOf returns a reply's doubt, or nil.
func doubtOf(reply *http.Response) (doubt *Doubt, _ error) {
	text, err := url.QueryUnescape(reply.Header.Get(doubtHeader))
	if err != nil || text == "" {
		return nil, err
	}
	err = json.Unmarshal([]byte(text), &doubt)
	return doubt, err
}
