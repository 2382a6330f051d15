package consensus

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

// A stream is one POST whose body is envelopes, each after its length. Its
// response is a byte now and then, which shows that the body is being read.
const (
	maxEnvelope       = math.MaxInt32 // bounds a snapshot, as protocol buffers do
	keepaliveInterval = 250 * time.Millisecond
	streamTimeout     = 3 * time.Second
	// snapshotTimeout takes its place for a snapshot, whose receiver stops reading
	// whenever it has to find more memory.
	snapshotTimeout = 30 * time.Second
	redialDelay     = 50 * time.Millisecond
	queueDepth      = 1024
)

// A queueKey names a queue of envelopes, which one stream empties. Snapshots have
// their own, so that heartbeats never wait behind one.
type queueKey struct {
	to        Member
	snapshots bool
}

func isSnapshot(e replica.Envelope) bool { return e.Message.GetSnapshot() != nil }

// send queues an envelope, or drops it if the peer is not keeping up. The
// caller holds n.mu.
func (n *Node) send(to Member, e replica.Envelope) {
	key := queueKey{to: to, snapshots: isSnapshot(e)}
	queue := n.queues[key]
	if queue == nil {
		queue = make(chan replica.Envelope, queueDepth)
		if key.snapshots {
			queue = make(chan replica.Envelope, 1)
		}
		n.queues[key] = queue
		n.workers.Go(func() { n.runQueue(to, queue) })
	}
	select {
	case queue <- e:
	default:
	}
}

func (n *Node) runQueue(to Member, queue <-chan replica.Envelope) {
	var reported time.Time
	for {
		select {
		case <-n.ctx.Done():
			return
		case first := <-queue:
			err := n.stream(to, first, queue)
			// Status tells of peers that are down. This is for those that are set up wrong.
			if isRefusal(err) && time.Since(reported) > time.Minute {
				reported = time.Now()
				n.logger.Warn("can't talk to peer", "peer", to.ID, "addr", to.Addr, "error", err)
			}
		}
		delay.For(n.ctx, redialDelay)
		for len(queue) > 1 { // stale by now
			<-queue
		}
	}
}

var errRefused = errors.New("refused")

func isRefusal(err error) bool {
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return distrusted || errors.Is(err, errRefused)
}

// stream sends envelopes until the peer stops reading them. A snapshot is sent alone,
// and is encoded first, since that can take longer than the peer would wait.
func (n *Node) stream(to Member, first replica.Envelope, queue <-chan replica.Envelope) error {
	ctx, cancel := context.WithCancel(n.ctx)
	if isSnapshot(first) {
		defer cancel()
		return n.post(ctx, cancel, to, bytes.NewReader(appendFrame(nil, first)), snapshotTimeout)
	}
	body, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { body.CloseWithError(ctx.Err()) })
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	writing.Go(func() { writeEnvelopes(ctx, pipe, first, queue) })
	return n.post(ctx, cancel, to, body, streamTimeout)
}

// post sends a stream's body, and calls cancel if the peer reads none for timeout.
func (n *Node) post(ctx context.Context, cancel func(), to Member, body io.Reader, timeout time.Duration) error {
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	query := url.Values{"cluster": {n.cluster}, "to": {fmt.Sprint(to.ID)}}
	var impostor atomic.Bool
	checked := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, secure := got.Conn.(*tls.Conn); secure && n.identify != nil {
			if id, ok := n.identify(conn.ConnectionState()); !ok || id != to.ID {
				impostor.Store(true)
				conn.Close() // before the request is written
			}
		}
	}})
	req, err := http.NewRequestWithContext(checked, http.MethodPost, "https://"+to.Addr+Path+"?"+query.Encode(), body)
	if err != nil {
		return err
	}
	req.Close = true // a connection of its own, which no bulk transfer can clog
	resp, err := n.client.Do(req)
	if err != nil && impostor.Load() {
		return fmt.Errorf("%w: another node answers at that address", errRefused)
	} else if err != nil {
		return err
	}
	defer resp.Body.Close()
	defer cancel() // first, or Close would wait for the request's body
	if resp.StatusCode == http.StatusServiceUnavailable {
		return nil // it is starting or stopping
	} else if resp.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 200))
		return fmt.Errorf("%w: %s: %q", errRefused, resp.Status, bytes.TrimSpace(reason))
	}
	for keepalive := make([]byte, 64); err == nil; {
		watchdog.Reset(timeout)
		_, err = resp.Body.Read(keepalive)
	}
	return err
}

