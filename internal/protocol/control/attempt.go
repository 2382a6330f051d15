package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/credential"
)

const maxReply = 16 << 20

// A route leads to a node, directly or through another.
type route struct {
	node string
	via  string // "" for none
}

// An attempt is one call to one node.
type attempt struct {
	route
	ctx          context.Context
	callBegan    time.Time // when the search for a leader did
	http         http.RoundTripper
	distances    *distances
	canvass      *canvass
	ids          *sync.Map // takes the name of whoever answers, by address
	replyTimeout time.Duration
	advanced     func()
	late         func(context.Context) // see [whenLate]
	suspected    func()                // a keep-alive is overdue, which a busy uplink doesn't explain
	tenure       context.Context       // its end ends the wait for a reply

	// These tell of the last post.
	answered, timedOut bool
	doubt              *Doubt
}

// A streamedReply reads a successful reply of any length.
type streamedReply func(io.Reader) error

var errSilent = errors.New("the node stopped answering")

// lateAfter is when a keep-alive is overdue.
const lateAfter = keepAliveEvery * 5 / 4

func (a *attempt) post(path string, body io.Reader, out any) error {
	a.answered, a.timedOut, a.doubt = false, false, nil
	ctx, cancel := context.WithCancelCause(a.ctx)
	defer cancel(nil)
	silent := time.AfterFunc(a.replyTimeout, func() { cancel(errSilent) })
	defer silent.Stop()
	waiting, replied := context.WithCancel(ctx)
	defer replied()
	stay := context.AfterFunc(a.tenure, func() { cancel(errReplaced) })
	defer stay()
	inTime := whenLate(waiting, func(overdue context.Context) {
		a.suspected()
		a.late(overdue)
	})
	heard := func() {
		inTime()
		silent.Reset(a.replyTimeout)
	}
	var progress string
	var connected atomic.Bool
	began := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { a.distances.note(cmp.Or(a.via, a.node), time.Since(began)) },
		TLSHandshakeDone: func(state tls.ConnectionState, err error) {
			if leader, named := endorsedIn(state); named && err == nil {
				a.canvass.note(cmp.Or(a.via, a.node), statement{vote: vote{id: leader}})
			}
		},
		GotConn: func(httptrace.GotConnInfo) {
			connected.Store(true)
			heard()
		},
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			heard()
			now := header.Get(progressHeader)
			if progress != "" && now != progress {
				a.advanced()
			}
			progress = now
			return nil
		},
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+config.ControlAddr(cmp.Or(a.via, a.node))+path, body)
	if err != nil {
		return err
	}
	if a.via != "" {
		request.Header.Set(proxyHeader, a.node)
	}
	unanswered := func(err error) error {
		a.timedOut = errors.Is(context.Cause(ctx), errSilent)
		return &RetryError{Reason: err.Error(), Proposed: connected.Load()}
	}
	response, err := a.http.RoundTrip(request)
	if err != nil {
		return unanswered(err)
	}
	defer response.Body.Close()
	replied()
	stay()
	a.ids.Store(cmp.Or(a.via, a.node), credential.Peer(*response.TLS).Name)
	silent.Reset(5 * a.replyTimeout)
	if a.doubt, err = doubtOf(response); err != nil {
		return unanswered(err)
	}
	if read, streamed := out.(streamedReply); streamed && response.StatusCode == http.StatusOK {
		return read(io.TeeReader(response.Body, onWrite(func() {
			silent.Reset(5 * a.replyTimeout)
			a.advanced()
		})))
	}
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReply+1))
	if err != nil {
		return unanswered(err)
	}
	a.answered = true
	return a.decode(path, response.StatusCode, reply, out)
}

// onWrite calls a function for each write.
type onWrite func()

func (f onWrite) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

func (a *attempt) decode(path string, status int, reply []byte, out any) error {
	if len(reply) > maxReply {
		return fmt.Errorf("the reply of %s to %s is over the limit of %d bytes", a.node, path, maxReply)
	}
	if status == http.StatusOK {
		return json.Unmarshal(reply, out)
	}
	var failure Failure
	if json.Unmarshal(reply, &failure) != nil {
		if status == http.StatusNotFound {
			return fail.As(ErrNoSuchCall, "%s has no call %s: it may run an earlier release", a.node, path)
		}
		return fmt.Errorf("%s answered %d to %s", a.node, status, path)
	}
	if failure.Kind == "" && !failure.Decided { // the node's own trouble, such as a full disk
		return fmt.Errorf("origin node %s: %w", a.node, failure.Err())
	}
	return failure.Err()
}