func writeEnvelopes(ctx context.Context, w io.Writer, e replica.Envelope, queue <-chan replica.Envelope) {
	var batch []byte
	for {
		batch = appendFrame(batch, e)
		if len(queue) == 0 || len(batch) >= 64<<10 {
			if _, err := w.Write(batch); err != nil {
				return
			}
			batch = nil
		}
		select {
		case <-ctx.Done():
			return
		case e = <-queue:
		}
	}
}

// appendFrame appends an envelope after its length.
func appendFrame(dst []byte, e replica.Envelope) []byte {
	start := len(dst)
	dst = e.Append(append(dst, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

var errOversized = errors.New("envelope is over the limit")

// readEnvelope takes memory only as bytes arrive.
func readEnvelope(r io.Reader, buffer *bytes.Buffer) (replica.Envelope, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return replica.Envelope{}, err
	}
	if size > maxEnvelope {
		return replica.Envelope{}, fmt.Errorf("%w: it has %d bytes, of at most %d", errOversized, size, maxEnvelope)
	}
	buffer.Reset()
	if _, err := io.CopyN(buffer, r, int64(size)); err != nil {
		return replica.Envelope{}, err
	}
	return replica.ParseEnvelope(buffer.Bytes())
}

// Handler receives peers' messages. peer returns the authenticated ID of the
// node that sent a request, or false for anyone else.
func (n *Node) Handler(peer func(*http.Request) (id uint64, ok bool)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		control := http.NewResponseController(w)
		if err := control.EnableFullDuplex(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		from, ok := peer(req)
		query := req.URL.Query()
		switch {
		case !ok:
			http.Error(w, "only origin nodes may call this", http.StatusForbidden)
		case query.Get("cluster") != n.cluster || query.Get("to") != fmt.Sprint(n.id):
			http.Error(w, "this is "+n.log.owner, http.StatusConflict)
		case n.ctx.Err() != nil:
			http.Error(w, ErrStopped.Error(), http.StatusServiceUnavailable)
		default:
			n.receive(from, bufio.NewReaderSize(&keepaliveReader{body: req.Body, reply: w, control: control}, 32<<10))
		}
		_ = control.SetReadDeadline(time.Now()) // or the server would read on to the body's end
	})
}

func (n *Node) receive(from uint64, r io.Reader) {
	var buffer bytes.Buffer
	var carriesHeartbeats bool
	for {
		e, err := readEnvelope(r, &buffer)
		if errors.Is(err, errOversized) {
			n.logger.Warn("can't take a peer's snapshot; shorten the retention", "peer", from, "error", err)
		}
		if err != nil || e.From != from || !n.do(func(r *replica.Replica) { r.Receive(e) }) {
			break
		}
		carriesHeartbeats = !isSnapshot(e)
	}
	if carriesHeartbeats {
		n.do(func(r *replica.Replica) { r.Disconnected(from) })
	}
}

// A keepaliveReader reads a stream's body, and shows its sender that it does.
type keepaliveReader struct {
	body          io.Reader
	reply         io.Writer
	control       *http.ResponseController
	lastKeepalive time.Time
}

func (p *keepaliveReader) Read(b []byte) (int, error) {
	if now := time.Now(); now.Sub(p.lastKeepalive) >= keepaliveInterval {
		p.lastKeepalive = now
		deadline := now.Add(2 * streamTimeout)
		err := errors.Join(p.control.SetReadDeadline(deadline), p.control.SetWriteDeadline(deadline))
		_, writeErr := p.reply.Write([]byte{0})
		if err = errors.Join(err, writeErr, p.control.Flush()); err != nil {
			return 0, err
		}
	}
	return p.body.Read(b)
}
